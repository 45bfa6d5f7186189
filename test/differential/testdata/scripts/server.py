"""The differential test's app for WSGI and ASGI servers."""

import hashlib
import json
import time
from urllib.parse import parse_qsl

accepted_sizes: dict[str, int] = {}


def build_response(method, target, fields, request_body, query):
    received = {"method": method, "target": target, "fields": fields, "digest": hashlib.sha256(request_body).hexdigest()}
    body = b"0123456789" * int(query.get("repeat", 0))
    headers = [("X-Received", json.dumps(received)), ("Set-Cookie", "a=1"), ("Set-Cookie", "b=2")]
    if query.get("framing") == "sized":
        headers.append(("Content-Length", str(len(body))))
    return int(query.get("status", 200)), headers, b"" if method == "HEAD" else body


def wsgi_app(environment, start_response):
    query = dict(parse_qsl(environment["QUERY_STRING"]))
    if "accept" in query:
        start_response("202 Accepted", [("Content-Length", "8")])
        yield b"accepted"
        accepted_sizes[query["accept"]] = len(environment["wsgi.input"].read())
    elif "accepted" in query:
        start_response("200 OK", [])
        yield str(accepted_sizes.get(query["accepted"], "")).encode()
    else:
        fields = {
            name.removeprefix("HTTP_").replace("_", "-").lower(): value
            for name, value in environment.items()
            if name.startswith(("HTTP_", "CONTENT_"))
        }
        status, headers, body = build_response(environment["REQUEST_METHOD"], environment["RAW_URI"], fields, environment["wsgi.input"].read(), query)
        start_response(f"{status} Reason", headers)
        if body:
            yield body


async def asgi_app(scope, receive, send):
    query = dict(parse_qsl(scope["query_string"].decode()))
    if "block" in query:
        print("blocking", flush=True)
        time.sleep(int(query["block"]))
    request_body, message = b"", {"more_body": True}
    while message.get("more_body"):
        message = received = await receive()
        request_body += received.get("body", b"")
    fields = {name.decode(): ", ".join(v.decode() for n, v in scope["headers"] if n == name) for name, _ in scope["headers"]}
    target = (scope["raw_path"] + b"?" + scope["query_string"]).decode()
    status, headers, body = build_response(scope["method"], target, fields, request_body, query)
    await send({"type": "http.response.start", "status": status, "headers": [(n.encode(), v.encode()) for n, v in headers]})
    await send({"type": "http.response.body", "body": body})
