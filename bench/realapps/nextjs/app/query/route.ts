import pg from "pg";
import { computeMD5, getSeed } from "../data";

const pool = process.env.DATABASE_URL ? new pg.Pool({ connectionString: process.env.DATABASE_URL }) : undefined;

export async function GET(request: Request): Promise<Response> {
  const seed = getSeed(request);
  return new Response(pool ? (await pool.query("SELECT md5($1)", [seed])).rows[0].md5 : computeMD5(seed));
}
