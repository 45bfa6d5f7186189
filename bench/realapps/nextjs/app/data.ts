import { createHash } from "node:crypto";

export function computeMD5(text: string): string {
  return createHash("md5").update(text).digest("hex");
}

export function listItems(seed: string): string[] {
  return Array.from({ length: 50 }, (_, index) => computeMD5(`${seed}-${index}`));
}

export function getSeed(request: Request): string {
  return new URL(request.url).searchParams.get("seed") ?? "";
}
