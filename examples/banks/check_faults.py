"""Pays between two banks while everything fails, and checks each answer against the chain.

Each participant has two replicas, which are killed at random. The database server crashes. The
proxies lose, repeat, swap and alter messages, and the hooks fail and contradict themselves.
"""

import argparse
import asyncio
import copy
import json
import random
import uuid
from collections import Counter
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import aiohttp

from client import BankClient, Json, RefusalError, create_session
from demo import build_payment
from faulty_hook import RANDOM_ANSWER_TEXT
from hook import CLOSED_PHONE
from network import Network, Options, start_network

FAULT_RATE = 0.005
MEAN_KILL_INTERVAL_S = 1.5
DATABASE_CRASH_INTERVAL_S = 20
RETURN_TEXT = "Please return this"
RETURN_REASON = "MD07"
# Each payment has the first five, and every returned one has the last.
PERSONAL_DATA = ["Quimby", "Okonkwo", "4915100", "0012345678", "Springfield", f"/{RETURN_REASON}"]


@dataclass
class Order:
    uetr: str
    payment: Json
    # The sender's back end asks two replicas at once, or races a cancellation against its request.
    is_sent_twice: bool
    is_cancelled: bool


def create_order(index: int, generator: random.Random) -> Order:
    payment = build_payment(CLOSED_PHONE if index % 100 == 0 else f"+491510001{index:05}")
    payment["amount"]["value"] = f"{generator.randint(1, 9000) / 100:.2f}"
    payment["remittance"] = {1: RETURN_TEXT, 2: RANDOM_ANSWER_TEXT}.get(index % 100, "Rent")
    if generator.random() >= 0.2:
        del payment["exchange"]
    uetr = str(uuid.UUID(int=generator.getrandbits(128), version=4))
    return Order(uetr, payment, index % 100 == 2 or generator.random() < 0.1, index % 100 == 3)


def check_equal(actual: object, expected: object, subject: str) -> None:
    if actual != expected:
        raise AssertionError(f"{subject}: {str(actual)[:1000]}, expected {str(expected)[:1000]}")


def split_replicas(client: BankClient) -> list[BankClient]:
    return [BankClient(client.session, [url], client.account) for url in client.urls]


class FaultInjector:
    def __init__(self, network: Network, generator: random.Random) -> None:
        self.network = network
        self.generator = generator
        self.counts: Counter[str] = Counter()
        self.stop_event = asyncio.Event()

    async def sleep_unless_stopped(self, duration_s: float) -> bool:
        """Returns whether the faults continue."""
        try:
            await asyncio.wait_for(self.stop_event.wait(), duration_s)
        except TimeoutError:
            return True
        return False

    def restart_exited_replicas(self) -> None:
        """A replica that starts while the database is down exits, so it needs a supervisor."""
        for participant in self.network.participants:
            for replica in participant.replicas:
                if replica.process.poll() is not None:
                    replica.start_process()

    async def kill_replicas(self) -> None:
        while await self.sleep_unless_stopped(self.generator.uniform(0, 2 * MEAN_KILL_INTERVAL_S)):
            participant = self.generator.choices(self.network.participants, [2, 2, 1])[0]
            for replica in self.generator.sample(
                participant.replicas, self.generator.randint(1, 2)
            ):
                replica.kill_process()
                self.counts[participant.name] += 1
            self.restart_exited_replicas()

    async def crash_database(self) -> None:
        while await self.sleep_unless_stopped(DATABASE_CRASH_INTERVAL_S):
            await asyncio.to_thread(self.network.postgres.abort_server)
            await asyncio.to_thread(self.network.postgres.start_server)
            self.counts["database"] += 1

    async def inject_faults(self) -> None:
        await asyncio.gather(self.kill_replicas(), self.crash_database())
        for participant in self.network.participants:
            await asyncio.to_thread(participant.restart_replicas)


