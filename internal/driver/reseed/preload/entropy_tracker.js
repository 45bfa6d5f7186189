// Records the first call of Math.random or of a random function of node:crypto, use of a random device, or read of a MAC address, for the host to find in memory.
// The result may be a pool, a seed or a prefix of identifiers, which all clones would share.
"use strict";

/** The records are outside the JavaScript heap, and this set keeps them allocated. */
const records = new Set();
module.exports = records;

const RECORD_SIZE = 256;

/**
 * @param {string} text
 * @param {Buffer} record
 * @returns {Buffer}
 */
function addRecord(text, record = Buffer.from(new ArrayBuffer(RECORD_SIZE))) {
  record.write(`-cirrus-entropy:${text}`, 0, record.length - 1);
  record[0] = 0xff; // No string contains the complete marker.
  records.add(record);
  return record;
}

// A worker's own memory is freed at its exit, but its random values may remain in another thread.
// So all threads share a buffer: one record, its lock, and a flag for each ID of a tracked thread.
const workerThreads = require("node:worker_threads");
const SHARED_BUFFER_KEY = "cirrus-entropy-tracker";
const sharedBuffer = /** @type {SharedArrayBuffer} */ (workerThreads.getEnvironmentData(SHARED_BUFFER_KEY) ?? new SharedArrayBuffer(4096));
workerThreads.setEnvironmentData(SHARED_BUFFER_KEY, sharedBuffer);
const sharedRecordLock = new Uint8Array(sharedBuffer, RECORD_SIZE, 1);
const trackedThreadFlags = new Uint8Array(sharedBuffer, RECORD_SIZE + 1);

/**
 * Keeps only the first hazard of the process.
 * @param {string} text
 */
function recordHazard(text) {
  if (Atomics.exchange(sharedRecordLock, 0, 1) === 0) addRecord(text, Buffer.from(sharedBuffer, 0, RECORD_SIZE));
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
    return paths.find((path) => path !== __filename && !path.includes(NEXT_WRAPPER_DIRECTORY)) ?? "";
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
  if (hasCall) recordHazard(`call ${name} ${path.slice(-90)}`);
}

// Unlike a proxy, a plain function can be inlined.
Math.random = function random() {
  if (!hasCall) recordCall("Math.random", random);
  return originalMathRandom();
};

const vm = require("node:vm");
const { isProxy } = require("node:util").types;
const { runInContext } = vm.Script.prototype;
/** @type {WeakSet<object>} */
const trackedContexts = new WeakSet();
/** @type {import("node:vm").Script | undefined} */
let contextScript;

/**
 * Runs inside a vm context, so that no object of the outer context becomes reachable from it.
 * @param {typeof recordCall} record
 */
function trackContextRandom(record) {
  "use strict";
  const original = Math.random;
  if (!`${original}`.includes("[native code]")) return; // The app has supplied its own Math, or a tracked one.
  Math.random = function random() {
    try {
      record("Math.random", random);
    } catch {
      // The stack has overflowed, and the error belongs to the outer context.
    }
    return original();
  };
}

/**
 * Each vm context has a Math of its own.
 * @param {any} context
 */
function trackContext(context) {
  if (hasCall || Object(context) !== context || trackedContexts.has(context) || !vm.isContext(context)) return;
  trackedContexts.add(context);
  try {
    if (isProxy(context)) throw new Error("the traps of the context would observe the tracker");
    contextScript ??= new vm.Script(`(${trackContextRandom})`);
    runInContext.call(contextScript, context)(recordCall);
  } catch {
    recordCall("vm.createContext", trackContext);
  }
}

vm.createContext = new Proxy(vm.createContext, {
  apply(target, receiver, parameters) {
    const context = Reflect.apply(target, receiver, parameters);
    trackContext(context);
    return context;
  },
});
// The functions named runInNewContext bypass vm.createContext, and call this method.
vm.Script.prototype.runInContext = new Proxy(runInContext, {
  apply(target, receiver, parameters) {
    trackContext(parameters[0]);
    return Reflect.apply(target, receiver, parameters);
  },
});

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

const fs = require("node:fs");
for (const [owner, name] of /** @type {[any, string][]} */ ([
  [fs, "open"],
  [fs, "openSync"],
  [fs.promises, "open"],
])) {
  /** @type {(target: Function, receiver: unknown, parameters: unknown[]) => unknown} */
  const apply = (target, receiver, parameters) => {
    if (parameters[0] === "/dev/urandom" || parameters[0] === "/dev/random") recordCall(`open(${parameters[0]})`, apply);
    return Reflect.apply(target, receiver, parameters);
  };
  owner[name] = new Proxy(owner[name], { apply });
}

// Servers list the interfaces to log their IP addresses, so only a read of `mac` counts.
const os = require("node:os");
os.networkInterfaces = new Proxy(os.networkInterfaces, {
  apply(target) {
    const interfaces = target();
    for (const address of hasCall ? [] : Object.values(interfaces).flatMap((addresses) => addresses ?? [])) {
      let { mac } = address;
      Object.defineProperty(address, "mac", {
        get: function getMacAddress() {
          recordCall("os.networkInterfaces", getMacAddress);
          return mac;
        },
        set(value) {
          mac = value;
        },
      });
    }
    return interfaces;
  },
});
require("node:module").syncBuiltinESMExports();

process.on("worker", (worker) => {
  const { threadId } = worker;
  const record = addRecord(`thread ${threadId}`);
  worker.once("exit", () => {
    if (!trackedThreadFlags[threadId]) recordHazard(`thread ${threadId}`);
    records.delete(record.fill(0));
  });
});
trackedThreadFlags[workerThreads.threadId] = 1;
addRecord(`tracked ${workerThreads.threadId}`);
