// With no argument, an echo server. With URL and HOST, a client that checks it.
const assert = require("node:assert");
const { randomBytes } = require("node:crypto");
const { once } = require("node:events");
const WebSocket = require("/usr/share/nodejs/ws");

function runServer() {
  new WebSocket.Server({ port: process.env.PORT, perMessageDeflate: true }).on("connection", (socket) => {
    socket.on("message", (data, binary) => (String(data) === "close" ? socket.close(4001) : socket.send(data, { binary })));
  });
}

async function runClient(url, host) {
  const socket = new WebSocket(url, "chat", { headers: { host }, servername: host });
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

process.argv.length > 2 ? runClient(...process.argv.slice(2)) : runServer();
