"""Sends an hourly query. The arguments are "rate" or "delay", and the database's host."""

import contextlib
import http.server
import os
import socket
import sys
import threading
import time

PERIOD_SECONDS = 3600


def send_ticks(connection: socket.socket, is_fixed_rate: bool) -> None:
    deadline = time.monotonic()
    while True:
        deadline = (deadline if is_fixed_rate else time.monotonic()) + PERIOD_SECONDS
        time.sleep(max(0, deadline - time.monotonic()))
        with contextlib.suppress(OSError), socket.create_connection((sys.argv[2], 5432)) as new_connection:
            new_connection.sendall(b"tick\n")
            connection.sendall(b"tick\n")
            connection.recv(100)


database = socket.create_connection((sys.argv[2], 5432))
threading.Thread(target=send_ticks, args=(database, sys.argv[1] == "rate"), daemon=True).start()
http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), http.server.SimpleHTTPRequestHandler).serve_forever()
