"""Creates the kernel state that the first argument names, and uses it in each request."""

import contextlib
import http.server
import os
import socket
import sqlite3
import sys
from collections.abc import Callable


def open_database(path: str, *statements: str) -> Callable[[], object]:
    database = sqlite3.connect(path)
    for statement in statements:
        database.execute(statement)
    return lambda: database.executescript("create table requests(id); insert into requests values (1)")


def close_database(path: str) -> Callable[[], object]:
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("create table boot(id)")
    return lambda: open_database(path, "select * from boot")()


def connect_to_self() -> Callable[[], object]:
    listener = socket.create_server(("127.0.0.1", 9000))
    client, (server, _) = socket.create_connection(listener.getsockname()), listener.accept()
    return lambda: server.recv(client.send(b"x"))


def share_port() -> Callable[[], object]:
    setattr(http.server.HTTPServer, "allow_reuse_port", True)
    os.fork()
    return os.getpid


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        use_state()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"ok")


use_state = globals()[sys.argv[1]](*sys.argv[2:])
http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
