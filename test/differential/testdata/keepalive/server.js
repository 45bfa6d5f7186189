// Logs each request that runs. /drop closes its connection unanswered, and /block blocks the event loop.
const server = require("node:http").createServer((request, response) => {
  console.log("ran " + request.url);
  const port = String(request.socket.remotePort);
  request.resume().on("end", () => {
    if (request.url === "/drop") {
      request.socket.destroy();
    } else if (request.url === "/block") {
      setImmediate(() => {
        console.log("blocking");
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4000);
        response.end(port);
      });
    } else {
      response.end(port);
    }
  });
});
server.keepAliveTimeout = Number(process.env.KEEP_ALIVE_MS);
// Node 22 adds a second to the timeout by default.
Object.assign(server, { keepAliveTimeoutBuffer: 0 });
server.maxConnections = Number(process.env.CONNECTION_LIMIT ?? 1000);
server.listen(Number(process.env.PORT), "127.0.0.1");
