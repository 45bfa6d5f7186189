// The Node test server. See serverCommands for its interface.
const bootValue = String(Math.random());
/** @param {number} index */
const createBlock = (index) => new Array(128).fill(index);
const heap = Array.from({ length: Number(process.argv[2]) * 1024 }, (_, index) => createBlock(index));

function replaceBlocks() {
  require('v8').setFlagsFromString('--expose-gc');
  const collectGarbage = require('vm').runInNewContext('gc');
  for (let round = 0; round < 3; round++) {
    for (let index = 0; index < heap.length; index += 2) heap[index] = createBlock(index);
    collectGarbage();
  }
  return heap.every((block, index) => block.every((value) => value === index)) ? 'ok' : 'corrupt';
}

require('http')
  .createServer((request, response) => response.end(request.url === '/churn' ? replaceBlocks() : bootValue))
  .listen(8080);
