import { getSeed, listItems } from "../data";

export function GET(request: Request): Response {
  return Response.json(listItems(getSeed(request)));
}
