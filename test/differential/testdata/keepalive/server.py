"""Logs each request that runs, and answers with the peer's port. /drop ends its connection unanswered."""

import os
import socket
from collections.abc import Callable
from typing import Any


def wsgi_app(environment: dict[str, Any], start_response: Callable[..., Any]) -> list[bytes]:
    os.write(1, f"ran {environment['PATH_INFO']}\n".encode())
    environment["wsgi.input"].read()
    if environment["PATH_INFO"] == "/drop":
        environment["gunicorn.socket"].shutdown(socket.SHUT_RDWR)
    body = environment["REMOTE_PORT"].encode()
    start_response("200 OK", [("Content-Length", str(len(body)))])
    return [body]


async def asgi_app(scope: dict[str, Any], receive: Any, send: Any) -> None:
    os.write(1, f"ran {scope['path']}\n".encode())
    while (await receive()).get("more_body"):
        pass
    if scope["path"] == "/drop":
        send.__self__.transport.close()
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": str(scope["client"][1]).encode()})


if __name__ == "__main__":
    import uvicorn

    timeout: Any = int(os.environ["KEEP_ALIVE_MS"]) / 1000  # The command line accepts only whole seconds.
    uvicorn.run(asgi_app, port=int(os.environ["PORT"]), lifespan="off", access_log=False, proxy_headers=False,
                timeout_keep_alive=timeout)
