"""Checks the ISO 20022 requests on a local network. Usage: check_iso20022.py TILBURY

Another library writes every message that is sent, and every response is validated.
"""

import asyncio
import sys
import uuid
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

import aiohttp
from lxml import etree
from pyiso20022.pacs import pacs_008_001_08 as pacs008

from client import BankClient, create_session
from demo import PHONE, build_payment
from iso20022_messages import (
    DEBTOR_NAME,
    build_agent,
    build_transaction,
    wrap_message,
    write_credit_transfers,
    write_return,
)
from iso20022_schemas import validate_message
from network import DEPOSIT, Network, Options, Participant, start_network

CLOSED_PHONE = "+49-15100000002"
BULK_COUNT = 1000


def list_texts(element: Any, path: str) -> list[str]:
    """Returns the texts at `path` anywhere below `element`, in any namespace."""
    steps = "/".join("{*}" + name for name in path.split("/"))
    return [match.text for match in element.iterfind(f".//{steps}")]


def list_statuses(report: Any) -> list[str]:
    """Returns each transaction's status with its reason. One without a status has only that."""
    paths = ["TxSts", "Rsn/Cd", "Rsn/Prtry"]
    return [
        " ".join(text for path in paths for text in list_texts(transaction, path))
        for transaction in report.iterfind(".//{*}TxInfAndSts")
    ]


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{actual!r}, expected {expected!r}")


