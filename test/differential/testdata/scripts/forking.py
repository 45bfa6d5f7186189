"""Forks a worker for each connection, and reaps it at once. The path selects how the worker ends."""

import os
import signal
import socket
import sys
from collections.abc import Callable


def reap_children(*_):
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        pass


handlers: dict[str, signal.Handlers | Callable[..., None]] = {"ignore": signal.SIG_IGN, "handler": reap_children, "wait": signal.SIG_DFL}
signal.signal(signal.SIGCHLD, handlers[sys.argv[1]])
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
while True:
    connection, _ = listener.accept()
    if os.fork() == 0:
        request = connection.recv(65536)
        if request:
            connection.sendall(b"HTTP/1.0 200 OK\r\n\r\nbody")
        if b"/kill" in request:
            os.kill(os.getpid(), signal.SIGKILL)
        os._exit(1 if b"/fail" in request else 0)
    connection.close()
    if sys.argv[1] == "wait":
        os.wait()