class Record:
    """Sends the orders, and keeps what both banks' back ends are told."""

    def __init__(self, alpha: BankClient, beta: BankClient) -> None:
        self.alpha = alpha
        self.beta = beta
        self.outcomes: dict[str, Json] = {}
        self.live_events: list[Json] = []
        self.returns: dict[str, Json] = {}

    async def cancel_payment(self, order: Order) -> Json:
        while True:
            await asyncio.sleep(random.uniform(0, 0.05))
            try:
                path = f"/v1/bank/payments/{order.uetr}/cancellation"
                return await self.alpha.send_request("PUT", path)
            except RefusalError as error:
                check_equal(error.code, "not_found", "the refusal of a cancellation")

    async def send_order(self, order: Order, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        clients = split_replicas(self.alpha) if order.is_sent_twice else [self.alpha]
        requests = [client.send_payment(order.uetr, order.payment) for client in clients]
        if order.is_cancelled:
            requests.append(self.cancel_payment(order))
        outcomes = await asyncio.gather(*requests)
        check_equal(outcomes, [outcomes[0]] * len(outcomes), f"the outcomes of {order.uetr}")
        self.outcomes[order.uetr] = outcomes[0]

    async def return_credit(self, event: Json) -> None:
        clients = split_replicas(self.beta)
        requests = [client.return_transfer(event["id"], RETURN_REASON) for client in clients]
        first, second = await asyncio.gather(*requests)
        check_equal(first, second, f"the returns of {event['id']}")
        self.returns[event["entry"]["uetr"]] = first

    async def follow_credits(self, tasks: asyncio.TaskGroup) -> None:
        async for event in self.beta.read_receipts():
            if "entry" in event:
                self.live_events.append(event)
                if event["entry"].get("payment", {}).get("remittance") == RETURN_TEXT:
                    tasks.create_task(self.return_credit(event))

    async def send_orders(self, orders: list[Order], rate: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            follower = tasks.create_task(self.follow_credits(tasks))
            await asyncio.gather(
                *[self.send_order(order, index / rate) for index, order in enumerate(orders)]
            )
            paid_count = sum(outcome["status"] == "paid" for outcome in self.outcomes.values())
            async with asyncio.timeout(120):
                while len(select_entries(self.live_events, "credit")) < paid_count:
                    await asyncio.sleep(0.2)
            follower.cancel()


def select_entries(events: list[Json], kind: str) -> list[Json]:
    return [event for event in events if event.get("entry", {}).get("kind") == kind]


async def read_events(client: BankClient) -> list[Json]:
    """Returns the account's receipts, of which both replicas must report the same."""

    async def read_replica(replica: BankClient) -> list[Json]:
        events = [event async for event in replica.read_receipts(until_current=True)]
        return sorted(
            events, key=lambda it: (it["position"]["lane"] is None, it["position"]["sequence"])
        )

    first, second = await asyncio.gather(*map(read_replica, split_replicas(client)))
    check_equal(first, second, "the feeds of two replicas")
    return first


def check_outcomes(orders: list[Order], record: Record) -> None:
    for order in orders:
        outcome = record.outcomes[order.uetr]
        if order.payment["creditor"]["account"]["phone"] == CLOSED_PHONE:
            permitted_results = [("rejected", "AC04")]
        elif order.payment["remittance"] == RANDOM_ANSWER_TEXT:
            permitted_results = [("paid", ""), ("rejected", "MS03")]
        else:
            permitted_results = [("paid", "")] + [("cancelled", "")] * order.is_cancelled
        if (outcome["status"], outcome.get("reason", "")) not in permitted_results:
            raise AssertionError(f"{order} has the outcome {outcome}")


def check_entries(events: list[Json], kind: str, expected_orders: list[Order]) -> None:
    """Apart from two deposits, the account has received exactly `expected_orders`, each once."""
    entries = select_entries(events, kind)
    check_equal(len([event for event in events if "entry" in event]), len(entries) + 2, "transfers")
    actual = [
        (it["entry"]["uetr"], it["entry"]["payment"], it["transfer"]["amount"]) for it in entries
    ]
    expected = [(order.uetr, order.payment, order.payment["amount"]) for order in expected_orders]
    check_equal(len(actual), len(expected), f"the number of entries of the kind {kind}")
    for pair in zip(
        *[sorted(rows, key=lambda row: row[0]) for rows in (actual, expected)], strict=True
    ):
        check_equal(pair[0], pair[1], f"an entry of the kind {kind}")


def check_balance(
    start: dict[str, Decimal],
    end: dict[str, Decimal],
    events: list[Json],
    credits_and_debits: tuple[list[Json], list[Json]],
) -> None:
    """The proven balances differ by the amounts that the back end was told of, and by the fees."""
    credited_amounts, debited_amounts = credits_and_debits
    fees = [event["fee"] for event in events if event["position"]["lane"] is None]
    expected = dict(start)
    for sign, amounts in [(1, credited_amounts), (-1, debited_amounts + fees)]:
        for amount in amounts:
            expected[amount["asset"]] += sign * Decimal(amount["value"])
    check_equal(end, expected, "the balances")


async def check_repetitions(orders: list[Order], record: Record) -> None:
    """After a restart, every replica repeats each outcome, and refuses other content."""
    permits = asyncio.Semaphore(64)

    async def repeat_order(order: Order) -> None:
        altered_payment = copy.deepcopy(order.payment)
        altered_payment[random.choice(["debtor", "creditor"])]["name"] += "x"
        path = f"/v1/bank/payments/{order.uetr}"
        async with permits:
            outcome = await record.alpha.send_payment(order.uetr, order.payment)
            status, error = await record.alpha.send_once("PUT", path, altered_payment)
        check_equal(outcome, record.outcomes[order.uetr], f"the repetition of {order.uetr}")
        check_equal((status, error.get("code")), (409, "conflict"), "an altered payment")

    await asyncio.gather(*map(repeat_order, orders))


async def fetch_blocks(network: Network, session: aiohttp.ClientSession) -> bytes:
    async with aiohttp.ClientSession(raise_for_status=True) as gateway_session:
        async with session.get(network.alpha.list_urls()[0] + "/v1/status") as response:
            last_height = (await response.json())["finalized_height"]
        blocks = []
        for height in range(1, last_height + 1):
            url = f"{network.gateway_urls[0]}/v1/blocks/{height}/contents"
            async with gateway_session.get(url) as response:
                blocks.append(await response.read())
    return b"".join(blocks)


async def check_privacy(network: Network, session: aiohttp.ClientSession, paid_count: int) -> None:
    blocks = await fetch_blocks(network, session)
    if blocks.count(b"PAY/") < paid_count:
        raise AssertionError("the downloaded blocks lack payments")
    texts = {
        "the blocks": blocks,
        "the database's log": (network.postgres.directory / "log").read_bytes(),
    }
    texts |= {str(path): path.read_bytes() for path in Path().rglob("*.log")}
    for participant in network.participants:
        for url in participant.list_urls():
            async with session.get(url + "/metrics", raise_for_status=True) as response:
                texts[url] = await response.read()
    stored_data = network.postgres.run_sql(
        "beta", "SELECT proposal FROM tilbury_received_proposals"
    )
    for text in PERSONAL_DATA:
        check_equal([name for name in texts if text.encode() in texts[name]], [], f"{text} is in")
    check_equal([text for text in PERSONAL_DATA[:-1] if text not in stored_data], [], "not sent")


async def run_check(network: Network, count: int, rate: float, seed: int) -> None:
    generator = random.Random(seed)
    orders = [create_order(index, generator) for index in range(count)]
    banks = [network.alpha, network.beta]
    start_balances = [network.fetch_balances(bank.account) for bank in banks]
    async with create_session(network.token) as session:
        alpha, beta = [BankClient(session, bank.list_urls(), bank.account) for bank in banks]
        record = Record(alpha, beta)
        injector = FaultInjector(network, generator)
        faults = asyncio.create_task(injector.inject_faults())
        await record.send_orders(orders, rate)
        injector.stop_event.set()
        await faults

        check_outcomes(orders, record)
        await check_repetitions(orders, record)
        alpha_events, beta_events = await asyncio.gather(read_events(alpha), read_events(beta))
        paid_orders = [order for order in orders if record.outcomes[order.uetr]["status"] == "paid"]
        returned_orders = [it for it in paid_orders if it.payment["remittance"] == RETURN_TEXT]
        check_equal(
            record.live_events, [it for it in beta_events if "entry" in it], "the live feed"
        )
        check_entries(beta_events, "credit", paid_orders)
        check_entries(alpha_events, "return", returned_orders)
        return_entries = select_entries(alpha_events, "return")
        check_equal(
            {it["entry"]["uetr"]: (it["id"], it["entry"]["reason"]) for it in return_entries},
            {uetr: (outcome["id"], RETURN_REASON) for uetr, outcome in record.returns.items()},
            "the returns",
        )
        returned_amounts = [order.payment["amount"] for order in returned_orders]
        movements = [
            (returned_amounts, [record.outcomes[order.uetr]["debit"] for order in paid_orders]),
            ([order.payment["amount"] for order in paid_orders], returned_amounts),
        ]
        for index, events in enumerate([alpha_events, beta_events]):
            end_balances = network.fetch_balances(banks[index].account)
            check_balance(start_balances[index], end_balances, events, movements[index])
        await check_privacy(network, session, len(paid_orders))

    report = {
        "statuses": Counter(outcome["status"] for outcome in record.outcomes.values()),
        "exchange_count": sum("exchange" in order.payment for order in paid_orders),
        "return_count": len(returned_orders),
        "returned_exchange_count": sum("exchange" in order.payment for order in returned_orders),
        "kills": injector.counts,
        "retry_count": alpha.retry_count + beta.retry_count,
    }
    print(json.dumps(report))
    check_equal(len(injector.counts), 4, "the number of kinds of process that were killed")


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tilbury", help="the tilbury executable")
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--rate", type=float, default=125)
    parser.add_argument("--seed", type=int, default=1, help="it fixes the orders, not the timing")
    arguments = parser.parse_args()
    options = Options(replica_count=2, fault_rate=FAULT_RATE, hook_script="faulty_hook.py")
    with start_network(arguments.tilbury, options) as network:
        asyncio.run(run_check(network, arguments.count, arguments.rate, arguments.seed))


if __name__ == "__main__":
    run_command()
