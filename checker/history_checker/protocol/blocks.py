"""Headers, blocks and their operations."""

import struct
from functools import lru_cache
from typing import NamedTuple

from .encoding import Domain, Reader, compute_hash, decode, require
from .statements import (
    FENCE_NONCE_TAG,
    BlockId,
    Checkpoint,
    OpaqueStatement,
    Statement,
    Vote,
    is_conflicting,
    read_checkpoint,
    read_statement,
    read_vote,
)
from .transactions import Transaction, read_transaction
from .validator_set import MAX_SEAT_COUNT, QuorumSignature, read_quorum_signature

MAX_BATCH_COUNT = 2048
MAX_BATCH_SIZE = 1_310_724
MAX_BATCH_WEIGHT = 2048
MAX_OPERATION_COUNT = 128
MAX_ATTESTATION_COUNT = 16
MAX_CACHED_HEADER_COUNT = 4096

HEADER_LAYOUT = struct.Struct("<HQQ32sQ32sH" + "32s" * 8)


class Header(NamedTuple):
    """The header's fields in their encoded order, followed by two derived values."""

    protocol_version: int
    height: int
    slot: int
    parent_hash: bytes
    source_height: int
    source_hash: bytes
    proposer: int
    body_root: bytes
    receipts_root: bytes
    state_root: bytes
    history_root: bytes
    validator_set_hash: bytes
    elected_set_hash: bytes
    extension_hash: bytes
    attestations_root: bytes
    encoding: bytes
    hash: bytes

    @property
    def id(self) -> BlockId:
        return BlockId(self.height, self.hash)

    def get_checkpoint(self, term: int) -> Checkpoint:
        """Return the checkpoint of `term`, whose root is this header."""
        return Checkpoint(term, self.id, self.slot, self.elected_set_hash)


class Attestation(NamedTuple):
    vote: Vote
    signature: QuorumSignature


class SignedStatement(NamedTuple):
    statement: Statement
    signers: tuple[bytes, ...]
    signature: bytes


class Operation(NamedTuple):
    """Evidence has one or two statements. The other kinds have one, with a single signer."""

    is_evidence: bool
    signed_statements: tuple[SignedStatement, ...]

    def get_offenders(self, protocol_version: int) -> list[bytes]:
        first, last = self.signed_statements[0], self.signed_statements[-1]
        if len(self.signed_statements) == 1:
            return list(first.signers) if isinstance(first.statement, Checkpoint) else []
        if not is_conflicting(first.statement, last.statement, protocol_version):
            return []
        return [key for key in first.signers if key in last.signers]


class Block(NamedTuple):
    header: Header
    attestations: list[Attestation]
    batch_digests: list[bytes]
    operations: list[Operation]
    proposer_signature: bytes


@lru_cache(MAX_CACHED_HEADER_COUNT)
def decode_header(encoding: bytes) -> Header:
    block_hash = compute_hash(Domain.HEADER, encoding)
    return Header._make((*HEADER_LAYOUT.unpack(encoding), encoding, block_hash))


def read_header(reader: Reader) -> Header:
    return decode_header(reader.read_fixed(HEADER_LAYOUT.size))


def _read_signed_statement(reader: Reader) -> SignedStatement:
    statement = read_statement(reader)
    signers = reader.read_list(lambda r: r.read_fixed(48))
    require(len(signers) <= MAX_SEAT_COUNT, f"the statement has {len(signers)} signers")
    require(signers == sorted(set(signers)), "the signers are not strictly ascending")
    return SignedStatement(statement, tuple(signers), reader.read_fixed(96))


def _read_operation(reader: Reader) -> Operation:
    statement: Statement
    match reader.read_tag(3):
        case 0:
            statement = read_checkpoint(reader)
        case 1:
            statement = OpaqueStatement(FENCE_NONCE_TAG.to_bytes() + reader.read_hash())
        case _:
            statement_count = 1 if reader.read_tag(2) else 2
            evidence = tuple(_read_signed_statement(reader) for _ in range(statement_count))
            return Operation(True, evidence)
    signed = SignedStatement(statement, (reader.read_fixed(48),), reader.read_fixed(96))
    return Operation(False, (signed,))


def read_block(reader: Reader) -> Block:
    """Read a block whose attestations and body match its header and the size limits."""
    header = read_header(reader)
    start = reader.offset
    attestations = reader.read_list(lambda r: Attestation(read_vote(r), read_quorum_signature(r)))
    attestations_root = compute_hash(Domain.ATTESTATIONS, reader.get_bytes_since(start))
    start = reader.offset
    batch_digests = reader.read_hashes()
    operations = reader.read_list(_read_operation)
    body_root = compute_hash(Domain.BODY, reader.get_bytes_since(start))
    require(attestations_root == header.attestations_root, "attestations_root does not match")
    require(body_root == header.body_root, "body_root does not match")
    require(len(attestations) <= MAX_ATTESTATION_COUNT, f"{len(attestations)} attestations")
    require(len(batch_digests) <= MAX_BATCH_COUNT, f"{len(batch_digests)} batches")
    require(len(operations) <= MAX_OPERATION_COUNT, f"{len(operations)} operations")
    return Block(header, attestations, batch_digests, operations, reader.read_fixed(96))


def decode_transactions(chain_id: bytes, block: Block, batches: list[bytes]) -> list[Transaction]:
    """Return the transactions in `batches`, which must be the batches that `block` names."""
    digests = [compute_hash(Domain.BATCH, batch) for batch in batches]
    require(digests == block.batch_digests, "the batches do not match batch_digests")
    transactions = []
    for batch in batches:
        items = decode(batch, lambda r: r.read_list(lambda r: read_transaction(r, chain_id)))
        weight = sum(item.get_weight() for item in items)
        require(len(items) == 1 or 1 <= weight <= MAX_BATCH_WEIGHT, f"a batch weighs {weight}")
        require(len(batch) <= MAX_BATCH_SIZE, f"a batch has {len(batch)} bytes")
        transactions += items
    return transactions
