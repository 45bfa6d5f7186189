// Starts a slow migration beside listen(), and counts its requests in the new table.
import { createServer } from "node:http";
import knex from "knex";

const database = knex({ client: "pg", connection: process.env.DATABASE_URL });

/** @type {import("knex").Knex.Migration} */
const migration = {
  async up(transaction) {
    await transaction.raw("SELECT pg_sleep(1)");
    await transaction.schema.createTable("visits", (table) => table.increments("id"));
  },
  async down(transaction) {
    await transaction.schema.dropTable("visits");
  },
};

void database.migrate.latest({
  migrationSource: { getMigrations: async () => ["visits"], getMigrationName: String, getMigration: async () => migration },
});

createServer(async (_, response) => {
  try {
    const [visit] = await database("visits").insert({}).returning("id");
    response.end(String(visit.id));
  } catch (error) {
    response.writeHead(500).end(String(error));
  }
}).listen(process.env.PORT);
