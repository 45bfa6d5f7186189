"""Serves pages of a catalog that it computes once, during boot."""

import gc
import hashlib
import uuid
from datetime import datetime

from flask import Flask, abort, request

PAGE_SIZE = 1000
PAGE_COUNT = 100

app = Flask(__name__)
boot_id = datetime.now().isoformat()
digests = [hashlib.sha256(b"%d" % index).hexdigest() for index in range(PAGE_SIZE * PAGE_COUNT)]
print(f"booted {boot_id}")


@app.get("/health")
def get_health() -> str:
    return "ok"


@app.get("/items")
def list_items() -> dict[str, object]:
    page = request.args.get("page", 0, type=int)
    if not 0 <= page < PAGE_COUNT:
        abort(404)
    indexes = range(page * PAGE_SIZE, (page + 1) * PAGE_SIZE)
    return {
        "boot_id": boot_id,
        "request_id": uuid.uuid4(),
        "gc_count": sum(generation["collections"] for generation in gc.get_stats()),
        "items": [{"id": index, "digest": digests[index]} for index in indexes],
    }
