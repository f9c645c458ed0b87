"""The switch to a scheduled protocol version while elections change the set."""

import pytest

from history_checker.protocol.genesis import decode_genesis
from history_checker.protocol.governance_state import GovernanceState
from history_checker.protocol.validator_set import Seat, ValidatorSet

from .test_vectors import CHAIN_2

KEYS = [bytes([index]) * 48 for index in range(4)]


@pytest.mark.parametrize(("version", "expected_versions"), [(3, [5, 5]), (4, [4, 5])])
def test_next_set_must_signal_from_version_4(version: int, expected_versions: list[int]) -> None:
    state = GovernanceState(decode_genesis(bytes.fromhex(CHAIN_2["genesis_encoding"])), version)
    state.schedule = (5, 1)
    sets = [ValidatorSet(Seat(key, 1) for key in KEYS if key != standby) for standby in KEYS]
    for term, expected_version in enumerate(expected_versions):
        state.signalling_keys |= sets[term].vote_keys
        state.end_term(term, sets[term], sets[term + 1], set(KEYS))
        assert state.protocol_version == expected_version
