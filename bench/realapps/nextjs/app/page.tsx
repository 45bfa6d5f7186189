import type { ReactNode } from "react";
import { listItems } from "./data";

export default async function HomePage({ searchParams }: { searchParams: Promise<{ seed: string }> }): Promise<ReactNode> {
  const { seed } = await searchParams;
  return <ul>{listItems(seed).map((item) => <li key={item}>{item}</li>)}</ul>;
}
