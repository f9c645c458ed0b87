"""Each kind of tampering with blocks, proofs, votes or releases violates exactly its rules."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest
from py_arkworks_bls12381 import G2Point, Scalar

from history_checker.checks.votes import parse_statement
from history_checker.history import RecordKind, decode_block_contents
from history_checker.protocol.blocks import HEADER_LAYOUT
from history_checker.protocol.encoding import ZERO, Domain, compute_hash, encode_u64
from history_checker.protocol.signatures import STATEMENT_TAG
from history_checker.protocol.statements import BlockId, Checkpoint, Proposal, Statement, Vote
from history_checker.report import Rule
from history_checker.runner import check_history

from .tampering import CHAIN_FILE, HistoryEditor
from .test_vectors import ENCODINGS, VOTE_KEY

# Offsets in a `Verified` record.
TERMINAL_INDEX = slice(9, 13)
FINALIZED_HEIGHT = slice(17, 25)
MESSAGE_KIND = 29
PAYMENT_KIND = 1

# The test vectors publish the secret key of this validator.
SIGNER_TRACE = "traces/validator-0.jsonl"


def get_payments(records: list[bytearray]) -> list[bytearray]:
    """Return the `Payment` records of one terminal."""
    payments = [record for record in records if record[MESSAGE_KIND] == PAYMENT_KIND]
    return [r for r in payments if r[TERMINAL_INDEX] == payments[0][TERMINAL_INDEX]]


def get_records(records: list[bytearray], kind: RecordKind) -> list[bytearray]:
    return [record for record in records if record[0] == kind]


def sign_statement(editor: HistoryEditor, statement: Statement) -> bytes:
    message = Domain.STATEMENT.to_bytes() + editor.history.genesis.chain_id + statement.encode()
    secret_key = Scalar(int(ENCODINGS["vote_key"]["secret_key"], 16))
    return (G2Point.hash_to_curve(message, STATEMENT_TAG) * secret_key).to_compressed_bytes()


def add_signed_statement(editor: HistoryEditor, statement: Statement) -> None:
    with editor.edit_lines(SIGNER_TRACE) as trace:
        trace.append(
            {
                "time_us": editor.get_time_us(17),
                "event": "signed",
                "vote_key": VOTE_KEY.hex(),
                "statement": statement.encode().hex(),
                "signature": sign_statement(editor, statement).hex(),
            }
        )


def get_signed_statements(editor: HistoryEditor) -> list[Statement]:
    trace = editor.history.read_trace("validator-0")
    return [parse_statement(event) for event in trace if event["event"] == "signed"]


def test_accepts_recorded_history(editor: HistoryEditor) -> None:
    report = check_history(editor.directory, worker_count=2)
    assert report.examples == {}
    expected_counts = {
        "block_count": 53,
        "state_root_count": 53,
        "handoff_count": 4,
        "checkpoint_certificate_count": 1,
        "commit_certificate_count": 40,
        "reported_final_count": 188,
        "release_count": 136,
        "consumer_release_count": 52,
    }
    assert {name: report.counts[name] for name in expected_counts} == expected_counts


def test_command_reports_missing_file(editor: HistoryEditor) -> None:
    (editor.directory / "load-0.records").unlink()
    command = [sys.executable, "-m", "history_checker", str(editor.directory), "--json"]
    result = subprocess.run(command, capture_output=True, cwd=Path(__file__).parents[1])
    (violation,) = json.loads(result.stdout)["violations"]
    assert (result.returncode, violation["rule"]) == (1, "history/invalid")
    assert "load-0.records" in violation["examples"][0]


@pytest.mark.parametrize("offset", [9, 41, 49], ids=["id", "height", "code"])
def test_rejects_lost_final_transfer(editor: HistoryEditor, offset: int) -> None:
    with editor.edit_records("load-0.records") as records:
        get_records(records, RecordKind.REPORTED_FINAL)[5][offset] ^= 1
    assert editor.find_violated_rules() == {Rule.LOST_TRANSFER}


def test_rejects_unsubmitted_transfer(editor: HistoryEditor) -> None:
    with editor.edit_records("load-0.records") as records:
        get_records(records, RecordKind.SUBMITTED)[5][70] ^= 1
    assert editor.find_violated_rules() == {Rule.UNSUBMITTED_TRANSFER}


def test_rejects_chain_without_its_last_blocks(editor: HistoryEditor) -> None:
    with editor.edit_records(CHAIN_FILE) as records:
        for record in get_records(records, RecordKind.BLOCK)[-4:]:
            records.remove(record)
    assert editor.find_violated_rules() == {Rule.LOST_BLOCK, Rule.LOST_TRANSFER}


def test_rejects_chain_without_finality_proof(editor: HistoryEditor) -> None:
    with editor.edit_records(CHAIN_FILE) as records:
        records.remove(get_records(records, RecordKind.PROOF)[-1])
    assert editor.find_violated_rules() == {Rule.UNPROVEN_HEIGHT}


def test_rejects_changed_transaction(editor: HistoryEditor) -> None:
    with editor.edit_records(CHAIN_FILE) as records:
        max(records, key=len)[-80] ^= 1
    assert editor.find_violated_rules() == {Rule.INVALID_BLOCK}


@pytest.mark.parametrize(
    "field", ["receipts_root", "state_root", "history_root", "elected_set_hash"]
)
def test_rejects_wrong_field_in_correctly_signed_header(editor: HistoryEditor, field: str) -> None:
    proposed = {s.block_hash for s in get_signed_statements(editor) if isinstance(s, Proposal)}
    with editor.edit_records(CHAIN_FILE) as records:
        for record in get_records(records, RecordKind.BLOCK):
            block, _ = decode_block_contents(bytes(record[5:]))
            if block.header.hash in proposed:
                break
        header = record[5 : 5 + HEADER_LAYOUT.size].replace(getattr(block.header, field), ZERO)
        block_hash = compute_hash(Domain.HEADER, bytes(header))
        signature = sign_statement(editor, Proposal(block.header.slot, block_hash))
        record[5 : 5 + HEADER_LAYOUT.size] = header
        record[:] = record.replace(block.proposer_signature, signature)
    (example,) = check_history(editor.directory, worker_count=1).examples[Rule.INVALID_BLOCK]
    assert example.startswith(f"block {block.header.height}: {field} is {ZERO.hex()}")


def test_rejects_missing_handoff(editor: HistoryEditor) -> None:
    with editor.edit_records(CHAIN_FILE) as records:
        records.remove(get_records(records, RecordKind.PROOF)[1])
    assert editor.find_violated_rules() == {Rule.INVALID_PROOF}


def test_rejects_forged_handoff(editor: HistoryEditor) -> None:
    with editor.edit_records(CHAIN_FILE) as records:
        get_records(records, RecordKind.PROOF)[1][-2] ^= 1
    assert editor.find_violated_rules() == {Rule.INVALID_PROOF}


@pytest.mark.parametrize("offset", [60, 420, -10], ids=["header", "signature", "receipt path"])
def test_rejects_forged_payment_proof(editor: HistoryEditor, offset: int) -> None:
    with editor.edit_records("fleet-0.records") as records:
        payment = get_payments(records)[-1]
        forged = payment.copy()
        forged[offset] ^= 1
        records.insert(records.index(payment), forged)
    assert editor.find_violated_rules() == {Rule.INVALID_PROOF}


def test_rejects_commit_certificate_without_opt_in(editor: HistoryEditor) -> None:
    with editor.edit_json("manifest.json") as manifest:
        manifest["finality"] = "direct-child"
    assert Rule.INVALID_PROOF in editor.find_violated_rules()


def test_rejects_falling_terminal_height(editor: HistoryEditor) -> None:
    with editor.edit_records("fleet-0.records") as records:
        get_payments(records)[-1][FINALIZED_HEIGHT] = encode_u64(1)
    assert editor.find_violated_rules() == {Rule.FALLING_HEIGHT, Rule.UNPROVEN_HEIGHT}


def test_rejects_falling_node_height(editor: HistoryEditor) -> None:
    with editor.edit_lines("traces/gateway-0.jsonl") as trace:
        first, *_, last = editor.select_events(trace, "finalized", 12, 16)
        last["block"] = first["block"]
    assert editor.find_violated_rules() == {Rule.FALLING_HEIGHT}


def test_rejects_final_block_lost_in_restart(editor: HistoryEditor) -> None:
    with editor.edit_lines("traces/validator-1.jsonl") as trace:
        editor.select_events(trace, "started", 1, 5)[0]["finalized"] = trace[0]["finalized"]
    assert editor.find_violated_rules() == {Rule.LOST_BLOCK}


@pytest.mark.parametrize("kind", ["finalized", "committed"])
def test_rejects_conflicting_final_block(editor: HistoryEditor, kind: str) -> None:
    with editor.edit_lines("traces/gateway-0.jsonl") as trace:
        editor.select_events(trace, kind, 12, 16)[0]["block"]["hash"] = ZERO.hex()
    assert editor.find_violated_rules() == {Rule.CONFLICTING_BLOCK}


def test_rejects_double_vote_that_only_an_attestation_shows(editor: HistoryEditor) -> None:
    votes = [s for s in get_signed_statements(editor) if isinstance(s, Vote)][:8]
    with editor.edit_lines(SIGNER_TRACE) as trace:
        trace[:] = [event for event in trace if event["event"] != "signed"]
    for vote in votes:
        add_signed_statement(editor, replace(vote, target=BlockId(vote.target.height, ZERO)))
    assert editor.find_violated_rules() == {Rule.CONFLICTING_STATEMENTS}


def test_rejects_double_checkpoint(editor: HistoryEditor) -> None:
    add_signed_statement(editor, Checkpoint(0, BlockId(0, ZERO), 0, ZERO))
    assert editor.find_violated_rules() == {Rule.CONFLICTING_STATEMENTS}


def test_rejects_surrounding_vote(editor: HistoryEditor) -> None:
    add_signed_statement(editor, Vote(0, BlockId(1, ZERO), BlockId(99, ZERO)))
    assert editor.find_violated_rules() == {Rule.CONFLICTING_STATEMENTS}


def test_rejects_forged_trace_signature(editor: HistoryEditor) -> None:
    with editor.edit_lines(SIGNER_TRACE) as trace:
        first, *_, last = editor.select_events(trace, "signed", 0, 5)
        first["signature"] = last["signature"]
    assert editor.find_violated_rules() == {Rule.INVALID_HISTORY}


def test_rejects_double_release_in_fleet(editor: HistoryEditor) -> None:
    with editor.edit_records("fleet-0.records") as records:
        payment = get_payments(records)[3]
        records.insert(records.index(payment), payment)
    assert editor.find_violated_rules() == {Rule.DOUBLE_RELEASE}


@pytest.mark.parametrize("index", [2, -1])
def test_rejects_missing_release_in_fleet(editor: HistoryEditor, index: int) -> None:
    with editor.edit_records("fleet-0.records") as records:
        records.remove(get_payments(records)[index])
    assert editor.find_violated_rules() == {Rule.MISSING_RELEASE}


@pytest.mark.parametrize("rows", ["payments", "announcements"])
def test_rejects_double_release_in_terminal_process(editor: HistoryEditor, rows: str) -> None:
    with editor.edit_json("consumers/terminal-0.json") as consumer:
        consumer[rows].append(consumer[rows][0])
    assert editor.find_violated_rules() == {Rule.DOUBLE_RELEASE}


@pytest.mark.parametrize(("is_killed", "index"), [(False, -1), (True, -1), (True, 0)])
def test_only_stopped_terminal_may_lack_last_payments(
    editor: HistoryEditor, is_killed: bool, index: int
) -> None:
    if is_killed:
        editor.add_fault(17, "kill", ["terminal-0"])
    with editor.edit_json("consumers/terminal-0.json") as consumer:
        del consumer["payments"][index]
        consumer["announcements"] = []
    expected = set() if is_killed and index == -1 else {Rule.MISSING_RELEASE}
    assert editor.find_violated_rules() == expected


def test_rejects_release_of_unknown_payment(editor: HistoryEditor) -> None:
    with editor.edit_json("consumers/terminal-0.json") as consumer:
        consumer["payments"].append(consumer["payments"][0] | {"id": ZERO.hex(), "sequence": 999})
    assert editor.find_violated_rules() == {Rule.LOST_TRANSFER}


def test_rejects_parked_valid_payment(editor: HistoryEditor) -> None:
    with editor.edit_json("consumers/terminal-0.json") as consumer:
        consumer["payments"][0]["parked_reason"] = "unknown_invoice"
    assert editor.find_violated_rules() == {Rule.WRONG_RELEASE}


@pytest.mark.parametrize("payout_count", [0, 2])
def test_rejects_missing_or_double_payout(editor: HistoryEditor, payout_count: int) -> None:
    with editor.edit_json("consumers/bridge.json") as bridge:
        bridge["partner_balances"][0]["amount"] *= payout_count
    assert editor.find_violated_rules() == {Rule.WRONG_PAYOUT}
