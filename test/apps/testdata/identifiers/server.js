// Answers with identifiers from packages that buffer random bytes. Its start script clears NODE_OPTIONS.
import { createServer } from "node:http";
import { nanoid } from "nanoid";
import { nanoid as nanoid3 } from "nanoid-3";
import { nanoid as nanoid5 } from "nanoid-5";
import { v4 as uuid } from "uuid";
import { v4 as uuid8 } from "uuid-8";

/** @returns {string} */
function generateIdentifiers() {
  return [nanoid(), nanoid3(), nanoid5(), uuid(), uuid8()].join(" ");
}

console.log("booted", generateIdentifiers(), generateIdentifiers());
createServer((_, response) => response.end(generateIdentifiers())).listen(process.env.PORT);
