"""The boundaries of the conflict rule."""

import pytest

from history_checker.checks.votes import find_conflicts
from history_checker.protocol.statements import (
    BlockId,
    Commit,
    Proposal,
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
    assert is_conflicting(first, second) == is_conflicting(second, first) == expected
    assert len(find_conflicts({first, second})) == int(expected)