class Checks:
    def __init__(self, network: Network, session: aiohttp.ClientSession) -> None:
        self.network = network
        self.session = session
        self.alpha = BankClient(session, network.alpha.list_urls(), network.alpha.account)
        self.beta = BankClient(session, network.beta.list_urls(), network.beta.account)

    async def post_message(self, url: str, content: bytes) -> tuple[int, Any]:
        """Returns the HTTP status and the valid pacs.002."""
        async with self.session.post(f"{url}/v1/bank/iso20022", data=content) as response:
            body = await response.read()
            if response.content_type != "application/xml":
                raise AssertionError(f"status {response.status}: {body!r}")
            return response.status, validate_message(body, "pacs.002.001.10")

    async def check_statuses(
        self, url: str, content: bytes, expected_status: int, expected: list[str]
    ) -> Any:
        status, report = await self.post_message(url, content)
        check_equal((status, list_statuses(report)), (expected_status, expected))
        return report

    async def fetch_message(self, url: str, message_name: str, **query: str) -> Any:
        async with self.session.get(url, params=query) as response:
            body = await response.read()
            if response.status != 200:
                raise AssertionError(f"status {response.status}: {body!r}")
            return validate_message(body, message_name)

    async def fetch_received(self, bank: BankClient, kind: str, uetr: str, name: str) -> Any:
        """Returns the message of an entry of the feed, which all replicas must write alike."""
        path = f"/v1/bank/receipts/{(await bank.wait_for_entry(kind, uetr))['id']}/iso20022"
        first, second = [await self.fetch_message(url + path, name) for url in bank.urls]
        check_equal(etree.tostring(first), etree.tostring(second))
        return first

    def fetch_balance(self, participant: Participant, asset: str) -> Decimal:
        """Returns the balance that the command proves, without the service."""
        account = self.network.run_tilbury("balance", *self.network.chain, participant.account)
        return next(Decimal(it["value"]) for it in account["balances"] if it["asset"] == asset)

    async def check_payments(self) -> list[str]:
        """Returns the UETRs of a direct payment of 12.50 EUR and of an exchange for 90 EUR."""
        first_url, second_url = self.alpha.urls
        transactions = [
            build_transaction("12.5"),
            build_transaction("90.00", max_usd="100"),
            build_transaction("1", phone=CLOSED_PHONE),
            build_transaction("90.00", max_usd="98.99"),
            build_transaction(DEPOSIT + "0"),
        ]
        transactions[0].cdtr_agt = build_agent(pacs008, "BETADEFF500")
        uetrs = [transaction.pmt_id.uetr for transaction in transactions]
        expected = ["ACSC", "ACSC", "RJCT AC04", "RJCT AM02", "RJCT AM04"]
        content = wrap_message(write_credit_transfers(transactions))
        report = await self.check_statuses(first_url, content, 200, expected)
        check_equal(list_texts(report, "OrgnlUETR"), uetrs)
        check_equal(list_texts(report, "EqvtAmt/Amt"), ["99.00"])

        # The other replica gets the payments in a new message, with another MsgId and CreDtTm.
        content = write_credit_transfers(transactions)
        repeated = await self.check_statuses(second_url, content, 200, expected)
        check_equal(list_texts(repeated, "AddtlInf"), list_texts(report, "AddtlInf"))

        # None of these proves anything about its UETR, so none may be RJCT.
        transactions[0].intr_bk_sttlm_amt.value += 1
        transactions[1].ultmt_dbtr.nm = "Another Holding"
        transactions[2] = build_transaction("1")
        transactions[2].cdtr_agt = build_agent(pacs008, "NONEDEFF")
        content = write_credit_transfers(transactions[:2])
        await self.check_statuses(second_url, content, 409, ["conflict", "conflict"])
        content = write_credit_transfers(transactions[2:4])
        await self.check_statuses(first_url, content, 422, ["unknown_participant", "RJCT AM02"])
        check_equal(self.fetch_balance(self.network.beta, "EUR") - Decimal(DEPOSIT), 102.5)

        credit = await self.fetch_received(self.beta, "credit", uetrs[0], "pacs.008.001.08")
        check_equal(list_texts(credit, "Dbtr/Nm"), [DEBTOR_NAME])
        check_equal(list_texts(credit, "Detail/Value"), ["BETADEFF500", "SHAR", "Quimby Holdings"])
        return uetrs[:2]

    async def check_returns(self, uetr: str) -> None:
        first_url, second_url = self.beta.urls
        await self.beta.wait_for_entry("credit", uetr)
        partial = write_return(uetr, "89.99", "MD06")
        await self.check_statuses(first_url, partial, 400, ["invalid_request"])
        unknown = write_return(str(uuid.uuid4()), "90", "MD06")
        await self.check_statuses(first_url, unknown, 404, ["not_found"])
        for url in [first_url, second_url]:
            await self.check_statuses(url, write_return(uetr, "90", "MD06"), 200, ["ACSC"])
        check_equal(self.fetch_balance(self.network.beta, "EUR") - Decimal(DEPOSIT) < 12.5, True)
        message = await self.fetch_received(self.alpha, "return", uetr, "pacs.004.001.09")
        paths = ["OrgnlUETR", "RtrdIntrBkSttlmAmt", "RtrRsnInf/Rsn/Cd"]
        check_equal([list_texts(message, path) for path in paths], [[uetr], ["90.00"], ["MD06"]])

        # The schema that is put together here must be able to fail.
        transaction = message.find(".//{*}TxInf")
        transaction.append(transaction.find("{*}OrgnlUETR"))
        try:
            validate_message(etree.tostring(message), "pacs.004.001.09")
        except etree.DocumentInvalid:
            return
        raise AssertionError("the schema of pacs.004 has accepted a misplaced element")

    async def check_unusual_credits(self) -> None:
        """Adds a payment in JSON whose UETR is no UUIDv4, and a transfer with a forged one."""
        uetr = str(uuid.uuid1())
        payment = build_payment(PHONE)
        birth = {"date": "1990-12-31", "town": "Bonn", "country": "DE"}
        payment["debtor"] |= {"account": {"email": "ada@example.com"}, "birth": birth}
        payment["creditor"] |= {"identifier": "7", "address": {"lines": ["a", "b"]}}
        await self.alpha.send_payment(uetr, payment | {"purpose": "RENT"})
        await self.fetch_received(self.beta, "credit", uetr, "pacs.008.001.08")
        transfer = ["--key", "dealer.key", "--to", self.beta.account, "--asset", "EUR"]
        transfer += ["--amount", "1", "--reference", f"PAY/{uuid.uuid4().hex}/{'A' * 27}"]
        self.network.run_tilbury("transfer", *self.network.chain, *transfer, "--new-order")

    async def check_pending_and_bulk(self) -> None:
        transactions = [build_transaction("0.01") for _ in range(BULK_COUNT)]
        content = write_credit_transfers(transactions)
        self.network.beta.hook.kill_process()
        status, report = await self.post_message(self.alpha.urls[0], content)
        check_equal((status >= 500, set(list_texts(report, "TxSts"))), (True, {"PDNG"}))
        self.network.beta.hook.start_process()
        self.network.beta.hook.wait_until_listening()
        async with asyncio.timeout(300):
            while status != 200:
                responses = [self.post_message(url, content) for url in self.alpha.urls]
                (status, report), _ = await asyncio.gather(*responses)
        check_equal(list_statuses(report), ["ACSC"] * BULK_COUNT)

    async def fetch_statement(self, participant: Participant, **query: str) -> tuple[Any, ...]:
        """Returns the statement and its balances, between which its entries must lead."""
        url = f"{participant.list_urls()[0]}/v1/bank/statement"
        statement = await self.fetch_message(url, "camt.053.001.08", **query)
        opening_balance, closing_balance = map(Decimal, list_texts(statement, "Bal/Amt"))
        amounts = map(Decimal, list_texts(statement, "Ntry/Amt"))
        signs = [{"CRDT": 1, "DBIT": -1}[it] for it in list_texts(statement, "Ntry/CdtDbtInd")]
        change = sum(sign * amount for sign, amount in zip(signs, amounts, strict=True))
        check_equal(opening_balance + change, closing_balance)
        references = list_texts(statement, "Ntry/AcctSvcrRef")
        check_equal(len(set(references)), len(references))
        return statement, opening_balance, closing_balance

    async def check_whole_statement(self, participant: Participant, asset: str, since: str) -> None:
        # A transaction that the other replica has repeated pays its fee after both have answered.
        # So only two equal proofs show the balance of the statement between them.
        async with asyncio.timeout(120):
            while True:
                earlier_balance = self.fetch_balance(participant, asset)
                _, *balances = await self.fetch_statement(participant, asset=asset, since=since)
                if self.fetch_balance(participant, asset) == earlier_balance:
                    break
        check_equal(balances, [0, earlier_balance])

    async def check_statements(self, split_time: str, split_balance: Decimal) -> None:
        """`split_balance` is Beta's proven EUR balance at `split_time`."""
        start_time = "2000-01-01T01:00+01:00"
        for participant in self.network.participants:
            for asset in ["EUR", "USD"]:
                await self.check_whole_statement(participant, asset, start_time)
        beta = self.network.beta
        first, *balances = await self.fetch_statement(
            beta, asset="eur", since=start_time, until=split_time
        )
        check_equal(balances, [0, split_balance])
        # The deposit, the two credits, the return, and the fees.
        check_equal(sorted(list_texts(first, "SubFmlyCd")), ["CHRG", *["OTHR"] * 3, "RRTN"])
        second, *balances = await self.fetch_statement(beta, asset="EUR", since=split_time)
        check_equal(balances, [split_balance, split_balance + 91 + Decimal("0.01") * BULK_COUNT])
        check_equal(len(set(list_texts(second, "UETR"))), BULK_COUNT)

    async def check_limited_key(self) -> None:
        """Restarts Alpha's replicas with a limited key, whose refusals must be final.

        `self.session` must have no connection to them yet.
        """
        network, urls = self.network, self.alpha.urls
        add_key = ["account", "add-key", network.generate_key("limited.key"), *network.chain]
        add_key += ["--key", "alpha.key", "--fee-asset", "USD", "--until", "2100-01-01T00:00Z"]
        network.run_tilbury(*add_key, "--limit", "EUR:500:1000")
        for replica in network.alpha.replicas:
            replica.command[replica.command.index("alpha.key")] = "limited.key"
            replica.command += ["--account", self.alpha.account]
        network.alpha.restart_replicas()
        initial_balance = self.fetch_balance(network.beta, "EUR")

        async def post_payment(index: int, content: bytes) -> str:
            [status] = list_statuses((await self.post_message(urls[index % 2], content))[1])
            return status

        amounts = ["501", *["400"] * 5]
        contents = [write_credit_transfers([build_transaction(it)]) for it in amounts]
        statuses = await asyncio.gather(*map(post_payment, range(6), contents))
        check_equal(statuses[0], "RJCT AM02")
        check_equal(sorted(statuses[1:]), ["ACSC"] * 2 + ["RJCT AM14"] * 3)
        network.run_tilbury(*add_key, "--limit", "EUR:9000:9000")
        check_equal(await asyncio.gather(*map(post_payment, range(1, 7), contents)), statuses)
        check_equal(self.fetch_balance(network.beta, "EUR") - initial_balance, 800)

    async def run_checks(self) -> None:
        _, exchange_uetr = await self.check_payments()
        await self.check_returns(exchange_uetr)
        split_balance = self.fetch_balance(self.network.beta, "EUR")
        split_time = datetime.now(UTC).isoformat()
        # A block's time is the start of its slot, so the next payment must wait for a later one.
        await self.fetch_statement(self.network.beta, asset="EUR", since=split_time)
        await self.check_unusual_credits()
        await self.check_pending_and_bulk()
        await self.check_statements(split_time, split_balance)


async def check_network(network: Network) -> None:
    async with create_session(network.token) as session:
        await Checks(network, session).run_checks()
    async with create_session(network.token) as session:
        await Checks(network, session).check_limited_key()


if __name__ == "__main__":
    with start_network(sys.argv[1], Options(replica_count=2, slot_ms=250)) as network:
        asyncio.run(check_network(network))
    print("Every ISO 20022 message is valid, and has the expected content.")
