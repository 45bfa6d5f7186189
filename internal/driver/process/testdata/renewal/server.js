// Like app.py, with the work in callbacks of the event loop.
const fs = require("node:fs/promises"), http = require("node:http"), net = require("node:net");
let tokenTime = 0;
process.on("SIGTERM", () => process.stdout.write("SIGTERM\n", () => process.exit()));
setInterval(async () => {
  if (process.argv[2] === "network") {
    const [host, port] = String(process.env.DATABASE_ADDRESS).split(":");
    await new Promise((resolve) => net.connect(Number(port), host).once("data", resolve).end("wait 100ms\n"));
  } else if (process.argv[2] === "pool") {
    await new Promise((resolve) => require("node:crypto").scrypt("key", "salt", 32, resolve));
  } else if (process.argv[2] === "child") {
    await new Promise((resolve) => require("node:child_process").execFile("node", ["-e", ""], resolve));
  } else if (process.argv[2] === "one-way") {
    const [host, port] = String(process.env.DATABASE_ADDRESS).split(":");
    net.connect(Number(port), host).write("a line without an end");
  } else {
    for (let count = 0; count < 100; count++) await fs.readFile(__filename);
  }
  tokenTime = Date.now();
}, 3600e3);
http.createServer((_, response) => response.end(String(tokenTime))).listen(8080);
