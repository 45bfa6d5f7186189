"""Reports the identity of its process, and counts requests in its memory and in a file."""

import json
import os
from collections.abc import Callable
from pathlib import Path

request_count = 0


def app(environ: dict[str, object], start_response: Callable[[str, list[tuple[str, str]]], object]) -> list[bytes]:
    global request_count
    request_count += 1
    with Path("requests").open("a") as log:
        log.write("x")
    status = {
        "RequestCount": request_count,
        "FileSize": Path("requests").stat().st_size,
        "Identity": f"{os.getuid()}:{os.getgid()} {os.getcwd()} {os.environ['HOME']} {os.environ['PORT']}",
        "Greeting": os.environ["GREETING"],
    }
    start_response("200 OK", [("Content-Type", "application/json")])
    return [json.dumps(status).encode()]
