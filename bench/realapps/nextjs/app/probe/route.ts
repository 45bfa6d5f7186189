export function GET(): Response {
  return new Response(`${crypto.randomUUID()} ${Math.random()} ${Date.now()} ${performance.now()}`);
}
