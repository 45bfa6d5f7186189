export function register(): void {
  // Next.js handles SIGTERM and then exits.
  if (process.env.NEXT_RUNTIME === "nodejs") process.on("exit", () => console.log("shutdown complete"));
}
