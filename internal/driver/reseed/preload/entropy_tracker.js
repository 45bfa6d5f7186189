// Records the first call of Math.random or of a random function of node:crypto, for the host to find in memory.
// The result may be a pool, a seed or a prefix of identifiers, which all clones would share.
"use strict";

/** The records are outside the JavaScript heap, and this set keeps them allocated. */
const records = new Set();
module.exports = records;

/**
 * @param {string} text
 * @returns {Buffer}
 */
function addRecord(text) {
  const record = Buffer.from(new ArrayBuffer(256));
  record.write(`-cirrus-entropy:${text}`, 0, record.length - 1);
  record[0] = 0xff; // No string contains the complete marker.
  records.add(record);
  return record;
}

/** Next.js wraps each tracked function again, for the app's calls as for its own. */
const NEXT_WRAPPER_DIRECTORY = "/next/dist/server/node-environment-extensions/";

/**
 * @param {Function} callee
 * @returns {string} the path of the file that called callee
 */
function findCallerPath(callee) {
  try {
    const trace = { stack: "" };
    Error.captureStackTrace(trace, callee);
    const paths = Array.from(trace.stack.matchAll(/(\/[^/():\s][^():\n]*):\d+/g), (match) => match[1]);
    return paths.find((path) => !path.includes(NEXT_WRAPPER_DIRECTORY)) ?? "";
  } catch {
    return ""; // The app's Error.prepareStackTrace has failed.
  }
}

/**
 * These derive no identifier of the app from their values. Next.js names the traces of its builds, and its renderer makes
 * React keys. React and core-js name private properties, Fastify's avvio labels its plugins, and package managers only start the app.
 */
const HARMLESS_CALLER = /\/node_modules\/(next\/dist\/(trace|compiled\/next-server)|react-dom|core-js(-pure)?|avvio|npm|pnpm|yarn)\//;

const originalMathRandom = Math.random;
let hasCall = false;

/**
 * @param {string} name
 * @param {Function} callee
 */
function recordCall(name, callee) {
  if (hasCall) return;
  hasCall = true; // Error.prepareStackTrace may call a tracked function.
  const path = findCallerPath(callee);
  hasCall = !HARMLESS_CALLER.test(path);
  if (hasCall) addRecord(`call ${name} ${path.slice(-90)}`);
}

// Unlike a proxy, a plain function can be inlined.
Math.random = function random() {
  if (!hasCall) recordCall("Math.random", random);
  return originalMathRandom();
};

/**
 * @param {any} owner
 * @param {string} name
 * @param {unknown} original
 */
function trackFunction(owner, name, original) {
  if (typeof original !== "function") return;
  /** @type {(target: Function, receiver: unknown, parameters: unknown[]) => unknown} */
  const apply = (target, receiver, parameters) => {
    recordCall(name, apply);
    return Reflect.apply(target, receiver, parameters);
  };
  Object.defineProperty(owner, name, { value: new Proxy(original, { apply }), writable: true });
}

const nodeCrypto = require("node:crypto");
// Reading one of these aliases can print a deprecation warning.
for (const name of ["prng", "pseudoRandomBytes", "rng"]) {
  if (name in nodeCrypto) trackFunction(nodeCrypto, name, nodeCrypto.randomBytes);
}
for (const name of Object.keys(nodeCrypto)) {
  if (name.startsWith("random")) trackFunction(nodeCrypto, name, Reflect.get(nodeCrypto, name));
}
const webCryptoPrototype = Object.getPrototypeOf(nodeCrypto.webcrypto);
for (const name of ["getRandomValues", "randomUUID"]) trackFunction(webCryptoPrototype, name, webCryptoPrototype[name]);
require("node:module").syncBuiltinESMExports();

process.on("worker", (worker) => {
  const record = addRecord(`thread ${worker.threadId}`);
  worker.once("exit", () => records.delete(record.fill(0)));
});
addRecord(`tracked ${require("node:worker_threads").threadId}`);
