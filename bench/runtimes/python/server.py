"""An HTTP server with HEAP_MB of live heap."""

import json
import os
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

BOOT_ID: str = datetime.now().isoformat()
HEAP: list[bytes] = [index.to_bytes(8, "little") * 1024 for index in range(128 * int(os.environ.get("HEAP_MB", "0")))]


class Handler(BaseHTTPRequestHandler):
    """Answers every GET with the values computed at boot."""

    def do_GET(self) -> None:
        body = json.dumps({"boot_id": BOOT_ID, "block_count": len(HEAP)}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


print(f"boot {BOOT_ID}", flush=True)
ThreadingHTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
