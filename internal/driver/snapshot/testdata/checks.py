"""Shared by the test apps that run a function after a restore."""
import ctypes
import os
import socket
import traceback

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long


def call_kernel(number, *arguments):
    """Returns the result of a system call, or -errno."""
    result = libc.syscall(number, *[ctypes.c_long(a) if isinstance(a, int) else a for a in arguments])
    return -ctypes.get_errno() if result == -1 else result


def serve_checks(check):
    """Answers "/check" with the result of check, and any other path with "ok"."""
    listener = socket.create_server(("127.0.0.1", 8080))
    while True:
        connection, _ = listener.accept()
        try:
            body = (b"/check" in connection.recv(4096) and check()) or "ok"
        except Exception:
            body = traceback.format_exc()
        connection.sendall(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body.encode())}\r\n\r\n{body}".encode())
        connection.close()


def start_child(function):
    """Forks a process that exits with the result of function."""
    pid = os.fork()
    if pid == 0:
        try:
            os._exit(function() or 0)
        finally:
            traceback.print_exc()
            os._exit(99)
    return pid


def wait_for_exit(pid):
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
