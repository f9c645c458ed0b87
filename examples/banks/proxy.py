"""Stands in for a participant's proxy: it ends TLS, and spreads requests over the replicas.

For tests and benchmarks, it can also delay, lose, repeat and alter messages.
"""

import argparse
import asyncio
import random
import ssl

import aiohttp
from aiohttp import web


def alter_message(message: bytes) -> bytes:
    """Returns well-formed JSON with another meaning, and the same signature."""
    for old, new in [
        (b'"value":"', b'"value":"9'),
        (b'"accepted"', b'{"rejected":"MS03"}'),
        (b'{"rejected":"AC04"}', b'"accepted"'),
    ]:
        if old in message:
            return message.replace(old, new, 1)
    return message


class Proxy:
    def __init__(self, replica_urls: list[str], round_trip_s: float, fault_rate: float) -> None:
        self.replica_urls = replica_urls
        self.round_trip_s = round_trip_s
        self.fault_rate = fault_rate
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        # The latest signed reply with a rejection, and the latest without one.
        self.latest_replies = {True: b"", False: b""}

    def has_fault(self) -> bool:
        return random.random() < self.fault_rate

    async def forward_request(self, body: bytes) -> tuple[int, bytes]:
        try:
            async with self.session.post(random.choice(self.replica_urls), data=body) as response:
                return response.status, await response.read()
        except aiohttp.ClientError:
            return 502, b""

    async def handle_request(self, request: web.Request) -> web.Response:
        body = await request.read()
        await asyncio.sleep(self.round_trip_s)
        if self.has_fault():
            body = alter_message(body)
        copies = [self.forward_request(body) for _ in range(2 if self.has_fault() else 1)]
        status, reply = (await asyncio.gather(*copies))[-1]
        is_rejection = b'"rejected"' in reply
        if status == 200:
            self.latest_replies[is_rejection] = reply
        if self.has_fault():
            return web.Response(status=502)
        if self.has_fault():
            return web.Response(body=self.latest_replies[not is_rejection])
        return web.Response(status=status, body=alter_message(reply) if self.has_fault() else reply)


async def create_application(arguments: argparse.Namespace) -> web.Application:
    proxy = Proxy(arguments.replica_urls, arguments.round_trip_ms / 1000, arguments.fault_rate)
    application = web.Application()
    application.router.add_post("/", proxy.handle_request)
    return application


def run_proxy() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("replica_urls", nargs="+")
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--fault-rate", type=float, default=0, help="the rate of each of 5 faults")
    arguments = parser.parse_args()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("tls.crt", "tls.key")
    web.run_app(
        create_application(arguments),
        host=arguments.host,
        port=arguments.port,
        ssl_context=context,
        print=None,
        access_log=None,
        backlog=4096,
        reuse_port=True,
    )


if __name__ == "__main__":
    run_proxy()
