"""JSON over HTTP or HTTPS on loopback."""

import asyncio
import http.client
import json
import ssl
from typing import Any, NamedTuple

Json = Any


class Response(NamedTuple):
    # 0 if no complete response arrived.
    status: int
    body: Json


def _send_request(
    port: int, method: str, path: str, body: Json, tls: ssl.SSLContext | None, headers: dict[str, str]
) -> Response:
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, timeout=5, context=tls)
        if tls
        else http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    )
    try:
        if body is None:
            connection.request(method, path, headers=headers)
        else:
            connection.request(method, path, json.dumps(body), {"Content-Type": "application/json"} | headers)
        response = connection.getresponse()
        content = response.read()
        return Response(response.status, json.loads(content) if content[:1] in (b"{", b"[") else {})
    except (OSError, http.client.HTTPException, json.JSONDecodeError):
        return Response(0, {})
    finally:
        connection.close()


async def request_json(
    port: int,
    path: str,
    body: Json = None,
    tls: ssl.SSLContext | None = None,
    headers: dict[str, str] | None = None,
    method: str | None = None,
) -> Response:
    """The default method is POST if there is a body, and otherwise GET."""
    method = method or ("GET" if body is None else "POST")
    return await asyncio.to_thread(_send_request, port, method, path, body, tls, headers or {})
