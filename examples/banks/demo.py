"""Alpha pays a phone number at Beta in another currency, is refused, and gets a return."""

import argparse
import asyncio
import json
import signal
import sys
import uuid
from pathlib import Path

from client import BankClient, Json, create_session
from hook import CLOSED_PHONE
from network import Network, Options, start_network

PHONE = "+49 151 00000001"


def build_payment(phone: str) -> Json:
    return {
        "debtor": {
            "name": "Ada Quimby",
            "account": {"other": "0012345678"},
            "address": {"street": "Main Street", "town": "Springfield", "country": "US"},
        },
        "creditor": {"name": "Brigitte Okonkwo", "account": {"phone": phone}},
        "creditor_agent": "BETADEFF",
        "amount": {"asset": "EUR", "value": "90.00"},
        "exchange": {"dealer": "DEALGB2L", "max_price": {"asset": "USD", "value": "100.00"}},
        "remittance": "Rent for February",
    }


def show_result(title: str, result: Json, expected_fields: Json) -> None:
    print(f"{title}\n  {json.dumps(result)}\n")
    if {name: result.get(name) for name in expected_fields} != expected_fields:
        sys.exit(f"expected {expected_fields}")


async def run_demo(network: Network) -> None:
    async with create_session(network.token) as session:
        alpha = BankClient(session, network.alpha.list_urls(), network.alpha.account)
        beta = BankClient(session, network.beta.list_urls(), network.beta.account)

        result = await alpha.look_up_beneficiary("BETADEFF", {"phone": PHONE})
        show_result(f"Alpha looks up {PHONE} at Beta.", result, {"name": "Brigitte O."})

        uetr = str(uuid.uuid4())
        outcome = await alpha.send_payment(uetr, build_payment(PHONE))
        expected_fields = {"status": "paid", "debit": {"asset": "USD", "value": "99.00"}}
        show_result("Alpha pays her 90 EUR, with USD.", outcome, expected_fields)
        result = await alpha.send_payment(uetr, build_payment(PHONE))
        show_result("The same request again pays nothing more.", result, outcome)

        credit = await beta.wait_for_entry("credit", uetr)
        expected_fields = {"debtor_agent": "ALPHUS33"}
        show_result(
            "Beta's feed has the credit, with both parties.", credit["entry"], expected_fields
        )
        expected_fields = {"amount": {"asset": "EUR", "value": "90.00"}}
        show_result("The chain has only this.", credit["transfer"], expected_fields)

        result = await alpha.send_payment(str(uuid.uuid4()), build_payment(CLOSED_PHONE))
        expected_fields = {"status": "rejected", "reason": "AC04"}
        show_result("Beta refuses a payment to a closed account.", result, expected_fields)

        result = await beta.return_transfer(credit["id"], "MD06")
        expected_fields = {"status": "returned", "to": alpha.account}
        show_result(
            "Beta returns the first payment to Alpha, not the dealer.", result, expected_fields
        )
        event = await alpha.wait_for_entry("return", uetr)
        show_result(
            "Alpha's feed has the return, with its payment.", event["entry"], {"reason": "MD06"}
        )


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tilbury", help="the tilbury executable")
    parser.add_argument("--keep", action="store_true", help="keep everything running until Ctrl-C")
    parser.add_argument("--replicas", type=int, default=1, choices=range(1, 5))
    arguments = parser.parse_args()
    print("Starting a chain, two banks and a dealer.\n", flush=True)
    with start_network(arguments.tilbury, Options(replica_count=arguments.replicas)) as network:
        asyncio.run(run_demo(network))
        if arguments.keep:
            print(f"The keys, the logs and the file `token` are in {Path.cwd()}.")
            for participant in network.participants:
                print(participant.bic, participant.account, *participant.list_urls(), flush=True)
            signal.signal(signal.SIGINT, lambda *_: sys.exit(0))
            signal.pause()


if __name__ == "__main__":
    run_command()
