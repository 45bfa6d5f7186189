// @ts-check
// An HTTP server with HEAP_MB of live JavaScript heap.
const http = require("node:http");

const bootId = new Date().toISOString();
/** @type {number[][]} Each array holds 8 KiB of doubles. */
const heap = Array.from({ length: 128 * Number(process.env.HEAP_MB ?? 0) }, (_, index) => new Array(1024).fill(index + 0.5));
console.log(`boot ${bootId}`);

http
  .createServer((_request, response) => response.end(JSON.stringify({ boot_id: bootId, block_count: heap.length })))
  .listen(process.env.PORT);
