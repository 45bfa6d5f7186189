"""A server that deadlocks on request. From the Unix time in its second argument, it exits or hangs instead of accepting."""

import http.server
import os
import sys
import threading
import time

lock = threading.Lock()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/deadlock":
            lock.acquire()
        elif self.path == "/slow":
            time.sleep(3)
        with lock:
            self.send_response(200)
            self.end_headers()
        while self.path == "/stream":
            self.wfile.write(b".")
            time.sleep(0.1)


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def get_request(self):
        if len(sys.argv) > 1 and time.time() >= float(sys.argv[2]):
            if sys.argv[1] == "exit":
                os._exit(1)
            threading.Event().wait()
        return super().get_request()


Server(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
