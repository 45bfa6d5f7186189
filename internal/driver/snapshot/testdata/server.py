"""The Python test server. See serverCommands for its interface."""
import gc
import os
import sys
from wsgiref.simple_server import make_server


def create_application(heap_mib):
    boot_value = os.urandom(8).hex()
    heap = [bytes([index % 251]) * 1024 for index in range(heap_mib * 1024)]
    growing = bytearray(b"x" * (1 << 18))

    def replace_blocks():
        for index in range(0, len(heap), 2):
            heap[index] = bytes([index % 251]) * 1024
        growing.extend(b"x" * len(growing))  # realloc calls mremap
        gc.collect()
        intact = all(block.count(index % 251) == 1024 for index, block in enumerate(heap))
        return "ok" if intact and growing.count(b"x") == len(growing) else "corrupt"

    def application(environment, start_response):
        body = (replace_blocks() if environment["PATH_INFO"] == "/churn" else boot_value).encode()
        start_response("200 OK", [("Content-Length", str(len(body)))])
        return [body]

    return application


if __name__ == "__main__":
    make_server("127.0.0.1", 8080, create_application(int(sys.argv[1]))).serve_forever()
