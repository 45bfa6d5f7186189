// Serves pages of a catalog that it computes once, during boot, and echoes WebSocket messages.
import { createHash, randomUUID } from "node:crypto";
import express from "express";
import { WebSocketServer } from "ws";

const PAGE_SIZE = 1000;
const PAGE_COUNT = 100;

const bootId = new Date().toISOString();
const catalog = Array.from({ length: PAGE_SIZE * PAGE_COUNT }, (_, id) => ({
  id,
  digest: createHash("sha256").update(String(id)).digest("hex"),
}));
console.log("booted", bootId);

let gcCount = 0;
new PerformanceObserver((list) => (gcCount += list.getEntries().length)).observe({ type: "gc" });

/**
 * @param {express.Request} request
 * @param {express.Response} response
 * @returns {void}
 */
function listItems(request, response) {
  const page = Number(request.query.page ?? 0);
  if (!Number.isInteger(page) || page < 0 || page >= PAGE_COUNT) {
    response.sendStatus(404);
    return;
  }
  const items = catalog.slice(page * PAGE_SIZE, (page + 1) * PAGE_SIZE);
  response.json({ boot_id: bootId, request_id: randomUUID(), gc_count: gcCount, items });
}

const server = express().get("/items", listItems).listen(process.env.PORT);

new WebSocketServer({ server, path: "/websocket" }).on("connection", (socket) => {
  socket.on("error", console.error);
  socket.on("message", (message, isBinary) => socket.send(message, { binary: isBinary }));
});
