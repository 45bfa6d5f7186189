"""Tells a database when it starts, serves a request and handles SIGTERM. Its arguments are options."""
import http.server, os, signal, socket, sys, time

host, port = os.environ["DATABASE_ADDRESS"].split(":")
options = sys.argv[1:]
shared = socket.create_connection((host, int(port))) if "connected" in options else None


def send_event(event):
    connection = shared or socket.create_connection((host, int(port)))
    # This directory has a new modification time in each sandbox, which tells clones apart.
    connection.sendall(f"{os.environ['NAME']}|{os.stat('/proc/1').st_mtime_ns}|{event}\n".encode())
    connection.recv(100)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            send_event("request")
            self.send_response(200)
        except OSError:
            self.send_response(503)
        self.end_headers()


def exit_gracefully(*_):
    time.sleep(0.05)
    send_event("stop")
    os._exit(0)


if "unsupported" in options:
    terminal = os.openpty()
signal.signal(signal.SIGTERM, exit_gracefully)
send_event("start")
if "never-ready" in options:
    time.sleep(3600)
http.server.HTTPServer(("", 8080), Handler).serve_forever()
