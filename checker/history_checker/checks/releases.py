"""P5: every final payment is released, or paid out, exactly once."""

from collections import Counter

from ..history import History, JsonObject
from ..protocol.statements import BlockId
from ..protocol.transactions import Receipt
from ..report import Report, Rule
from .chain import Lane, Outcomes

BRIDGE_NAME = "bridge"


def check_fleet_completeness(
    history: History, last_sequences: list[tuple[Lane, int]], outcomes: Outcomes, report: Report
) -> None:
    """Every paid lane of a terminal without a process needs exactly one that is current."""
    for (address, _), count in Counter(lane for lane, _ in last_sequences).items():
        if count > 1 or address in outcomes.consumer_addresses:
            report.add_violation(Rule.DOUBLE_RELEASE, f"several terminals consume {address.hex()}")
    released_counts = dict(last_sequences)
    for lane, count in outcomes.payment_counts.items():
        if history.terminal_addresses is not None and lane[0] not in history.terminal_addresses:
            continue
        released_count = released_counts.get(lane, 0)
        if lane[0] not in outcomes.consumer_addresses and released_count < count:
            evidence = f"{lane[0].hex()} has {count} final payments and {released_count} releases"
            report.add_violation(Rule.MISSING_RELEASE, evidence)


def _is_running_at_end(history: History, name: str) -> bool:
    is_killed = is_paused = False
    for fault in history.faults:
        if name in fault["nodes"]:
            action = fault["action"]
            if action in ("kill", "restart", "restart_all"):
                is_killed, is_paused = action == "kill", False
            elif action in ("pause", "resume", "wipe"):
                is_paused = action == "pause"
    return not is_killed and not is_paused


def _build_expected_payment(block: BlockId, receipt: Receipt) -> JsonObject:
    assert receipt.transfer is not None
    return {
        "sequence": receipt.incoming_sequence,
        "id": receipt.id.hex(),
        "sender": receipt.sender.hex(),
        "transfer": receipt.transfer.encoding.hex(),
        "block": {"height": block.height, "hash": block.hash.hex()},
        "parked_reason": None,  # Every generated payment matches an invoice or a partner address.
    }


def _check_payouts(consumer: JsonObject, paid: list[Receipt], report: Report) -> None:
    expected: Counter[tuple[bytes, int]] = Counter()
    for transfer in (receipt.transfer for receipt in paid if receipt.transfer):
        expected[transfer.reference, transfer.asset] += transfer.amount
    actual: Counter[tuple[bytes, int]] = Counter()
    for row in consumer["partner_balances"]:
        actual[row["partner_address"].encode(), row["asset"]] += row["amount"]
    for key in expected.keys() | actual.keys():
        if expected[key] != actual[key]:
            evidence = f"partner account {key} holds {actual[key]}, expected {expected[key]}"
            report.add_violation(Rule.WRONG_PAYOUT, evidence)


def check_consumer(history: History, name: str, outcomes: Outcomes, report: Report) -> None:
    consumer = history.read_consumer(name)
    final_payments = outcomes.consumer_payments[bytes.fromhex(consumer["address"]), 0]
    payments, announcements = consumer["payments"], consumer["announcements"]
    for verb, rows in (("recorded", payments), ("announced", announcements)):
        for payment_id, count in Counter(row["id"] for row in rows).items():
            if count > 1:
                report.add_violation(
                    Rule.DOUBLE_RELEASE, f"{name} {verb} {payment_id} {count} times"
                )
    recorded = {(row["sequence"], row["id"]): row for row in payments}
    for row in announcements:
        if (row["sequence"], row["id"]) not in recorded:
            report.add_violation(Rule.WRONG_RELEASE, f"{name} announced {row} and has no record")

    may_lack_last_payments = not _is_running_at_end(history, name) or not any(
        _is_running_at_end(history, node) for node in history.node_names if "gateway" in node
    )
    paid = []
    for block, receipt in final_payments:
        expected = _build_expected_payment(block, receipt)
        actual = recorded.pop((expected["sequence"], expected["id"]), None)
        if actual is None:
            if not may_lack_last_payments or receipt.incoming_sequence <= len(payments):
                evidence = f"{name} lacks sequence {receipt.incoming_sequence} of {block}"
                report.add_violation(Rule.MISSING_RELEASE, evidence)
        elif any(actual[key] != value for key, value in expected.items()):
            report.add_violation(Rule.WRONG_RELEASE, f"{name} has {actual}, expected {expected}")
        else:
            paid.append(receipt)
    for row in recorded.values():
        report.add_violation(Rule.LOST_TRANSFER, f"{name} released {row}, which the chain lacks")
    report.counts["consumer_release_count"] += len(paid)
    _check_payouts(consumer, paid if name == BRIDGE_NAME else [], report)
