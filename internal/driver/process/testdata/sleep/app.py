"""Answers whether an entry has passed its timeout of one hour.

As a script, it supervises a worker as gunicorn 25 does, by a heartbeat on the monotonic clock.
The argument "replay" adds a fixed-rate task.
"""

import itertools
import multiprocessing
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any
from wsgiref.simple_server import make_server


def start_timer() -> threading.Event:
    has_expired = threading.Event()
    threading.Timer(3600, has_expired.set).start()
    return has_expired


def create_application() -> Callable[..., list[bytes]]:
    def handle_request(_: object, start_response: Callable[..., object]) -> list[bytes]:
        start_response("200 OK", [])
        return [b"expired" if has_expired.is_set() else b"valid"]

    has_expired = start_timer()
    return handle_request


def run_at_fixed_rate() -> None:
    for deadline in itertools.count(time.monotonic(), 60):
        time.sleep(max(0, deadline - time.monotonic()))


def run_worker() -> None:
    if "replay" in sys.argv:
        threading.Thread(target=run_at_fixed_rate).start()
    server = make_server("", int(os.environ["PORT"]), create_application())
    server.timeout = 15
    while True:
        heartbeat.value = time.monotonic()
        server.handle_request()


if __name__ == "__main__":
    heartbeat: Any = multiprocessing.RawValue("d", time.monotonic())
    worker = multiprocessing.get_context("fork").Process(target=run_worker)
    worker.start()
    while time.monotonic() - heartbeat.value < 30:
        time.sleep(1)
    worker.kill()
