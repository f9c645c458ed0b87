"""P2: the chain holds every transfer that a payer was told is final, and only submitted ones."""

import struct
from functools import partial

from ..history import History, RecordKind, read_records
from ..protocol.encoding import decode
from ..protocol.transactions import read_transaction
from ..report import Report, Rule
from .chain import Outcomes

_SUBMITTED_PREFIX_LENGTH = 8 + 8 + 4 + 4
_REPORTED_FINAL_LAYOUT = struct.Struct("<Q32sQH")


def check_payers(history: History, outcomes: Outcomes, report: Report) -> None:
    read_submission = partial(read_transaction, chain_id=history.genesis.chain_id)
    # By transaction ID, the IDs that its receipts can have.
    submitted: dict[bytes, list[bytes]] = {}
    for path in history.load_paths:
        for kind, fields in read_records(path):
            if kind == RecordKind.SUBMITTED:
                item = decode(fields[_SUBMITTED_PREFIX_LENGTH:], read_submission)
                submitted[item.id] = item.list_receipt_ids(history.genesis.chain_id)
            elif kind == RecordKind.REPORTED_FINAL:
                time_us, transaction_id, height, code = _REPORTED_FINAL_LAYOUT.unpack(fields)
                report.counts["reported_final_count"] += 1
                outcome = outcomes.heights_and_codes.get(transaction_id)
                if outcome != (height, code):
                    report.add_violation(
                        Rule.LOST_TRANSFER,
                        f"{transaction_id.hex()} was reported at {history.format_time(time_us)} "
                        f"with height and code {height, code}, but the chain has {outcome}",
                    )
    executed_ids = outcomes.heights_and_codes.keys()
    report.counts["submitted_count"] = len(submitted)
    report.counts["unexecuted_count"] = sum(map(executed_ids.isdisjoint, submitted.values()))
    for transaction_id in executed_ids - {i for ids in submitted.values() for i in ids}:
        report.add_violation(Rule.UNSUBMITTED_TRANSFER, f"no payer sent {transaction_id.hex()}")
