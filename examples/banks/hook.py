"""The hook of a bank or a dealer. Usage: hook.py HOST PORT SECRET_FILE"""

import base64
import hmac
import sys
import time
from collections.abc import Callable
from decimal import ROUND_UP, Decimal
from pathlib import Path

from aiohttp import web

from client import Json

CUSTOMER_PREFIX = "+49151"
CLOSED_PHONE = "+4915100000002"
SANCTIONED_NAME = "Mallory Embargo"
USD_PER_EUR = Decimal("1.10")
MAX_QUOTE_EUR = 10_000
MAX_REQUEST_AGE_S = 300


def reject_request(reason: str) -> Json:
    return {"status": "rejected", "reason": reason}


def find_account_problem(account: Json) -> str | None:
    """Returns the ISO 20022 reason why `account` cannot be paid."""
    phone = account.get("phone", "")
    if not phone.startswith(CUSTOMER_PREFIX):
        return "AC01"
    return "AC04" if phone == CLOSED_PHONE else None


def answer_question(question: Json) -> Json:
    if question["type"] == "lookup":
        if reason := find_account_problem(question["account"]):
            return reject_request(reason)
        return {"status": "accepted", "name": "Brigitte O.", "assets": ["EUR", "USD"]}
    if question["type"] == "payment":
        payment = question["payment"]
        if payment["debtor"]["name"] == SANCTIONED_NAME:
            return reject_request("RR04")
        reason = find_account_problem(payment["creditor"]["account"])
        return reject_request(reason) if reason else {"status": "accepted"}
    amount = Decimal(question["amount"]["value"])
    if (question["amount"]["asset"], question["price_asset"]) != ("EUR", "USD"):
        return reject_request("AM03")
    if amount > MAX_QUOTE_EUR:
        return reject_request("AM13")
    price = (amount * USD_PER_EUR).quantize(Decimal("0.01"), ROUND_UP)
    return {"status": "accepted", "price": str(price)}


async def read_question(request: web.Request, secret: bytes) -> Json:
    """Returns the body of `request`, after verifying it as Standard Webhooks specifies."""
    timestamp = request.headers.get("webhook-timestamp", "0")
    content = f"{request.headers.get('webhook-id')}.{timestamp}.".encode() + await request.read()
    expected_signature = b"v1," + base64.b64encode(hmac.digest(secret, content, "sha256"))
    signature = request.headers.get("webhook-signature", "").encode()
    if not hmac.compare_digest(signature, expected_signature):
        raise web.HTTPUnauthorized
    if abs(time.time() - int(timestamp)) > MAX_REQUEST_AGE_S:
        raise web.HTTPUnauthorized
    question: Json = await request.json()
    return question


def run_hook(host: str, port: int, secret_path: Path, get_answer: Callable[[Json], Json]) -> None:
    secret = base64.b64decode(secret_path.read_text())

    async def handle_request(request: web.Request) -> web.Response:
        return web.json_response(get_answer(await read_question(request, secret)))

    application = web.Application()
    application.router.add_post("/", handle_request)
    web.run_app(
        application,
        host=host,
        port=port,
        print=None,
        access_log=None,
        backlog=4096,
        reuse_port=True,
    )


if __name__ == "__main__":
    run_hook(sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]), answer_question)
