"""P1: no key signs two conflicting statements, in a trace, a block or a certificate."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import combinations

from ..history import JsonObject
from ..protocol.encoding import decode
from ..protocol.signatures import verify_statement
from ..protocol.statements import (
    Commit,
    Statement,
    Vote,
    get_block_claim,
    get_exclusive_position,
    is_breaking_lock,
    is_conflicting,
    is_surrounding,
    read_statement,
)
from ..report import Report, Rule

# The pairs of vote key and signature for one statement.
Signatures = set[tuple[bytes, bytes]]


def parse_statement(event: JsonObject) -> Statement:
    return decode(bytes.fromhex(event["statement"]), read_statement)


class SignedStatements:
    def __init__(self) -> None:
        self._statements_by_key: defaultdict[bytes, set[Statement]] = defaultdict(set)
        self.trace_signatures: defaultdict[Statement, Signatures] = defaultdict(set)

    def add_statement(self, statement: Statement, signers: Iterable[bytes]) -> None:
        for vote_key in signers:
            self._statements_by_key[vote_key].add(statement)

    def add_trace(self, trace: list[JsonObject]) -> None:
        for event in trace:
            if event["event"] == "signed":
                statement, vote_key = parse_statement(event), bytes.fromhex(event["vote_key"])
                self.add_statement(statement, [vote_key])
                self.trace_signatures[statement].add((vote_key, bytes.fromhex(event["signature"])))

    def check_conflicts(self, report: Report) -> None:
        for vote_key, statements in self._statements_by_key.items():
            report.counts["signed_statement_count"] += len(statements)
            for first, second in find_conflicts(statements):
                evidence = f"key {vote_key.hex()[:16]} signed {first} and {second}"
                report.add_violation(Rule.CONFLICTING_STATEMENTS, evidence)


def find_conflicts(statements: set[Statement]) -> list[tuple[Statement, Statement]]:
    """Return the pairs that protocol version 2 forbids one key to sign."""
    conflicts = []
    by_claim: defaultdict[tuple[object, ...], list[Statement]] = defaultdict(list)
    by_position: dict[tuple[object, ...], Statement] = {}
    by_term: defaultdict[int, list[Vote | Commit]] = defaultdict(list)
    for statement in statements:
        position = get_exclusive_position(statement)
        if position is not None and by_position.setdefault(position, statement) != statement:
            conflicts.append((by_position[position], statement))
        if isinstance(statement, Vote | Commit):
            by_term[statement.term].append(statement)
        if claim := get_block_claim(statement):
            by_claim[claim[0]].append(statement)
    for pair in (pair for group in by_claim.values() for pair in combinations(group, 2)):
        is_new_conflict = is_conflicting(*pair, 2) and not is_conflicting(*pair, 1)
        if is_new_conflict or is_breaking_lock(*pair):
            conflicts.append(pair)
    for outer in statements:
        # Only a vote that skips a height can surround another statement.
        if isinstance(outer, Vote) and outer.target.height > outer.source.height + 1:
            conflicts += [(outer, s) for s in by_term[outer.term] if is_surrounding(outer, s)]
    return conflicts


def verify_trace_signatures(chain_id: bytes, items: list[tuple[Statement, Signatures]]) -> Report:
    """Verify the signatures of each statement as one aggregate."""
    report = Report()
    for statement, pairs in items:
        vote_keys, signatures = zip(*pairs, strict=True)
        report.counts["trace_signature_count"] += len(pairs)
        if not verify_statement(chain_id, statement.encode(), vote_keys, signatures):
            report.add_violation(Rule.INVALID_HISTORY, f"a trace's signature of {statement} is bad")
    return report
