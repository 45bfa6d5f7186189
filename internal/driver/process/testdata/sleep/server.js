// Answers whether an entry has passed its timeout of one hour. The argument "replay" adds a
// fixed-rate task, "exit" ends the process after an hour, and "cluster" serves from a worker.
const cluster = /** @type {import("node:cluster").Cluster} */ (/** @type {unknown} */ (require("node:cluster")));
const http = require("node:http");

const hour = 3600e3;
const variant = process.argv[2];
const bootUsage = process.cpuUsage();
let entry = "valid";

/** @param {number} deadline */
function scheduleTick(deadline) {
  setTimeout(() => scheduleTick(deadline + 1000), Math.max(0, deadline - performance.now()));
}

setTimeout(() => (entry = "expired"), hour);
setInterval(() => {}, 1000);
if (variant === "replay") scheduleTick(performance.now());
if (variant === "exit") setTimeout(() => process.exit(), hour);
if (variant === "cluster" && cluster.isPrimary) {
  cluster.fork();
} else {
  http.createServer((_, response) => {
    // prom-client adds these differences to counters, which throw if one is negative.
    const { user, system } = process.cpuUsage();
    response.end(user < bootUsage.user || system < bootUsage.system ? "CPU time ran backwards" : entry);
  }).listen(process.env.PORT);
}
