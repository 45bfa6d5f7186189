"""Reports the requests that it has completed, and its clocks."""

import http.server
import json
import os
import random
import signal
import time

boot_id = str(time.time_ns())
requests: list[str] = []
start_time = time.monotonic_ns()


def handle_sigterm(_number: int, _frame: object) -> None:
    """Takes some time, and then does not exit."""
    time.sleep(0.05)
    print("handled SIGTERM")


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        is_ready = len(requests) >= 2
        requests.append(f"{self.command} {self.path}")
        self.send_response(200 if is_ready else 503)
        self.end_headers()
        report = {
            "boot_id": boot_id,
            "requests": requests,
            "uptime_ns": time.monotonic_ns() - start_time,
            "wall_time_ns": time.time_ns(),
            "random": random.random() if self.path == "/report" else 0,  # A draw before the snapshot selects boot mode.
        }
        self.wfile.write(json.dumps(report).encode())

    def do_POST(self) -> None:
        time.sleep(0.2)  # A request that did not wait for the hook would complete first.
        self.do_GET()


signal.signal(signal.SIGTERM, handle_sigterm)
print("booted")
http.server.ThreadingHTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
