import { createHmac } from "node:crypto";
import { getSeed } from "../data";

export function GET(request: Request): Response {
  return new Response(createHmac("sha256", process.env.SECRET ?? "").update(getSeed(request)).digest("hex"));
}
