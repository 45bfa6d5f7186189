"""Keeps a psutil.Process from its first request, or from its boot if the argument is "boot". With "never", it keeps none."""

import http.server
import sys

import psutil

kept_processes = [psutil.Process()]
if sys.argv[1] != "boot":
    kept_processes.clear()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        kept_processes.append(psutil.Process())
        is_running = kept_processes[0].is_running()
        if sys.argv[1] == "never":
            kept_processes.clear()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"ok" if is_running else b"not running")


http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
