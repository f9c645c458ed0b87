"""The rules of protocol version 2 that a valid chain cannot show."""

from collections.abc import Callable

import pytest

from history_checker.protocol.blocks import Block, decode_transactions, read_block
from history_checker.protocol.election import cap_stakes
from history_checker.protocol.encoding import InvalidDataError, decode
from history_checker.protocol.genesis import decode_genesis
from history_checker.protocol.ledger import Ledger
from history_checker.protocol.signatures import has_small_order
from history_checker.protocol.statements import BlockId, Vote
from history_checker.protocol.validator_set import Seat

from .test_vectors import CHAIN_2


def execute_altered_chain(alter_block: Callable[[Block], Block]) -> None:
    genesis = decode_genesis(bytes.fromhex(CHAIN_2["genesis_encoding"]))
    ledger = Ledger(genesis, bytes.fromhex(CHAIN_2["allocations_file"]))
    for case in CHAIN_2["blocks"]:
        block = decode(bytes.fromhex(case["block"]), read_block)
        batches = [bytes.fromhex(batch) for batch in case["batches"]]
        transactions = decode_transactions(genesis.chain_id, block, batches)
        ledger.execute_block(alter_block(block), transactions)


def remove_attestations(block: Block) -> Block:
    return block._replace(attestations=[])


def replace_attested_sources(block: Block) -> Block:
    rival = BlockId(block.header.height - 1, bytes(32))
    attestations = [a._replace(vote=Vote(0, rival, a.vote.target)) for a in block.attestations]
    return block._replace(attestations=attestations)


def lower_version(block: Block) -> Block:
    return block._replace(header=block.header._replace(protocol_version=1))


def signal_unscheduled_version(block: Block) -> Block:
    return block._replace(header=block.header._replace(extension_hash=b"\1" * 32))


@pytest.mark.parametrize(
    ("alter_block", "expected_message"),
    [
        (remove_attestations, "the lag rule needs 1"),
        (replace_attested_sources, "is not an ancestor"),
        (lower_version, "protocol_version is 1, expected 2"),
        (signal_unscheduled_version, "extension_hash"),
    ],
)
def test_invalid_block_is_refused(
    alter_block: Callable[[Block], Block], expected_message: str
) -> None:
    with pytest.raises(InvalidDataError, match=expected_message):
        execute_altered_chain(alter_block)


@pytest.mark.parametrize(
    ("stakes", "expected"),
    [([5, 5, 5, 5], [5, 5, 5, 5]), ([100, 10, 10, 10], [14, 10, 10, 10]), ([9, 9, 1, 1], [1] * 4)],
)
def test_no_seat_holds_a_third(stakes: list[int], expected: list[int]) -> None:
    assert [seat.stake for seat in cap_stakes([Seat(b"", stake) for stake in stakes])] == expected


@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("00" * 32, True),
        ("ee" + "ff" * 30 + "7f", True),
        ("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa", True),
        ("58" + "66" * 31, False),
    ],
)
def test_small_order_keys(key: str, expected: bool) -> None:
    assert has_small_order(bytes.fromhex(key)) == expected
