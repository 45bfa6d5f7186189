// With no argument, an echo server. With URL and HOST, a client that checks it.
const assert = require("node:assert");
const { randomBytes } = require("node:crypto");
const { once } = require("node:events");
const WebSocket = require("/usr/share/nodejs/ws");

function runServer() {
  new WebSocket.Server({ port: Number(process.env.PORT), perMessageDeflate: true }).on("connection", (socket) => {
    socket.on("message", (data, binary) => (String(data) === "close" ? socket.close(4001) : socket.send(data, { binary })));
  });
}

/**
 * @param {string} url
 * @param {string} host
 */
async function runClient(url, host) {
  const options = { headers: { host }, servername: host };
  const socket = new WebSocket(url, "chat", options);
  await once(socket, "open");
  for (const message of ["text", randomBytes(3 << 20)]) {
    socket.send(message);
    assert(Buffer.from(message).equals((await once(socket, "message"))[0]));
  }
  socket.ping();
  await once(socket, "pong");
  socket.send("close");
  const [code] = await once(socket, "close");
  console.log(socket.protocol, socket.extensions, code);
}

process.argv.length > 2 ? runClient(process.argv[2], process.argv[3]) : runServer();
