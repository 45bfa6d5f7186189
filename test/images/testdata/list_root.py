"""Prints a line for each file below the directory in its argument, or serves those of the root without one."""

import hashlib
import http.server
import os
import stat
import sys
from collections.abc import Iterator

# The platform supplies these, and the test puts this program in /app.
REPLACED_PATHS = {"proc", "sys", "dev", "tmp", "app", ".cirrus", "etc/hosts", "etc/hostname", "etc/resolv.conf"}


def describe_files(root: str, directory: str) -> Iterator[str]:
    for name in sorted(os.listdir(os.path.join(root, directory))):
        relative_path = os.path.join(directory, name)
        if relative_path in REPLACED_PATHS:
            continue
        path = os.path.join(root, relative_path)
        status = os.lstat(path)
        line = f"{relative_path} {stat.filemode(status.st_mode)} {status.st_uid}:{status.st_gid}"
        if stat.S_ISREG(status.st_mode):
            with open(path, "rb") as file:
                line += f" {status.st_nlink} {status.st_mtime_ns} {hashlib.sha256(file.read()).hexdigest()}"
        elif stat.S_ISLNK(status.st_mode):
            line += f" {os.readlink(path)}"
        yield line + "\n"
        if stat.S_ISDIR(status.st_mode):
            yield from describe_files(root, relative_path)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = "".join(describe_files("/", "")).encode() if self.path == "/files" else b""
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if len(sys.argv) > 1:
    sys.stdout.writelines(describe_files(sys.argv[1], ""))
else:
    http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
