// Answers with one line of "name value" for each generator, in two threads.
const crypto = require("node:crypto");
const { once } = require("node:events");
const http = require("node:http");
const { Duplex } = require("node:stream");
const tls = require("node:tls");
const vm = require("node:vm");
const { Worker, parentPort } = require("node:worker_threads");

const bootContext = vm.createContext();

/** @returns {Promise<string>} */
function readClientRandom() {
  return new Promise((resolve) => {
    const socket = new Duplex({ read() {}, write: (hello) => resolve(hello.toString("hex", 11, 43)) });
    tls.connect({ socket, ca: [] });
  });
}

/**
 * @param {string} prefix
 * @returns {Promise<string>}
 */
async function formatValues(prefix) {
  const values = {
    "Math.random": Math.random(),
    bootContext: vm.runInContext("Math.random()", bootContext),
    newContext: vm.runInNewContext("Math.random()"),
    randomBytes: crypto.randomBytes(16).toString("hex"),
    randomInt: crypto.randomInt(2 ** 47),
    randomUUID: crypto.randomUUID(),
    webUUID: crypto.webcrypto.randomUUID(),
    getRandomValues: crypto.webcrypto.getRandomValues(new BigUint64Array(1))[0],
    ecdh: crypto.createECDH("prime256v1").generateKeys("hex"),
    asyncRandomInt: await new Promise((resolve) => crypto.randomInt(2 ** 47, (_, value) => resolve(value))),
    uncachedUUID: crypto.randomUUID({ disableEntropyCache: true }),
    ed25519: crypto.generateKeyPairSync("ed25519").privateKey.export({ format: "der", type: "pkcs8" }).toString("hex"),
    prime: crypto.generatePrimeSync(96, { bigint: true }),
    subtleKey: crypto.KeyObject.from(await crypto.webcrypto.subtle.generateKey({ name: "AES-GCM", length: 128 }, true, ["encrypt"])).export().toString("hex"),
    tls: await readClientRandom(),
    threadPool: await new Promise((resolve) => crypto.randomBytes(16, (_, bytes) => resolve(bytes.toString("hex")))),
  };
  return Object.entries(values).map(([name, value]) => `${prefix}${name} ${value}\n`).join("");
}

/** @returns {Promise<void>} */
async function startServer() {
  const worker = new Worker(__filename, { env: {} });
  const collectValues = async () => {
    const values = await formatValues("");
    worker.postMessage(null);
    return values + (await once(worker, "message"))[0];
  };
  if (!process.env.SKIP_BOOT_VALUES) await collectValues();
  http.createServer(async (_, response) => response.end(await collectValues())).listen(process.env.PORT);
}

if (parentPort) {
  parentPort.on("message", async () => parentPort?.postMessage(await formatValues("worker.")));
} else {
  startServer();
}
