import type { ReactNode } from "react";

export const dynamic = "force-dynamic";

export default function HomePage(): ReactNode {
  return <h1>{`Rendered on the server for request ${crypto.randomUUID()}`}</h1>;
}
