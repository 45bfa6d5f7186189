// Queries PostgreSQL through a pool that it opens during boot, so Cirrus boots each instance.
import { createServer } from "node:http";
import pg from "pg";

const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL });
// The pool reports here each idle connection that the server has closed.
pool.on("error", (error) => console.log("discarded a connection:", error.message));

/** @returns {Promise<string>} */
async function queryBackendPid() {
  const result = await pool.query("SELECT pg_backend_pid() AS backend_pid");
  return JSON.stringify(result.rows[0]);
}

console.log("booted", await queryBackendPid());

createServer(async (_, response) => {
  try {
    response.setHeader("Content-Type", "application/json").end(await queryBackendPid());
  } catch (error) {
    console.error(error);
    response.writeHead(503).end();
  }
}).listen(process.env.PORT);
