"""P1, P3 and P5 for the fleet: verifies every message again, with one verifier per terminal."""

import copy
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from ..history import History, RecordKind, read_records
from ..protocol import proofs
from ..protocol.encoding import InvalidDataError, Reader, decode, require
from ..protocol.light_client import LightClient, Verification
from ..protocol.statements import Statement
from ..protocol.transactions import Receipt, ResultCode
from ..report import Report, Rule
from .chain import Lane
from .finality import FinalBlocks

_VERIFIED_PREFIX = struct.Struct("<QIIQI")
_ANCHORED_FIELDS = struct.Struct("<IQQ")
_MESSAGE_READERS: dict[int, Callable[[Reader], proofs.Proof]] = {
    1: proofs.read_payment,
    2: proofs.read_handoff,
    3: proofs.read_finality,
    4: lambda reader: decode(reader.read_bytes(), proofs.read_catch_up_page),
    5: proofs.read_account,
    7: proofs.read_multiproof,
}


@dataclass
class _Terminal:
    """`client` is the newest trusted state, and `states` has each state that a proof led to."""

    client: LightClient
    states: dict[tuple[int, int], LightClient] = field(default_factory=dict)
    anchor: tuple[int, int] | None = None
    reported_height: int = 0
    lane: Lane | None = None
    last_sequence: int = 0


@dataclass
class FleetResult:
    """`last_sequences` has the lane and the last released sequence number of each terminal."""

    report: Report = field(default_factory=Report)
    last_sequences: list[tuple[Lane, int]] = field(default_factory=list)
    certificates: set[tuple[Statement, tuple[bytes, ...]]] = field(default_factory=set)


def _get_position(client: LightClient) -> tuple[int, int]:
    return client.finalized.height, max(client.sets)


def _verify_proof(terminal: _Terminal, proof: proofs.Proof, now_ms: int) -> Verification:
    """Apply `proof` to a copy of the state that the terminal used, and keep the result."""
    terminal.states[_get_position(terminal.client)] = terminal.client
    anchor, terminal.anchor = terminal.anchor or _get_position(terminal.client), None
    require(anchor in terminal.states, f"no proof has led to the height and term {anchor}")
    client = copy.copy(terminal.states[anchor])
    verification = client.verify_proof(proof, now_ms)
    terminal.states[_get_position(client)] = client
    terminal.client = max(terminal.client, client, key=_get_position)
    return verification


def _read_message(reader: Reader) -> proofs.Proof:
    kind = reader.read_u8()
    require(kind in _MESSAGE_READERS, f"unknown message kind {kind}")
    return _MESSAGE_READERS[kind](reader)


def _check_release(terminal: _Terminal, receipt: Receipt, origin: str, report: Report) -> None:
    """`receipt` is proven for a block of the replayed chain, so it equals the replayed receipt."""
    report.counts["release_count"] += 1
    lane = receipt.transfer and (receipt.transfer.recipient, receipt.transfer.lane)
    terminal.lane = terminal.lane or lane
    sequence, expected = receipt.incoming_sequence, terminal.last_sequence + 1
    if receipt.code != ResultCode.SUCCESS or lane != terminal.lane:
        evidence = f"{origin} released {receipt.id.hex()}, which did not pay its lane"
        report.add_violation(Rule.WRONG_RELEASE, evidence)
        return
    if sequence != expected:
        rule = Rule.DOUBLE_RELEASE if sequence < expected else Rule.MISSING_RELEASE
        report.add_violation(rule, f"{origin} released sequence {sequence}, expected {expected}")
    terminal.last_sequence = max(terminal.last_sequence, sequence)


def _check_message(
    terminal: _Terminal,
    message: bytes,
    now_ms: int,
    origin: str,
    blocks: FinalBlocks,
    result: FleetResult,
) -> None:
    report = result.report
    try:
        proof = decode(message, _read_message)
        verification = _verify_proof(terminal, proof, now_ms)
    except InvalidDataError as error:
        report.add_violation(Rule.INVALID_PROOF, f"{origin} accepted message {message[0]}: {error}")
        return
    report.counts["fleet_proof_count"] += 1
    if terminal.reported_height != terminal.client.finalized.height:
        report.add_violation(
            Rule.UNPROVEN_HEIGHT,
            f"{origin} has finalized_height {terminal.reported_height}, "
            f"but its proofs give {terminal.client.finalized.height}",
        )
    for header in verification.final_headers:
        blocks.check_client_block(header.id, origin, report)
    result.certificates.update(verification.certificates)
    if isinstance(proof, proofs.PaymentProof):
        for item in proof.receipts:
            _check_release(terminal, item.receipt, origin, report)


def check_fleet(
    directory: Path, worker_index: int, worker_count: int, blocks: FinalBlocks
) -> FleetResult:
    """Check the terminals whose index modulo `worker_count` is `worker_index`."""
    history, result = History(directory), FleetResult()
    terminals: dict[int, _Terminal] = {}
    for path in history.fleet_paths:
        for kind, fields in read_records(path):
            if kind == RecordKind.ANCHORED:
                index, height, term = _ANCHORED_FIELDS.unpack(fields)
                if index in terminals:
                    terminals[index].anchor = (height, term)
            if kind != RecordKind.VERIFIED:
                continue
            time_us, index, _, height, _ = _VERIFIED_PREFIX.unpack_from(fields)
            if index % worker_count != worker_index:
                continue
            if index not in terminals:
                client = LightClient(history.genesis, history.accepts_commit_certificates)
                terminals[index] = _Terminal(client)
            terminal, origin = (
                terminals[index],
                f"terminal {index} at {history.format_time(time_us)}",
            )
            if height < terminal.reported_height:
                evidence = f"{origin} fell from height {terminal.reported_height} to {height}"
                result.report.add_violation(Rule.FALLING_HEIGHT, evidence)
            terminal.reported_height = height
            message = fields[_VERIFIED_PREFIX.size :]
            _check_message(terminal, message, time_us // 1000, origin, blocks, result)
    result.last_sequences = [(t.lane, t.last_sequence) for t in terminals.values() if t.lane]
    return result
