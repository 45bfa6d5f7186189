// Serves pages of a catalog that it computes once, when Next.js loads this route.
import { createHash, randomUUID } from "node:crypto";
import type { NextRequest } from "next/server";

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

export function GET(request: NextRequest): Response {
  const page = Number(request.nextUrl.searchParams.get("page"));
  if (!Number.isInteger(page) || page < 0 || page >= PAGE_COUNT) {
    return new Response(null, { status: 404 });
  }
  const items = catalog.slice(page * PAGE_SIZE, (page + 1) * PAGE_SIZE);
  return Response.json({ boot_id: bootId, request_id: randomUUID(), gc_count: gcCount, items });
}
