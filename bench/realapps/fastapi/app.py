"""FastAPI with a SQLAlchemy pool that connects at boot."""

import hashlib
import hmac
import os
import random
import time
import uuid

from fastapi import FastAPI
from fastapi.responses import FileResponse, HTMLResponse, Response

engine = None
if "DATABASE_URL" in os.environ:
    import sqlalchemy

    engine = sqlalchemy.create_engine(os.environ["DATABASE_URL"])
    sqlalchemy.MetaData().create_all(engine)

app = FastAPI(on_shutdown=[lambda: print("shutdown complete")])


@app.get("/items")
async def list_items(seed: str) -> list[str]:
    return [hashlib.md5(f"{seed}-{index}".encode()).hexdigest() for index in range(50)]


@app.get("/")
async def render_page(seed: str = "") -> Response:
    return HTMLResponse("<ul>" + "".join(f"<li>{item}</li>" for item in await list_items(seed)) + "</ul>")


@app.get("/sign")
async def sign_seed(seed: str) -> Response:
    return Response(hmac.new(os.environ["SECRET"].encode(), seed.encode(), "sha256").hexdigest())


@app.get("/file")
async def read_file() -> Response:
    return FileResponse("data.txt")


@app.get("/query")
def query_digest(seed: str) -> Response:
    if engine is None:
        return Response(hashlib.md5(seed.encode()).hexdigest())
    with engine.connect() as connection:
        return Response(connection.scalar(sqlalchemy.text("SELECT md5(:seed)"), {"seed": seed}))


@app.get("/probe")
async def probe_state() -> Response:
    return Response(f"{uuid.uuid4()} {random.random()} {time.time() * 1000} {time.monotonic() * 1000}")
