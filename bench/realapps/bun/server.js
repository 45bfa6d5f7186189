import { createHash } from "node:crypto";
import { createServer } from "node:http";

createServer((request, response) => {
  const url = new URL(request.url ?? "", "http://app");
  if (url.pathname === "/probe") response.end(`${crypto.randomUUID()} ${Math.random()} ${Date.now()} ${performance.now()}`);
  else response.end(createHash("md5").update(url.searchParams.get("seed") ?? "").digest("hex"));
}).listen(process.env.PORT);

process.on("SIGTERM", () => {
  console.log("shutdown complete");
  process.exit();
});
