"""The statements that validators sign, and the rule for conflicts between them."""

from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

from .encoding import InvalidDataError, Reader, encode_u64


class BlockId(NamedTuple):
    height: int
    hash: bytes

    def encode(self) -> bytes:
        return encode_u64(self.height) + self.hash

    def __repr__(self) -> str:
        return f"block {self.height} ({self.hash.hex()[:16]})"


@dataclass(frozen=True, slots=True)
class Vote:
    term: int
    source: BlockId
    target: BlockId

    def encode(self) -> bytes:
        return b"\0" + encode_u64(self.term) + self.source.encode() + self.target.encode()


@dataclass(frozen=True, slots=True)
class Commit:
    term: int
    block: BlockId

    def encode(self) -> bytes:
        return b"\1" + encode_u64(self.term) + self.block.encode()


@dataclass(frozen=True, slots=True)
class Proposal:
    slot: int
    block_hash: bytes

    def encode(self) -> bytes:
        return b"\2" + encode_u64(self.slot) + self.block_hash


@dataclass(frozen=True, slots=True)
class Checkpoint:
    term: int
    root: BlockId
    root_slot: int
    validator_set_hash: bytes

    def encode(self) -> bytes:
        return b"\3" + self.encode_fields()

    def encode_fields(self) -> bytes:
        return (
            encode_u64(self.term)
            + self.root.encode()
            + encode_u64(self.root_slot)
            + self.validator_set_hash
        )


class RoundKind(IntEnum):
    PROPOSAL = 7
    ACK = 8
    LOCK = 9


@dataclass(frozen=True, slots=True)
class RoundStatement:
    kind: RoundKind
    term: int
    round: int
    block: BlockId

    def encode(self) -> bytes:
        position = encode_u64(self.term) + encode_u64(self.round)
        return self.kind.to_bytes() + position + self.block.encode()


@dataclass(frozen=True, slots=True)
class OpaqueStatement:
    """A fence nonce, a version 1 ack or a network key. None conflicts with any statement."""

    encoding: bytes

    def encode(self) -> bytes:
        return self.encoding


Statement = Vote | Commit | Proposal | Checkpoint | RoundStatement | OpaqueStatement

FENCE_NONCE_TAG = 4
_OPAQUE_LENGTHS = {FENCE_NONCE_TAG: 32, 5: 56, 6: 32}


def read_block_id(reader: Reader) -> BlockId:
    return BlockId(reader.read_u64(), reader.read_hash())


def read_vote(reader: Reader) -> Vote:
    return Vote(reader.read_u64(), read_block_id(reader), read_block_id(reader))


def read_checkpoint(reader: Reader) -> Checkpoint:
    return Checkpoint(
        reader.read_u64(), read_block_id(reader), reader.read_u64(), reader.read_hash()
    )


def read_statement(reader: Reader) -> Statement:
    match tag := reader.read_u8():
        case 0:
            return read_vote(reader)
        case 1:
            return Commit(reader.read_u64(), read_block_id(reader))
        case 2:
            return Proposal(reader.read_u64(), reader.read_hash())
        case 3:
            return read_checkpoint(reader)
        case RoundKind.PROPOSAL | RoundKind.ACK | RoundKind.LOCK:
            term, round_number = reader.read_u64(), reader.read_u64()
            return RoundStatement(RoundKind(tag), term, round_number, read_block_id(reader))
    if tag not in _OPAQUE_LENGTHS:
        raise InvalidDataError(f"unknown statement tag {tag}")
    return OpaqueStatement(tag.to_bytes() + reader.read_fixed(_OPAQUE_LENGTHS[tag]))


def get_exclusive_position(statement: Statement) -> tuple[object, ...] | None:
    """Return the position at which a key may sign only one statement, if there is one."""
    match statement:
        case Vote():
            return (Vote, statement.term, statement.target.height)
        case Commit():
            return (Commit, statement.term, statement.block.height)
        case Proposal():
            return (Proposal, statement.slot)
        case Checkpoint():
            return (Checkpoint, statement.term)
    return None


def is_surrounding(outer: Statement, inner: Statement) -> bool:
    """Return whether `outer` is a vote that strictly spans the vote or commit `inner`."""
    if not isinstance(outer, Vote) or not isinstance(inner, Vote | Commit):
        return False
    low, high = (inner.source, inner.target) if isinstance(inner, Vote) else (inner.block,) * 2
    return (
        outer.term == inner.term
        and outer.source.height < low.height
        and high.height < outer.target.height
    )


def get_block_claim(statement: Statement) -> tuple[tuple[object, ...], BlockId] | None:
    """Return the position that version 2's conflicts compare, and the block named for it."""
    match statement:
        case Vote():
            return (Vote, statement.term, statement.source.height), statement.source
        case Commit():
            return (Vote, statement.term, statement.block.height), statement.block
        case RoundStatement():
            is_proposal = statement.kind == RoundKind.PROPOSAL
            return (RoundStatement, is_proposal, statement.term, statement.round), statement.block
    return None


def _names_rival_blocks(first: Statement, second: Statement) -> bool:
    claim, other = get_block_claim(first), get_block_claim(second)
    return bool(claim and other and claim[0] == other[0] and claim[1] != other[1])


def _get_kinds(*statements: Statement) -> set[object]:
    return {s.kind if isinstance(s, RoundStatement) else type(s) for s in statements}


def is_conflicting(first: Statement, second: Statement, protocol_version: int) -> bool:
    """Return whether the pair is slashable in a block of `protocol_version`."""
    position = get_exclusive_position(first)
    if position is not None and position == get_exclusive_position(second):
        return first != second
    is_new_pair = _get_kinds(first, second) in ({Vote, Commit}, {RoundKind.PROPOSAL})
    if protocol_version >= 2 and is_new_pair and _names_rival_blocks(first, second):
        return True
    return is_surrounding(first, second) or is_surrounding(second, first)


def is_breaking_lock(first: Statement, second: Statement) -> bool:
    """Return whether one is a lock, and the other locks or acks another block in its round.

    The signer rule forbids that, although it is not slashable.
    """
    return RoundKind.LOCK in _get_kinds(first, second) and _names_rival_blocks(first, second)
