"""Signed calls of the REST API (docs/web-api.md)."""

import hmac
import ssl
import time
import urllib.parse
from enum import IntEnum

from audit.client.https import Response, request_json

_WEB_KEY_TAG_BYTES = 16


class WebError(IntEnum):
    RATE_LIMITED = -1003
    OUTCOME_UNKNOWN = -1007
    UNAVAILABLE = -1008
    INVALID_TIMESTAMP = -1021


def is_refused(response: Response) -> bool:
    refusals = WebError.RATE_LIMITED, WebError.UNAVAILABLE, WebError.INVALID_TIMESTAMP
    return response.status >= 400 and response.body.get("code") in refusals


def is_unknown(response: Response) -> bool:
    return response.status == 0 or (response.status in (408, 503) and response.body["code"] == WebError.OUTCOME_UNKNOWN)


class WebApi:
    def __init__(self, key_id: int, secret: str, tls: ssl.SSLContext) -> None:
        self._secret = secret.encode()
        self._tls = tls
        tag = hmac.digest(self._secret, b"lucerna-web-key-v1", "sha256")[:_WEB_KEY_TAG_BYTES]
        self._headers = {"X-MBX-APIKEY": f"{key_id}-{tag.hex()}"}

    async def send_call(self, port: int, method: str, name: str, parameters: dict[str, object]) -> Response:
        query = urllib.parse.urlencode(parameters | {"timestamp": time.time_ns() // 10**6})
        signature = hmac.digest(self._secret, query.encode(), "sha256").hex()
        path = f"/fapi/v1/{name}?{query}&signature={signature}"
        return await request_json(port, path, tls=self._tls, headers=self._headers, method=method)
