"""Offers payments between two banks open-loop, and prints their latency beside the chain's.

The chain's is that of 100 payments/s of another account, which the SDK sends meanwhile. Each bank
has two replicas, a database that commits to disk, a Python hook, and a proxy with TLS that adds the
round trip. The receiver's back end must get one credit for each payment.
"""

import argparse
import asyncio
import json
import os
import time
from collections import defaultdict
from pathlib import Path

from client import BankClient, Json, create_session
from demo import PHONE, build_payment
from network import Network, Options, start_network

PROBE_RATE = 100
# One Python proxy needs a whole core for 1,000 requests/s.
WORKER_COUNT = 4
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
ANSWER_METRIC = "tilbury_participant_request_seconds_sum"


async def offer_load(benchmark: Path, rate: int, duration_s: int, arguments: list[str]) -> Json:
    arguments = [*arguments, "--rate", str(rate), "--count", str(rate * duration_s)]
    process = await asyncio.create_subprocess_exec(
        benchmark, *arguments, stdout=asyncio.subprocess.PIPE
    )
    result: Json = json.loads((await process.communicate())[0])
    return result


def read_cpu_times_s(network: Network) -> dict[str, float]:
    """Returns the CPU time of each kind of process, such as all replicas of one bank."""
    cpu_times_s: dict[str, float] = defaultdict(float)
    for process in network.processes:
        fields = Path(f"/proc/{process.process.pid}/stat").read_text().split()
        tick_count = int(fields[13]) + int(fields[14])
        cpu_times_s[process.log_path.stem.rstrip("-0123456789")] += tick_count / TICKS_PER_S
    return cpu_times_s


async def fetch_answer_time_s(client: BankClient) -> float:
    """Returns the total time in which the replicas have answered other participants."""
    total_s = 0.0
    for url in client.urls:
        async with client.session.get(url + "/metrics") as response:
            lines = (await response.text()).splitlines()
        total_s += sum(float(line.split()[-1]) for line in lines if line.startswith(ANSWER_METRIC))
    return total_s


async def collect_credit_delays(client: BankClient, delays_ms: dict[str, float]) -> None:
    """Records the time from the block of each credit until the back end has read it."""
    async for event in client.read_receipts():
        if event.get("entry", {}).get("kind") == "credit":
            if event["entry"]["uetr"] in delays_ms:
                raise AssertionError(f"a second credit: {event}")
            delays_ms[event["entry"]["uetr"]] = time.time() * 1000 - event["timestamp_ms"]


async def measure_loads(network: Network, arguments: argparse.Namespace) -> None:
    recipient = ["--to", network.dealer.account]
    probe_arguments = [*network.chain, "--key", "net/keys/account-1.key", *recipient]
    delays_ms: dict[str, float] = {}
    async with create_session(network.token) as session, asyncio.TaskGroup() as tasks:
        beta = BankClient(session, network.beta.list_urls(), network.beta.account)
        reader = tasks.create_task(collect_credit_delays(beta, delays_ms))
        for load in arguments.loads:
            kind, rate = load.split(":")
            payment = build_payment(PHONE)
            payment["amount"]["value"] = "1.00"
            if kind == "direct":
                del payment["exchange"]
            load_arguments = [
                "--service",
                ",".join(network.alpha.list_urls()),
                "--token-file=token",
            ]
            load_arguments += [*recipient, "--bank-payment", json.dumps(payment)]
            start_times_s = read_cpu_times_s(network)
            start_answer_time_s = await fetch_answer_time_s(beta)
            start_count = len(delays_ms)
            result, probe = await asyncio.gather(
                offer_load(arguments.benchmark, int(rate), arguments.duration_s, load_arguments),
                offer_load(arguments.benchmark, PROBE_RATE, arguments.duration_s, probe_arguments),
            )
            async with asyncio.timeout(60):
                while len(delays_ms) < start_count + result["paid_count"]:
                    await asyncio.sleep(0.1)
            credit_delays_ms = sorted(list(delays_ms.values())[start_count:])
            result["chain_p50_ms"] = probe["p50_ms"]
            result["chain_p99_ms"] = probe["p99_ms"]
            result["block_to_credit_p99_ms"] = round(
                credit_delays_ms[len(credit_delays_ms) * 99 // 100]
            )
            answer_time_s = await fetch_answer_time_s(beta) - start_answer_time_s
            result["mean_answer_ms"] = round(answer_time_s * 1000 / result["count"], 1)
            result["cpu_us"] = {
                name: round((time_s - start_times_s[name]) * 1e6 / result["count"])
                for name, time_s in read_cpu_times_s(network).items()
            }
            print(load, json.dumps(result), flush=True)
        reader.cancel()


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tilbury", help="the tilbury executable")
    parser.add_argument(
        "benchmark",
        type=lambda text: Path(text).resolve(),
        help="the executable of `cargo bench --package tilbury-service --no-run`",
    )
    parser.add_argument("loads", nargs="+", help="such as direct:1000 or exchange:1000")
    parser.add_argument("--round-trip-ms", type=float, default=100)
    parser.add_argument("--duration-s", type=int, default=20)
    arguments = parser.parse_args()
    options = Options(
        replica_count=2, worker_count=WORKER_COUNT, round_trip_ms=arguments.round_trip_ms
    )
    with start_network(arguments.tilbury, options) as network:
        asyncio.run(measure_loads(network, arguments))


if __name__ == "__main__":
    run_command()
