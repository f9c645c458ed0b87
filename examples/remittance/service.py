"""An HTTP client of `tilbury serve`."""

import json
import logging
import time
from collections.abc import Iterator
from http.client import HTTPException, HTTPResponse
from typing import Any, cast
from urllib.error import HTTPError
from urllib.request import Request, urlopen

Json = dict[str, Any]

ATTEMPT_COUNT = 20
RETRY_DELAY_S = 1
SOCKET_TIMEOUT_S = 60  # Above the service's default --timeout-s.


class RefusalError(Exception):
    """A response that a retry does not change. It does not prove that an order is unpaid."""

    def __init__(self, body: Json) -> None:
        super().__init__(f"{body['code']}: {body['error']}")
        self.code: str = body["code"]


class Service:
    """The service that signs for `account`."""

    def __init__(self, url: str, token: str) -> None:
        self._url = url
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.account: str = self.send_request("GET", "/v1/status")["account"]

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        """Repeats the request unchanged until it gets status 200 or a refusal."""
        for _ in range(ATTEMPT_COUNT):
            try:
                with self._open_response(method, path, body) as response:
                    return cast(Json, json.load(response))
            except (OSError, HTTPException) as error:
                logging.warning("%s %s: %s", method, path, error)
                time.sleep(RETRY_DELAY_S)
        raise TimeoutError(f"{method} {path} has no outcome after {ATTEMPT_COUNT} attempts")

    def read_feed(self, body: Json) -> Iterator[Json]:
        with self._open_response("POST", "/v1/feed", body) as response:
            yield from map(json.loads, response)

    def _open_response(self, method: str, path: str, body: Json | None) -> HTTPResponse:
        data = None if body is None else json.dumps(body).encode()
        request = Request(self._url + path, data, self._headers, method=method)
        try:
            return cast(HTTPResponse, urlopen(request, timeout=SOCKET_TIMEOUT_S))
        except HTTPError as error:
            if error.code == 429 or error.code >= 500:
                raise
            raise RefusalError(json.load(error)) from error
