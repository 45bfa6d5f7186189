"""Executes $BOOT, and answers each request with the value of the expression $VALUE."""

import http.server
import os


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(eval(os.environ["VALUE"])).encode())


exec(os.environ["BOOT"])
http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
