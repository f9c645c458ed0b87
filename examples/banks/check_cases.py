"""Single cases of payments between banks, on real programs. Usage: check_cases.py TILBURY [TEST]"""

import asyncio
import base64
import functools
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import unittest
import uuid
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from unittest import mock

from client import BankClient, Json, create_session
from demo import PHONE, build_payment
from hook import CLOSED_PHONE, SANCTIONED_NAME
from network import PARTICIPANT_PORT, SERVICE_PORT, Network, Options, Participant, start_network

ORDER_LIFETIME_S = 600
OTHER_KEY = "net/keys/account-1.key"

network: Network


def build_direct_payment(value: str = "90.00") -> Json:
    payment = build_payment(PHONE)
    del payment["exchange"]
    payment["amount"]["value"] = value
    return payment


def query_payment(uetr: str, column: str) -> str:
    query = f"SELECT {column} FROM tilbury_sent_payments WHERE uetr = '{uetr}'"
    return network.postgres.run_sql("alpha", query)


def compute_reference(uetr: str) -> str:
    """Follows the manual."""
    digest = hashlib.sha256(f"tilbury bank request 1\n{query_payment(uetr, 'proposal')}".encode())
    prefix = base64.urlsafe_b64encode(digest.digest()[:20]).decode().rstrip("=")
    return f"PAY/{uuid.UUID(uetr).hex}/{prefix}"


def shorten_lifetime(uetr: str, remaining_s: int) -> float:
    """Backdates the order ID of an unanswered proposal, and returns the time of its expiry."""
    old_id = query_payment(uetr, "order_id")
    expiry_s = int(time.time()) + remaining_s
    new_id = uuid.UUID(f"{(expiry_s - ORDER_LIFETIME_S) * 1000:012x}{uuid.UUID(old_id).hex[12:]}")
    changes = f"order_id = '{new_id}', proposal = replace(proposal, '{old_id}', '{new_id}')"
    network.postgres.run_sql(
        "alpha", f"UPDATE tilbury_sent_payments SET {changes} WHERE uetr = '{uetr}'"
    )
    return expiry_s + 1


def lose_outcome(uetr: str) -> None:
    condition = f"order_id = '{query_payment(uetr, 'order_id')}'"
    network.postgres.run_sql("alpha", f"DELETE FROM tilbury_payment_outcomes WHERE {condition}")


def lose_sent_payment(uetr: str) -> None:
    """Has the effect of a restore from before the payment."""
    lose_outcome(uetr)
    network.postgres.run_sql("alpha", f"DELETE FROM tilbury_sent_payments WHERE uetr = '{uetr}'")


def lose_acceptance(uetr: str) -> None:
    statement = f"""DELETE FROM tilbury_received_proposals WHERE uetr = '{uetr}';
        DELETE FROM tilbury_receipt_matches WHERE match LIKE '%{uetr}'"""
    network.postgres.run_sql("beta", statement)


def send_transfer(key: str, to: str, amount: str, reference: str) -> str:
    """Pays without a service, and returns the receipt's ID."""
    value, asset = amount.split()
    fields = ["--to", to, "--amount", value, "--asset", asset, "--reference", reference]
    return str(
        network.run_tilbury("transfer", *network.chain, "--key", key, *fields, "--new-order")["id"]
    )


@contextmanager
def stop_hook(participant: Participant) -> Iterator[None]:
    participant.hook.kill_process()
    try:
        yield
    finally:
        participant.hook.start_process()
        participant.hook.wait_until_listening()


async def wait_until(condition: Callable[[], Awaitable[bool]]) -> None:
    async with asyncio.timeout(120):
        while not await condition():
            await asyncio.sleep(0.1)


async def fetch_kinds(client: BankClient, receipt_ids: list[str]) -> list[str]:
    events = [event async for event in client.read_receipts(until_current=True)]
    kinds = {event["id"]: event["entry"]["kind"] for event in events if "entry" in event}
    return [kinds[receipt_id] for receipt_id in receipt_ids]


