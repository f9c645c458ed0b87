"""A bank's back end talks to its own `tilbury serve` with these requests, and needs no SDK."""

import asyncio
import json
import random
from collections.abc import AsyncIterator
from typing import Any

import aiohttp

Json = dict[str, Any]

RETRY_DELAY_S = 0.5
OUTCOME_TIMEOUT_S = 300


class RefusalError(Exception):
    """A response that a retry does not change. It does not prove that a payment is unpaid."""

    def __init__(self, body: Json) -> None:
        super().__init__(f"{body['code']}: {body['error']}")
        self.code: str = body["code"]


def create_session(token: str) -> aiohttp.ClientSession:
    """Each pending payment needs a connection, and a feed has no end."""
    return aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {token}"},
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(sock_read=60),
    )


class BankClient:
    """The replicas at `urls` of the service of one `account`."""

    def __init__(self, session: aiohttp.ClientSession, urls: list[str], account: str) -> None:
        self.session = session
        self.urls = urls
        self.account = account
        self.retry_count = 0

    async def send_once(self, method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
        """Returns the status and the body of one replica's response."""
        url = random.choice(self.urls) + path
        async with self.session.request(method, url, json=body) as response:
            return response.status, await response.json()

    async def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        """Repeats the request unchanged, at any replica, until it gets status 200 or a refusal."""
        last_failure = ""
        try:
            async with asyncio.timeout(OUTCOME_TIMEOUT_S):
                while True:
                    try:
                        status, answer = await self.send_once(method, path, body)
                        if status == 200:
                            return answer
                        if status != 429 and status < 500:
                            raise RefusalError(answer)
                        last_failure = answer["error"]
                    except aiohttp.ClientError as error:
                        last_failure = repr(error)
                    self.retry_count += 1
                    await asyncio.sleep(RETRY_DELAY_S)
        except TimeoutError:
            raise TimeoutError(f"{method} {path} has no outcome: {last_failure}") from None

    async def look_up_beneficiary(self, creditor_agent: str, account: Json) -> Json:
        body = {"creditor_agent": creditor_agent, "account": account}
        return await self.send_request("POST", "/v1/bank/lookups", body)

    async def send_payment(self, uetr: str, payment: Json) -> Json:
        return await self.send_request("PUT", f"/v1/bank/payments/{uetr}", payment)

    async def return_transfer(self, receipt_id: str, reason: str) -> Json:
        path = f"/v1/bank/receipts/{receipt_id}/return"
        return await self.send_request("PUT", path, {"reason": reason})

    async def read_receipts(self, until_current: bool = False) -> AsyncIterator[Json]:
        """Yields each receipt of the account once, across failures of the replicas.

        A real back end stores each position in the transaction that applies its receipt.
        """
        positions: dict[int | None, Json] = {}
        while True:
            body = {
                "accounts": [self.account],
                "positions": list(positions.values()),
                "until_current": until_current,
            }
            last_event = None
            try:
                url = random.choice(self.urls) + "/v1/feed"
                async with self.session.post(url, json=body, raise_for_status=True) as response:
                    async for line in response.content:
                        event = json.loads(line)
                        last_event = event["event"]
                        if last_event == "gap":
                            raise LookupError(f"no gateway has these receipts: {event}")
                        if last_event == "receipt":
                            positions[event["position"]["lane"]] = event["position"]
                            yield event
                if until_current and last_event == "current":
                    return
            except aiohttp.ClientError:
                self.retry_count += 1
            await asyncio.sleep(RETRY_DELAY_S)

    async def wait_for_entry(self, kind: str, uetr: str) -> Json:
        """Returns the received transfer whose entry has `kind` and `uetr`."""
        async with asyncio.timeout(OUTCOME_TIMEOUT_S):
            async for event in self.read_receipts():
                entry = event.get("entry", {})
                if (entry.get("kind"), entry.get("uetr")) == (kind, uetr):
                    return event
        raise AssertionError("a feed without until_current has no end")
