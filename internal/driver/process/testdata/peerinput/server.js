// Each request returns what the previous timer had seen of its connection, and then opens another and starts a timer.
const [host, port] = String(process.env.PEER_ADDRESS).split(":");
let result = "none";

require("http").createServer((_, response) => {
  const previous = result;
  let state = "open";
  const recordClose = () => { state = "closed"; };
  if (process.argv[2] === "h2") {
    require("http2").connect(`http://${host}:${port}`).on("remoteSettings", () => response.end(previous))
      .on("goaway", recordClose).on("error", recordClose);
  } else {
    require("net").connect(Number(port), host).on("end", recordClose).on("error", recordClose)
      .on("data", () => { if (response.writableEnded) state = "data"; else response.end(previous); });
  }
  result = "pending";
  setTimeout(() => { result = state; }, 3600e3);
}).listen(8080);