async def list_transfers(client: BankClient, uetr: str) -> list[Json]:
    """Returns the received transfers whose reference has `uetr`."""
    return [
        event
        async for event in client.read_receipts(until_current=True)
        if "entry" in event and uuid.UUID(uetr).hex in str(event["transfer"]["reference"])
    ]


class BankTestCase(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.session = await self.enterAsyncContext(create_session(network.token))
        self.alpha, self.beta, self.dealer = [
            BankClient(self.session, participant.list_urls(), participant.account)
            for participant in network.participants
        ]
        self.uetr = str(uuid.uuid4())
        self.path = f"/v1/bank/payments/{self.uetr}"

    def assert_fields(self, result: Json, /, **expected_fields: object) -> None:
        self.assertEqual(
            {name: result.get(name) for name in expected_fields}, expected_fields, result
        )

    async def assert_error(
        self, client: BankClient, request: str, body: Json | None, expected_code: str
    ) -> None:
        method, path = request.split()
        self.assert_fields((await client.send_once(method, path, body))[1], code=expected_code)

    async def start_unanswered_payment(self, payment: Json) -> None:
        with stop_hook(network.beta):
            await self.assert_error(self.alpha, f"PUT {self.path}", payment, "peer_unavailable")


class OutcomeTests(BankTestCase):
    async def test_another_spelling_is_the_same_payment(self) -> None:
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        payment = build_direct_payment("90")
        payment["creditor_agent"] = "betadeffxxx"
        payment["creditor"]["account"]["phone"] = "+49-151-00000001"
        self.assertEqual(await self.alpha.send_payment(self.uetr.upper(), payment), outcome)
        await self.assert_error(
            self.alpha, f"PUT {self.path}", build_direct_payment("9"), "conflict"
        )

    async def test_invalid_payment_does_not_use_its_uetr(self) -> None:
        changes: list[tuple[Json, str]] = [
            ({"creditor_agent": "GAMMFRPP"}, "unknown_participant"),
            ({"creditor_agent": network.dealer.bic}, "unknown_participant"),
            ({"creditor_agent": network.alpha.bic}, "invalid_request"),
            ({"amount": {"asset": "EUR", "value": "0"}}, "invalid_request"),
            ({"amount": {"asset": "EUR", "value": "0.001"}}, "invalid_request"),
            ({"remittance": "x" * 141}, "invalid_request"),
        ]
        for change, code in changes:
            await self.assert_error(
                self.alpha, f"PUT {self.path}", build_direct_payment() | change, code
            )
        await self.assert_error(self.alpha, f"GET {self.path}", None, "not_found")

    async def test_each_unpaid_outcome_has_its_cause_and_no_transfer(self) -> None:
        sanctioned, above_price, above_quote = [build_payment(PHONE) for _ in range(3)]
        sanctioned["debtor"]["name"] = SANCTIONED_NAME
        above_price["exchange"]["max_price"]["value"] = "98.99"
        above_quote["amount"]["value"] = "10000.01"
        for payment, expected_fields in [
            (sanctioned, {"status": "rejected", "reason": "RR04"}),
            (above_price, {"status": "cancelled", "reason": "AM02"}),
            (above_quote, {"status": "cancelled", "reason": "AM13"}),
            (
                build_direct_payment("999999999"),
                {"status": "failed", "result": "insufficient_funds"},
            ),
        ]:
            uetr = str(uuid.uuid4())
            outcome = await self.alpha.send_payment(uetr, payment)
            self.assert_fields(outcome, **expected_fields)
            lose_outcome(uetr)
            self.assertEqual(
                await self.alpha.send_request("GET", f"/v1/bank/payments/{uetr}"), outcome
            )
            self.assertEqual(await list_transfers(self.beta, uetr), [])

    async def test_unanswered_payment_has_no_outcome_until_it_is_cancelled(self) -> None:
        with stop_hook(network.beta):
            payment = build_direct_payment()
            await self.assert_error(self.alpha, f"PUT {self.path}", payment, "peer_unavailable")
            await self.assert_error(self.alpha, f"GET {self.path}", None, "unknown")
            outcome = await self.alpha.send_request("PUT", f"{self.path}/cancellation")
        self.assert_fields(outcome, status="cancelled")
        lose_outcome(self.uetr)
        self.assertEqual(await self.alpha.send_payment(self.uetr, payment), outcome)

    async def test_paused_dealer_prevents_neither_a_rejection_nor_a_cancellation(self) -> None:
        for replica in network.dealer.replicas:
            replica.process.send_signal(signal.SIGSTOP)
        self.addCleanup(network.dealer.restart_replicas)
        outcome = await self.alpha.send_payment(str(uuid.uuid4()), build_payment(CLOSED_PHONE))
        self.assert_fields(outcome, status="rejected", reason="AC04")
        await self.start_unanswered_payment(build_payment(PHONE))
        outcome = await self.alpha.send_request("PUT", f"{self.path}/cancellation")
        self.assert_fields(outcome, status="cancelled")

    async def test_acceptance_that_arrives_after_a_rejection_pays_nothing(self) -> None:
        async def wait_for_row(query: str) -> None:
            await wait_until(lambda: asyncio.to_thread(lambda: bool(run_sql(query))))

        run_sql = functools.partial(network.postgres.run_sql, "beta")
        # The receiver's commit waits until the first replica is paused.
        run_sql("""CREATE TABLE barrier AS SELECT 1;
            CREATE FUNCTION wait_at_barrier() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                WHILE EXISTS (SELECT FROM barrier) LOOP PERFORM pg_sleep(0.05); END LOOP;
                RETURN NEW;
            END $$;
            CREATE TRIGGER wait_at_barrier BEFORE INSERT ON tilbury_received_proposals
                FOR EACH ROW EXECUTE FUNCTION wait_at_barrier()""")
        self.addCleanup(run_sql, "DROP FUNCTION wait_at_barrier CASCADE")
        first, second = [BankClient(self.session, [url], "") for url in self.alpha.urls]
        first_request = asyncio.create_task(first.send_payment(self.uetr, build_direct_payment()))
        await wait_for_row("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        process = network.alpha.replicas[0].process
        process.send_signal(signal.SIGSTOP)
        self.addCleanup(process.send_signal, signal.SIGCONT)
        run_sql("DELETE FROM barrier")
        await wait_for_row(
            "UPDATE tilbury_received_proposals SET rejection_reason = 'MS03' "
            f"WHERE uetr = '{self.uetr}' RETURNING 1"
        )
        outcome = await second.send_payment(self.uetr, build_direct_payment())
        self.assert_fields(outcome, status="rejected")
        process.send_signal(signal.SIGCONT)
        self.assertEqual(await first_request, outcome)
        self.assertEqual(await list_transfers(self.beta, self.uetr), [])

    async def test_unanswered_payment_expires(self) -> None:
        await self.start_unanswered_payment(build_direct_payment())
        shorten_lifetime(self.uetr, -2)
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        self.assert_fields(outcome, status="expired")

    async def test_repetition_after_the_expiry_of_its_order_id_pays_nothing(self) -> None:
        await self.start_unanswered_payment(build_payment(PHONE))
        expiry_s = shorten_lifetime(self.uetr, 20)
        first, second = [
            BankClient(self.session, [url], self.alpha.account) for url in self.alpha.urls
        ]
        outcome = await first.send_payment(self.uetr, build_payment(PHONE))
        self.assert_fields(outcome, status="paid")
        await asyncio.sleep(expiry_s + 1 - time.time())
        for lose_rows in [lose_outcome, lose_sent_payment]:
            lose_rows(self.uetr)
            self.assertEqual(await second.send_payment(self.uetr, build_payment(PHONE)), outcome)
        self.assertEqual(len(await list_transfers(self.beta, self.uetr)), 1)


class MatchingTests(BankTestCase):
    async def accept_without_paying(self) -> str:
        """Returns the reference of an accepted proposal whose payer is the dealer."""
        payment = build_payment(PHONE)
        payment["exchange"]["max_price"]["value"] = "1.00"
        self.assert_fields(await self.alpha.send_payment(self.uetr, payment), reason="AM02")
        return compute_reference(self.uetr)

    async def test_only_the_first_exact_transfer_is_a_credit(self) -> None:
        reference = await self.accept_without_paying()
        other_hash = reference[:-5] + ("A" if reference[-5] != "A" else "B") + reference[-4:]
        transfers = [
            ("alpha.key", "90 EUR", reference),
            ("dealer.key", "89.99 EUR", reference),
            ("dealer.key", "90.01 EUR", reference),
            ("dealer.key", "90 USD", reference),
            ("dealer.key", "90 EUR", other_hash),
            ("dealer.key", "90 EUR", reference),
            ("dealer.key", "90 EUR", reference),
        ]
        ids = [send_transfer(key, self.beta.account, *fields) for key, *fields in transfers]
        self.assertEqual(
            await fetch_kinds(self.beta, ids), ["unmatched"] * 5 + ["credit", "unmatched"]
        )
        for receipt_id, sender in [(ids[0], self.alpha), (ids[-1], self.dealer)]:
            outcome = await self.beta.return_transfer(receipt_id, "AM05")
            self.assert_fields(
                outcome, to=sender.account, amount={"asset": "EUR", "value": "90.00"}
            )
            receipt = await sender.send_request("GET", f"/v1/receipts/{outcome['id']}")
            self.assert_fields(receipt, returns={"id": receipt_id, "reason": "AM05"})

    async def test_transfer_after_the_end_of_its_acceptance_is_unmatched(self) -> None:
        payment = build_payment(PHONE)
        payment["exchange"]["max_price"]["value"] = "1.00"
        await self.start_unanswered_payment(payment)
        expiry_s = shorten_lifetime(self.uetr, 20)
        reference = await self.accept_without_paying()
        await asyncio.sleep(expiry_s + 1 - time.time())
        receipt_id = send_transfer("dealer.key", self.beta.account, "90 EUR", reference)
        self.assertEqual(await fetch_kinds(self.beta, [receipt_id]), ["unmatched"])

    async def test_later_acceptance_does_not_credit_an_unmatched_transfer(self) -> None:
        await self.start_unanswered_payment(build_direct_payment())
        early_id = send_transfer(
            "alpha.key", self.beta.account, "90 EUR", compute_reference(self.uetr)
        )
        self.assertEqual(await fetch_kinds(self.beta, [early_id]), ["unmatched"])
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        kinds = await fetch_kinds(self.beta, [early_id, outcome["receipt_id"]])
        self.assertEqual(kinds, ["unmatched", "credit"])

    async def test_transfer_of_a_rejected_proposal_is_unmatched(self) -> None:
        payment = build_direct_payment()
        payment["debtor"]["name"] = SANCTIONED_NAME
        self.assert_fields(await self.alpha.send_payment(self.uetr, payment), status="rejected")
        receipt_id = send_transfer(
            "alpha.key", self.beta.account, "90 EUR", compute_reference(self.uetr)
        )
        self.assertEqual(await fetch_kinds(self.beta, [receipt_id]), ["unmatched"])


class ReturnTests(BankTestCase):
    async def test_only_the_first_exact_return_is_an_entry(self) -> None:
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        salt = json.loads(query_payment(self.uetr, "proposal"))["salt"]
        pad = hashlib.sha256(b"tilbury return reason 1\n" + bytes.fromhex(salt)).digest()
        reason = bytes(byte ^ pad[index] for index, byte in enumerate(b"AC04"))
        reference = (
            f"RTN/{uuid.UUID(self.uetr).hex}/{base64.urlsafe_b64encode(reason).decode()[:6]}"
        )
        transfers = [("dealer.key", "90 EUR"), ("beta.key", "89.99 EUR"), ("beta.key", "90 USD")]
        ids = [
            send_transfer(key, self.alpha.account, amount, reference) for key, amount in transfers
        ]
        ids.append((await self.beta.return_transfer(outcome["receipt_id"], "AC04"))["id"])
        ids.append(send_transfer("beta.key", self.alpha.account, "90 EUR", reference))
        references = {
            event["transfer"]["reference"]["text"]
            for event in await list_transfers(self.alpha, self.uetr)
        }
        self.assertEqual(references, {reference})
        self.assertEqual(
            await fetch_kinds(self.alpha, ids), ["unmatched"] * 3 + ["return", "unmatched"]
        )

    async def test_failed_return_can_be_repeated_and_then_excludes_any_other(self) -> None:
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        receipt_path = f"/v1/receipts/{outcome['receipt_id']}"
        request = f"PUT /v1/bank/receipts/{outcome['receipt_id']}/return"
        withdrawal = f"{network.fetch_balances(self.beta.account)['EUR'] - 10} EUR"
        send_transfer("beta.key", self.dealer.account, withdrawal, "withdrawal")
        await self.assert_error(self.beta, request, {"reason": "AC04"}, "failed")
        send_transfer("dealer.key", self.beta.account, withdrawal, "deposit")
        result = await self.beta.return_transfer(outcome["receipt_id"], "AC04")
        self.assertEqual(await self.beta.return_transfer(outcome["receipt_id"], "AC04"), result)
        await self.assert_error(self.beta, request, {"reason": "AC01"}, "conflict")
        plain_request = ("PUT", f"{receipt_path}/return", {"reason": "AC04"})
        self.assertEqual(await self.beta.send_request(*plain_request), result)
        refund = {"amount": "0.01"}
        await self.assert_error(
            self.beta, f"PUT {receipt_path}/refunds/3", refund, "invalid_refund"
        )
        self.assertEqual(len(await list_transfers(self.alpha, self.uetr)), 1)

    async def test_refunded_payment_and_that_of_another_account_are_not_returned(self) -> None:
        receipt_id = (await self.alpha.send_payment(self.uetr, build_direct_payment()))[
            "receipt_id"
        ]
        request = f"PUT /v1/bank/receipts/{receipt_id}/return"
        await self.assert_error(self.alpha, request, {"reason": "AC04"}, "invalid_refund")
        await self.beta.send_request("PUT", f"/v1/receipts/{receipt_id}/refunds/1", {"amount": "1"})
        await self.assert_error(self.beta, request, {"reason": "AC04"}, "conflict")

    async def test_exchange_that_a_sink_rejects_is_returned_to_its_customer(self) -> None:
        bridge = network.generate_key("bridge.key")
        send_transfer("dealer.key", bridge, "1 EUR", "fees")
        network.postgres.run_sql("postgres", "CREATE DATABASE partner")
        command = [network.tilbury, "--json", "bridge", *network.chain, "--address", bridge]
        command += [
            "--state=bridge.state",
            "--new-sink",
            "--sink",
            network.postgres.format_url("partner"),
        ]
        output = subprocess.run([*command, "--until-current"], capture_output=True, timeout=120)
        events = map(json.loads, output.stdout.splitlines())
        store_id = next(event["store_id"] for event in events if event.get("event") == "unassigned")
        trigger = """CREATE FUNCTION reject_payout() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN NEW.parked_reason = 'account_closed'; RETURN NEW; END $$;
            CREATE TRIGGER reject_payout BEFORE INSERT ON tilbury_payments FOR EACH ROW
                WHEN (NEW.partner_address = 'closed') EXECUTE FUNCTION reject_payout()"""
        network.postgres.run_sql("partner", trigger)
        assignment = ["--key=bridge.key", "--asset=EUR", "--new-order", "--store", store_id]
        network.run_tilbury("lane", "assign", *network.chain, *assignment)

        offer = {
            "customer": self.alpha.account,
            "order": self.uetr,
            "payment": {"to": self.dealer.account, "amount": "10", "asset": "USD"},
            "payout": {"to": bridge, "amount": "9", "asset": "EUR", "partner_address": "closed"},
        }
        quote = (await self.dealer.send_request("POST", "/v1/quotes", offer))["quote"]
        await self.alpha.send_request("PUT", f"/v1/exchanges/{self.uetr}", {"quote": quote})
        subprocess.run([*command, "--until-current"], capture_output=True, timeout=120, check=True)
        query = "SELECT receipt_id FROM tilbury_payments WHERE parked_reason = 'account_closed'"
        receipt_id = network.postgres.run_sql("partner", query)

        host = f"{network.subnet}.40"
        command = [
            network.tilbury,
            "serve",
            *network.chain,
            "--key=bridge.key",
            "--token-file=token",
        ]
        command += ["--accept-key-price", "--listen", f"{host}:{SERVICE_PORT}"]
        service = network.start_process("bridge-service", command, host, SERVICE_PORT)
        client = BankClient(self.session, [service.url], bridge)
        request = ("PUT", f"/v1/receipts/{receipt_id}/return", {"reason": "AC04"})
        first, second = await asyncio.gather(
            client.send_request(*request), client.send_request(*request)
        )
        self.assertEqual(first, second)
        self.assert_fields(first, to=self.alpha.account, amount={"asset": "EUR", "value": "9.00"})
        self.assertLess(network.fetch_balances(bridge)["EUR"], 1)


class RestoreTests(BankTestCase):
    async def test_sender_recovers_a_lost_payment_from_its_receiver(self) -> None:
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        lose_sent_payment(self.uetr)
        await self.assert_error(
            self.alpha, f"PUT {self.path}", build_direct_payment("9"), "conflict"
        )
        self.assertEqual(await self.alpha.send_payment(self.uetr, build_direct_payment()), outcome)
        self.assertEqual(len(await list_transfers(self.beta, self.uetr)), 1)

    async def repeat_lost_payment_without_an_answer(self) -> None:
        await self.alpha.send_payment(self.uetr, build_direct_payment())
        lose_sent_payment(self.uetr)
        for replica in network.beta.replicas:
            replica.kill_process()
        self.addCleanup(network.beta.restart_replicas)
        await self.assert_error(
            self.alpha, f"PUT {self.path}", build_direct_payment(), "peer_unavailable"
        )

    async def test_cancellation_of_a_lost_payment_reports_it_as_paid(self) -> None:
        await self.repeat_lost_payment_without_an_answer()
        network.beta.restart_replicas()
        self.assert_fields(
            await self.alpha.send_request("PUT", f"{self.path}/cancellation"), status="paid"
        )

    async def known_issue_lost_bank_payment_is_cancelled_without_its_receiver(self) -> None:
        await self.repeat_lost_payment_without_an_answer()
        outcome = await self.alpha.send_request("PUT", f"{self.path}/cancellation")
        with self.assertRaises(AssertionError):
            self.assert_fields(outcome, status="paid")

    async def known_issue_lost_bank_payment_is_repeated_after_two_restores(self) -> None:
        await self.alpha.send_payment(self.uetr, build_direct_payment())
        lose_sent_payment(self.uetr)
        lose_acceptance(self.uetr)
        await self.alpha.send_payment(self.uetr, build_direct_payment())
        transfers = await list_transfers(self.beta, self.uetr)
        with self.assertRaises(AssertionError):
            self.assertEqual(len(transfers), 1)

    async def test_exchange_whose_acceptance_is_lost_is_returned_to_its_sender(self) -> None:
        await self.alpha.send_payment(self.uetr, build_payment(PHONE))
        lose_acceptance(self.uetr)
        [event] = await list_transfers(self.beta, self.uetr)
        self.assert_fields(event, entry={"kind": "unmatched"}, sender=self.dealer.account)
        self.assert_fields(
            await self.beta.return_transfer(event["id"], "MD07"), to=self.alpha.account
        )
        [event] = await list_transfers(self.alpha, self.uetr)
        self.assert_fields(event["entry"], kind="return", uetr=self.uetr, reason="MS03")

    async def test_exchange_that_is_recovered_without_a_quote_gets_its_return(self) -> None:
        outcome = await self.alpha.send_payment(self.uetr, build_payment(PHONE))
        lose_sent_payment(self.uetr)
        with stop_hook(network.dealer):
            await self.assert_error(
                self.alpha, f"PUT {self.path}", build_payment(PHONE), "peer_unavailable"
            )
            self.assertEqual(await self.alpha.send_request("GET", self.path), outcome)
        [credit] = await list_transfers(self.beta, self.uetr)
        await self.beta.return_transfer(credit["id"], "MD07")
        [event] = await list_transfers(self.alpha, self.uetr)
        self.assert_fields(event["entry"], kind="return", uetr=self.uetr, reason="MD07")


class DirectoryTests(BankTestCase):
    async def publish_directory(self, participants: list[Participant], lifetime: timedelta) -> int:
        serial = int((await self.alpha.send_request("GET", "/v1/bank/directory"))["serial"]) + 1
        Path("directory.json").unlink()
        network.sign_directory(serial, participants, lifetime, "directory.json")

        async def has_serial() -> bool:
            return await self.fetch_serials() == {serial}

        await wait_until(has_serial)
        return serial

    async def fetch_serials(self) -> set[int]:
        urls = [url for participant in network.participants for url in participant.list_urls()]
        clients = [BankClient(self.session, [url], "") for url in urls]
        return {
            (await client.send_request("GET", "/v1/bank/directory"))["serial"] for client in clients
        }

    async def asyncTearDown(self) -> None:
        await self.publish_directory(network.participants, timedelta(days=1))

    async def test_removed_participant_stays_removed_with_an_older_or_altered_file(self) -> None:
        outcome = await self.alpha.send_payment(self.uetr, build_direct_payment())
        shutil.copy("directory.json", "older.json")
        serial = await self.publish_directory([network.alpha, network.dealer], timedelta(days=1))
        older_text = Path("older.json").read_text()
        altered_text = older_text.replace(f'"serial":{serial - 1}', f'"serial":{serial + 1}')
        for text, warning in [
            (altered_text, "valid signature"),
            (older_text, f"not above {serial}"),
        ]:
            Path("directory.json").write_text(text)
            logs = [replica.log_path for replica in network.alpha.replicas]

            async def has_warning(warning: str = warning, logs: list[Path] = logs) -> bool:
                return all(warning in path.read_text() for path in logs)

            await wait_until(has_warning)
            self.assertEqual(await self.fetch_serials(), {serial})
        network.alpha.restart_replicas()
        network.beta.restart_replicas()
        self.assertEqual(await self.fetch_serials(), {serial})
        async with self.session.get(self.dealer.urls[0] + "/metrics") as response:
            self.assertIn(f"tilbury_directory_serial {serial}\n", await response.text())
        request = f"PUT /v1/bank/payments/{uuid.uuid4()}"
        await self.assert_error(self.alpha, request, build_direct_payment(), "unknown_participant")
        self.assertEqual(await self.alpha.send_payment(self.uetr, build_direct_payment()), outcome)
        self.assert_fields(
            await self.beta.return_transfer(outcome["receipt_id"], "RR04"), status="returned"
        )

    async def test_expired_directory_starts_no_payment(self) -> None:
        await self.publish_directory(network.participants, timedelta(seconds=5))
        await asyncio.sleep(5)
        await self.assert_error(
            self.alpha, f"PUT {self.path}", build_direct_payment(), "directory_expired"
        )
        await self.assert_error(self.alpha, f"GET {self.path}", None, "not_found")


class AccessTests(BankTestCase):
    async def test_participant_answers_only_unaltered_requests_for_itself(self) -> None:
        await self.alpha.send_payment(self.uetr, build_direct_payment())
        query = f"SELECT proposal FROM tilbury_received_proposals WHERE uetr = '{self.uetr}'"
        request = network.postgres.run_sql("beta", query)
        for receiver, body, expected_status in [
            (network.beta, request, 200),
            (network.beta, request.replace("Okonkwo", "Okonkwa"), 403),
            (network.beta, request.replace(network.alpha.bic, "GAMMFRPP"), 422),
            (network.beta, request + " " * 32_768, 413),
            (network.alpha, request, 400),
        ]:
            url = f"http://{receiver.replicas[0].host}:{PARTICIPANT_PORT}"
            async with self.session.post(url, data=body) as response:
                self.assertEqual(response.status, expected_status)

    async def test_requests_of_a_back_end_need_the_token(self) -> None:
        async with create_session("another token of 16 characters") as session:
            client = BankClient(session, self.alpha.urls, self.alpha.account)
            await self.assert_error(
                client, f"PUT {self.path}", build_direct_payment(), "unauthorized"
            )

    async def test_most_detailed_log_has_no_personal_data(self) -> None:
        for participant in network.participants:
            self.addCleanup(participant.restart_replicas)
            with mock.patch.dict(os.environ, RUST_LOG="trace"):
                participant.restart_replicas()
        await self.alpha.look_up_beneficiary(network.beta.bic, {"phone": PHONE})
        await self.alpha.send_payment(self.uetr, build_payment(PHONE))
        await self.beta.wait_for_entry("credit", self.uetr)
        replicas = [it for participant in network.participants for it in participant.replicas]
        text = "".join(replica.log_path.read_text() for replica in replicas)
        self.assertTrue("TRACE" in text)
        self.assertEqual([name for name in ["Quimby", "Brigitte", "4915100"] if name in text], [])

    async def test_openapi_document_describes_the_requests_of_a_bank(self) -> None:
        document = await self.alpha.send_request("GET", "/v1/openapi.json")
        self.assertIn("/v1/bank/payments/{uetr}", document["paths"])
        text = json.dumps(document)
        referenced_names = set(re.findall(r"#/components/schemas/(\w+)", text))
        self.assertLessEqual(referenced_names | {"Entry"}, set(document["components"]["schemas"]))
        operation_ids = re.findall(r'"operationId": "(\w+)"', text)
        self.assertEqual(len(operation_ids), len(set(operation_ids)))

    def test_service_does_not_start_with_unsafe_settings(self) -> None:
        for option, value, expected_text in [
            ("--listen", "0.0.0.0:0", "--listen must be a loopback address"),
            (
                "--participant-listen",
                "0.0.0.0:0",
                "--participant-listen must be a loopback address",
            ),
            ("--hook", "http://hook.invalid", "must start with https://"),
            ("--database", network.postgres.format_url("beta"), "belong to BETADEFF"),
            ("--directory-key", network.alpha.account, "valid signature"),
            ("--message-key", "beta-messages.key", "lists no ALPHUS33 with account"),
            ("--bic", "ALPHUS34", "lists no ALPHUS34 with account"),
            ("--key", OTHER_KEY, "lists no ALPHUS33 with account"),
        ]:
            command = network.build_service_command(network.alpha, f"{network.subnet}.50")
            command[command.index(option) + 1] = value
            output = subprocess.run(command, capture_output=True, text=True, timeout=120)
            self.assertIn(expected_text, output.stderr)


if __name__ == "__main__":
    loader = unittest.TestLoader()
    # A known issue passes while its expectation fails.
    loader.testMethodPrefix = ("test_", "known_issue_")  # type: ignore[assignment]
    with start_network(sys.argv.pop(1), Options(replica_count=2, slot_ms=250)) as network:
        unittest.main(testLoader=loader, verbosity=2)
