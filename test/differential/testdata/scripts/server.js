// The differential test's app on node:http, or on node:http2 with the argument "h2c".
const { createHash } = require("node:crypto");

/** @type {Map<string | null, number>} */
const acceptedSizes = new Map();

/**
 * @param {import("node:http").IncomingMessage} request
 * @param {import("node:http").ServerResponse} response
 */
function handleRequest(request, response) {
  const query = new URLSearchParams(request.url?.split("?")[1]);
  const hash = createHash("sha256");
  let size = 0;
  request.on("data", (data) => {
    hash.update(data);
    size += data.length;
  });
  if (query.has("accept")) {
    request.on("end", () => acceptedSizes.set(query.get("accept"), size));
    response.writeHead(202).end("accepted");
  } else if (query.has("accepted")) {
    response.end(String(acceptedSizes.get(query.get("accepted")) ?? ""));
  } else if (query.has("block")) {
    console.log("blocking");
    setImmediate(() => {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(query.get("block")) * 1000);
      response.end();
    });
  } else {
    request.on("end", () => {
      const fields = { ...request.headers, host: request.headers.host ?? request.headers[":authority"] };
      const received = { method: request.method, target: request.url, fields, digest: hash.digest("hex") };
      const body = "0123456789".repeat(Number(query.get("repeat")));
      response.setHeader("X-Received", JSON.stringify(received));
      response.setHeader("Set-Cookie", ["a=1", "b=2"]);
      if (query.get("framing") === "sized") response.setHeader("Content-Length", body.length);
      response.writeHead(Number(query.get("status"))).end(body);
    });
  }
}

require(process.argv[2] === "h2c" ? "node:http2" : "node:http").createServer(handleRequest).listen(process.env.PORT, "127.0.0.1");
