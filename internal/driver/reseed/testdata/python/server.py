"""Answers with one line of "name value" for each generator, in two processes."""

import contextlib
import http.server
import multiprocessing
import os
import random
import secrets
import sqlite3
import ssl
import uuid

seeded = random.Random(1)
system_random = random.SystemRandom()
database = sqlite3.connect(":memory:")
tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


def read_client_random() -> str:
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="test").do_handshake()
    return output.read()[11:43].hex()


def format_values(prefix: str) -> str:
    values = {
        "random": random.random(),
        "secrets": secrets.token_hex(),
        "uuid4": uuid.uuid4(),
        "uuid1": uuid.uuid1(),
        "SystemRandom": system_random.random(),
        "sqlite": database.execute("select hex(randomblob(16))").fetchone()[0],
        "RAND_bytes": ssl.RAND_bytes(16).hex(),
        "tls": read_client_random(),
        "seeded": seeded.random(),
    }
    return "".join(f"{prefix}{name} {value}\n" for name, value in values.items())


def collect_values() -> str:
    to_child.send("child.")
    return format_values("") + to_child.recv()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(collect_values().encode())


to_child, to_parent = multiprocessing.Pipe()
if os.fork() == 0:
    while True:
        to_parent.send(format_values(to_parent.recv()))
if "SKIP_BOOT_VALUES" not in os.environ:
    collect_values()
http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
