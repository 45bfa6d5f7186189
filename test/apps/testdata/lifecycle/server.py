"""Reports the requests that it has completed, its clocks and the ticks of a fixed-rate timer."""

import http.server
import json
import os
import random
import signal
import threading
import time

TICK_INTERVAL = 0.01

boot_id = os.urandom(8).hex()
requests: list[str] = []
tick_count = 0
start_time = time.monotonic()


def count_ticks() -> None:
    """Fires once for each elapsed interval, so a jump of the clock causes a burst."""
    global tick_count
    while True:
        tick_count += 1
        time.sleep(max(0, start_time + tick_count * TICK_INTERVAL - time.monotonic()))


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
            "tick_count": tick_count,
            "wall_time_ns": time.time_ns(),
            "random": random.random(),
        }
        self.wfile.write(json.dumps(report).encode())

    def do_POST(self) -> None:
        time.sleep(0.2)  # A request that did not wait for the hook would complete first.
        self.do_GET()


signal.signal(signal.SIGTERM, handle_sigterm)
threading.Thread(target=count_ticks).start()
print("booted")
http.server.ThreadingHTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
