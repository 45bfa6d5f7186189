"""Renews a token every hour in the way that its argument names. Responds with the token's time in milliseconds."""
import http.server, os, socket, sys, threading, time

token_time = 0


def renew_forever():
    global token_time
    while True:
        time.sleep(3600)
        if sys.argv[1] == "network":
            host, port = os.environ["DATABASE_ADDRESS"].split(":")
            with socket.create_connection((host, int(port))) as connection:
                connection.sendall(b"wait 100ms\n")
                connection.recv(100)
        else:
            end_time = time.thread_time() + 0.15
            while time.thread_time() < end_time:
                pass
        token_time = time.time_ns() // 1_000_000


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = str(token_time).encode()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)


threading.Thread(target=renew_forever, daemon=True).start()
http.server.HTTPServer(("", 8080), Handler).serve_forever()
