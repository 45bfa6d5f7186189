import { createHash, createHmac, randomUUID } from "node:crypto";
import express from "express";
import pg from "pg";

const { SECRET = "", DATABASE_URL, DATABASE_CLIENT, REDIS_URL, PORT } = process.env;

/** @type {(text: string) => string} */
const computeMD5 = (text) => createHash("md5").update(text).digest("hex");
/** @type {(seed: unknown) => string[]} */
const listItems = (seed) => Array.from({ length: 50 }, (_, index) => computeMD5(`${seed}-${index}`));

/** The requests that wait for their own message to reach the subscriber.
 * @type {Map<string, (message: string) => void>} */
const waiters = new Map();
/** @type {(message: string, publish: (message: string) => Promise<unknown>) => Promise<string>} */
const echoMessage = (message, publish) =>
  new Promise((resolve, reject) => {
    waiters.set(message, resolve);
    publish(message).catch(reject);
  }).finally(() => waiters.delete(message));

/** Connects as each client's quick start does: at boot, and without an error listener.
 * @returns {Promise<(seed: string) => Promise<string>>} */
async function connectDatabase() {
  if (REDIS_URL) {
    const { createClient } = await import("redis");
    const client = await createClient({ url: REDIS_URL }).connect();
    if (DATABASE_CLIENT !== "subscriber") return async (seed) => String(await client.echo(computeMD5(seed)));
    const subscriber = await client.duplicate().connect();
    await subscriber.subscribe("events", (message) => waiters.get(message)?.(message));
    return (seed) => echoMessage(computeMD5(seed), (message) => client.publish("events", message));
  }
  if (!DATABASE_URL) return async (seed) => computeMD5(seed);
  const client = new (DATABASE_CLIENT ? pg.Client : pg.Pool)({ connectionString: DATABASE_URL });
  if (client instanceof pg.Client) {
    await client.connect();
    if (DATABASE_CLIENT === "subscriber") {
      client.on("notification", ({ payload = "" }) => waiters.get(payload)?.(payload));
      await client.query("LISTEN events");
      return (seed) => echoMessage(computeMD5(seed), (message) => client.query("SELECT pg_notify('events', $1)", [message]));
    }
  }
  await client.query("SELECT 1");
  return async (seed) => (await client.query("SELECT md5($1)", [seed])).rows[0].md5;
}

const queryDigest = await connectDatabase();
const app = express();
app.get("/", (request, response) => {
  response.send(`<ul>${listItems(request.query.seed).map((item) => `<li>${item}</li>`).join("")}</ul>`);
});
app.get("/items", (request, response) => response.json(listItems(request.query.seed)));
app.get("/sign", (request, response) => response.send(createHmac("sha256", SECRET).update(String(request.query.seed)).digest("hex")));
app.get("/file", (_, response) => response.sendFile("data.txt", { root: "." }));
app.get("/query", async (request, response) => response.send(await queryDigest(String(request.query.seed))));
app.get("/probe", (_, response) => response.send(`${randomUUID()} ${Math.random()} ${Date.now()} ${performance.now()}`));

const server = app.listen(PORT);
process.on("SIGTERM", () => {
  server.close(() => {
    console.log("shutdown complete");
    process.exit();
  });
});
