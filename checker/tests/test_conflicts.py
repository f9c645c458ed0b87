"""The boundaries of the conflict rule."""

import pytest

from history_checker.checks.votes import find_conflicts
from history_checker.protocol.statements import (
    BlockId,
    Commit,
    Proposal,
    RoundKind,
    RoundStatement,
    Statement,
    Vote,
    is_conflicting,
)


def build_vote(source_height: int, target_height: int, term: int = 0) -> Vote:
    return Vote(term, BlockId(source_height, b"a"), BlockId(target_height, b"a"))


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (build_vote(1, 2), build_vote(1, 2), False),
        (build_vote(1, 3), build_vote(2, 3), True),
        (build_vote(1, 3), build_vote(2, 3, term=1), False),
        (build_vote(1, 4), build_vote(2, 3), True),
        (build_vote(1, 4), build_vote(1, 3), False),
        (build_vote(1, 4), build_vote(2, 5), False),
        (build_vote(1, 4), build_vote(2, 3, term=1), False),
        (build_vote(1, 3), Commit(0, BlockId(2, b"a")), True),
        (build_vote(1, 3), Commit(0, BlockId(1, b"a")), False),
        (build_vote(1, 3), Commit(0, BlockId(3, b"a")), False),
        (Commit(0, BlockId(2, b"a")), Commit(0, BlockId(2, b"b")), True),
        (Commit(0, BlockId(2, b"a")), Commit(1, BlockId(2, b"b")), False),
        (Proposal(7, b"a"), Proposal(7, b"b"), True),
        (Proposal(7, b"a"), Proposal(8, b"b"), False),
    ],
)
def test_conflict_rule(first: Statement, second: Statement, expected: bool) -> None:
    for version in (1, 2):
        assert is_conflicting(first, second, version) == expected
        assert is_conflicting(second, first, version) == expected
    assert len(find_conflicts({first, second})) == int(expected)


def build_round_statement(kind: RoundKind, block_hash: bytes, round_number: int = 5) -> Statement:
    return RoundStatement(kind, 0, round_number, BlockId(1, block_hash))


PROPOSAL, ACK, LOCK = (build_round_statement(kind, b"a") for kind in RoundKind)


@pytest.mark.parametrize(
    ("first", "second", "is_slashable", "is_forbidden"),
    [
        (build_vote(1, 2), Commit(0, BlockId(1, b"b")), True, True),
        (build_vote(1, 2), Commit(1, BlockId(1, b"b")), False, False),
        (build_vote(1, 2), Commit(0, BlockId(2, b"b")), False, False),
        (PROPOSAL, build_round_statement(RoundKind.PROPOSAL, b"b"), True, True),
        (PROPOSAL, build_round_statement(RoundKind.PROPOSAL, b"b", 6), False, False),
        (PROPOSAL, build_round_statement(RoundKind.LOCK, b"b"), False, False),
        (ACK, build_round_statement(RoundKind.ACK, b"b"), False, False),
        (LOCK, ACK, False, False),
        (LOCK, build_round_statement(RoundKind.ACK, b"b"), False, True),
        (LOCK, build_round_statement(RoundKind.ACK, b"b", 6), False, False),
        (LOCK, build_round_statement(RoundKind.LOCK, b"b"), False, True),
    ],
)
def test_rules_of_version_2(
    first: Statement, second: Statement, is_slashable: bool, is_forbidden: bool
) -> None:
    assert not is_conflicting(first, second, 1)
    assert is_conflicting(first, second, 2) == is_conflicting(second, first, 2) == is_slashable
    assert len(find_conflicts({first, second})) == int(is_forbidden)
