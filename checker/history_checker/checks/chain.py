"""Replays the recorded chain, and verifies its handoffs and its finality."""

import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path

from ..history import History, RecordKind, decode_block_contents
from ..protocol.blocks import decode_transactions
from ..protocol.encoding import InvalidDataError, decode
from ..protocol.ledger import REWARD_ADDRESS, Ledger
from ..protocol.light_client import LightClient
from ..protocol.proofs import HandoffProof, read_proof
from ..protocol.statements import BlockId
from ..protocol.transactions import Receipt, ResultCode, verify_authorization
from ..report import Report, Rule
from .finality import FinalBlocks
from .votes import SignedStatements

# A recipient's address and lane.
Lane = tuple[bytes, int]


@dataclass
class Outcomes:
    """What the replay executed. It keeps whole receipts only for `consumer_addresses`."""

    consumer_addresses: set[bytes]
    heights_and_codes: dict[bytes, tuple[int, int]] = field(default_factory=dict)
    payment_counts: Counter[Lane] = field(default_factory=Counter)
    consumer_payments: defaultdict[Lane, list[tuple[BlockId, Receipt]]] = field(
        default_factory=lambda: defaultdict(list)
    )

    def add_transfer(self, block: BlockId, receipt: Receipt, report: Report) -> None:
        assert receipt.transfer is not None
        if receipt.id in self.heights_and_codes:
            report.add_violation(Rule.DOUBLE_EXECUTION, f"{receipt.id.hex()} recurs in {block}")
        self.heights_and_codes[receipt.id] = (block.height, receipt.code)
        if receipt.code == ResultCode.KEY_USED:
            report.counts["key_used_count"] += 1
        if receipt.code == ResultCode.SUCCESS:
            lane = (receipt.transfer.recipient, receipt.transfer.lane)
            self.payment_counts[lane] += 1
            if receipt.transfer.recipient in self.consumer_addresses:
                self.consumer_payments[lane].append((block, receipt))


def replay_chain(
    history: History,
    state_root_heights: range,
    outcomes: Outcomes,
    statements: SignedStatements,
    report: Report,
) -> Ledger | None:
    """Return the ledger after the last block, or `None` if a block is invalid."""
    ledger = Ledger(history.genesis, (history.directory / "allocations.bin").read_bytes())
    for height, contents in enumerate(history.read_chain_records(RecordKind.BLOCK), 1):
        try:
            block, batches = decode_block_contents(contents)
            for signed in ledger.verify_signatures(block):
                statements.add_statement(signed.statement, signed.signers)
            if height in state_root_heights:
                ledger.verify_state_root(block.header)
                report.counts["state_root_count"] += 1
            transactions = decode_transactions(history.genesis.chain_id, block, batches)
            receipts = ledger.execute_block(block, transactions)
        except InvalidDataError as error:
            report.add_violation(Rule.INVALID_BLOCK, f"block {height}: {error}")
            return None
        block_id = block.header.id
        for receipt in receipts:
            if receipt.transfer is not None and receipt.sender != REWARD_ADDRESS:
                outcomes.add_transfer(block_id, receipt, report)
        for operation in block.operations:
            if operation.is_evidence:
                evidence = f"{block_id} holds evidence: {operation.signed_statements[0].statement}"
                report.add_violation(Rule.CONFLICTING_STATEMENTS, evidence)
        report.counts.update(block_count=1, receipt_count=len(receipts))
    ledger.verify_supply()
    return ledger


def verify_transaction_signatures(
    directory: Path, worker_index: int, worker_count: int, sample_ratio: float
) -> Report:
    """Verify a seeded sample of the signatures in every `worker_count`-th block."""
    history, report = History(directory), Report()
    records = history.read_chain_records(RecordKind.BLOCK)
    for contents in islice(records, worker_index, None, worker_count):
        try:
            block, batches = decode_block_contents(contents)
            transactions = decode_transactions(history.genesis.chain_id, block, batches)
        except InvalidDataError:
            continue  # The replay reports it.
        generator = random.Random(f"{history.seed}/{block.header.height}")
        for item in transactions:
            if generator.random() < sample_ratio:
                report.counts["transaction_signature_count"] += len(item.signatures)
                if not verify_authorization(item):
                    evidence = f"{block.header.id}: {item.id.hex()} has an invalid signature"
                    report.add_violation(Rule.INVALID_BLOCK, evidence)
    return report


def check_chain_proofs(
    history: History,
    ledger: Ledger,
    blocks: FinalBlocks,
    statements: SignedStatements,
    report: Report,
) -> None:
    """Verify the `Proof` records, which must lead from genesis to the chain's last block."""
    client = LightClient(history.genesis, accepts_commit_certificates=True)
    parameters, proven_height = history.genesis.parameters, 0
    for index, encoding in enumerate(history.read_chain_records(RecordKind.PROOF)):
        origin = f"proof record {index}"
        try:
            proof = decode(encoding, read_proof)
            header = ledger.headers[-1]
            if isinstance(proof, HandoffProof):
                header = proof.finality.header
                if proof.finality.get_signing_term(parameters) == 0:  # The host restarted.
                    client = LightClient(history.genesis, accepts_commit_certificates=True)
            # These records have no time, so the clock checks use a timestamp of the chain.
            verification = client.verify_proof(proof, parameters.get_timestamp_ms(header))
        except InvalidDataError as error:
            report.add_violation(Rule.INVALID_PROOF, f"{origin}: {error}")
            return
        report.counts["handoff_count"] += isinstance(proof, HandoffProof)
        proven_height = max(proven_height, client.finalized.height)
        for final_header in verification.final_headers:
            blocks.check_node_block(final_header.id, origin, report)
        for certificate in verification.certificates:
            statements.add_statement(*certificate)
    if proven_height < ledger.headers[-1].height:
        evidence = f"the chain ends at {ledger.headers[-1].id}, its proofs at {proven_height}"
        report.add_violation(Rule.UNPROVEN_HEIGHT, evidence)
