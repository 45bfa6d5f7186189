"""Runs a fixed-rate timer. The arguments are its clock, its period in seconds, and "boot" or the path that starts it."""

import ctypes
import http.server
import os
import sys
import threading
import time
from collections.abc import Callable

libc = ctypes.CDLL(None)
libc.time.restype = ctypes.c_int64


def call_gettimeofday() -> float:
    value = (ctypes.c_int64 * 2)()
    libc.gettimeofday(value, None)
    return float(value[0])


CLOCKS: dict[str, Callable[[], float]] = {
    "monotonic": time.monotonic,
    "clock_gettime": time.time,
    "gettimeofday": call_gettimeofday,
    "time": lambda: float(libc.time(None)),
}


def run_timer() -> None:
    read_clock = CLOCKS[sys.argv[1]]
    deadline = read_clock()
    while True:
        deadline += float(sys.argv[2])
        if (remaining := deadline - read_clock()) > 0:
            time.sleep(remaining)


def start_timer_if_selected(trigger: str) -> None:
    if trigger == sys.argv[3]:
        threading.Thread(target=run_timer, daemon=True).start()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        start_timer_if_selected(self.path.partition("?")[0])
        self.send_response(200)
        self.end_headers()


start_timer_if_selected("boot")
http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
