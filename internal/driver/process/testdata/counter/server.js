// @ts-check
// Answers with the number of requests that its handler has seen, and the number that node:http has parsed.
const diagnostics = require("node:diagnostics_channel");
const http = require("node:http");
const net = require("node:net");

let handledCount = 0;
let parsedCount = 0;
diagnostics.subscribe("http.server.request.start", () => parsedCount++);

/** @returns {string} */
function countRequest() {
  return `handled ${++handledCount}, parsed ${parsedCount}`;
}

/** @param {net.Socket} socket */
function serveWithoutValidation(socket) {
  socket.on("error", () => {});
  socket.once("data", (data) => socket.end(data.includes("HTTP/1.1") ? `HTTP/1.1 200 OK\r\n\r\n${countRequest()}` : "HTTP/1.1 400 Bad Request\r\n\r\n"));
}

const server =
  process.argv[2] === "own-parser"
    ? net.createServer(serveWithoutValidation)
    : http.createServer({ requireHostHeader: process.argv[2] !== "optional-host" }, (_request, response) => response.end(countRequest()));
server.listen(process.env.PORT);
