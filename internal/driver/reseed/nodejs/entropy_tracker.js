// Records the first call of a random function of node:crypto, for the host to find in memory.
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

/**
 * @param {Function} callee
 * @returns {string} the end of the path of the file that called callee
 */
function findCallerPath(callee) {
  try {
    const trace = { stack: "" };
    Error.captureStackTrace(trace, callee);
    return /(\/[^/():\s][^():\n]*):\d+/.exec(trace.stack)?.[1].slice(-90) ?? "";
  } catch {
    return ""; // The app's Error.prepareStackTrace has failed.
  }
}

/** Next.js draws one ID for the traces of its builds, which a server does not write. */
const HARMLESS_CALLER = /\/next\/dist\/trace\/shared\.js$/;

let hasCall = false;

/**
 * @param {any} owner
 * @param {string} name
 * @param {unknown} original
 */
function trackFunction(owner, name, original) {
  if (typeof original !== "function") return;
  /** @type {(target: Function, receiver: unknown, parameters: unknown[]) => unknown} */
  const apply = (target, receiver, parameters) => {
    if (!hasCall) {
      hasCall = true; // Error.prepareStackTrace may call a tracked function.
      const path = findCallerPath(apply);
      hasCall = !HARMLESS_CALLER.test(path);
      if (hasCall) addRecord(`call ${name} ${path}`);
    }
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
