"""The encoding of single actions."""

import struct
from enum import IntEnum
from typing import NamedTuple

from .encoding import Reader, require
from .governance_actions import GovernanceRequest, read_governance_request

STAKING_ASSET = 0
LANE_COUNT = 256
MAX_REFERENCE_LENGTH = 64
MAX_ENDPOINT_ADDRESS_LENGTH = 255

_TRANSFER_PREFIX = struct.Struct("<32sHHQ")


class ReferenceKind(IntEnum):
    NONE = 0
    INVOICE = 1
    PARTNER_ADDRESS = 2
    REFUND = 3


class StakingKind(IntEnum):
    ADMIT = 0
    REGISTER = 1
    BOND = 2
    UNBOND = 3
    WITHDRAW = 4
    UNJAIL = 5
    ROTATE_VOTE_KEY = 6
    SET_ENDPOINT = 7


class Transfer(NamedTuple):
    recipient: bytes
    lane: int
    asset: int
    amount: int
    reference_kind: int
    reference: bytes
    encoding: bytes

    def encode_reference(self) -> bytes:
        return self.encoding[_TRANSFER_PREFIX.size :]

    def with_amount(self, amount: int) -> "Transfer":
        encoding = _TRANSFER_PREFIX.pack(*self[:3], amount) + self.encode_reference()
        return self._replace(amount=amount, encoding=encoding)


class Endpoint(NamedTuple):
    network_key: bytes
    encoding: bytes


class ProvenVoteKey(NamedTuple):
    vote_key: bytes
    possession_proof: bytes


class StakingAction(NamedTuple):
    """Only the fields of the variant `kind` are set."""

    kind: StakingKind
    owner: bytes = b""
    amount: int = 0
    key: ProvenVoteKey | None = None
    endpoint: Endpoint | None = None


Action = Transfer | StakingAction | GovernanceRequest


def build_transfer(
    recipient: bytes, lane: int, asset: int, amount: int, invoice: bytes = b""
) -> Transfer:
    """Return a transfer with the reference `invoice`, or without a reference if that is empty."""
    reference = bytes([1, len(invoice)]) + invoice if invoice else b"\0"
    return read_transfer(Reader(_TRANSFER_PREFIX.pack(recipient, lane, asset, amount) + reference))


def read_transfer(reader: Reader) -> Transfer:
    start = reader.offset
    recipient, lane, asset, amount = _TRANSFER_PREFIX.unpack(
        reader.read_fixed(_TRANSFER_PREFIX.size)
    )
    kind = reader.read_tag(ReferenceKind.REFUND + 1)
    if kind == ReferenceKind.NONE:
        reference = b""
    elif kind == ReferenceKind.REFUND:
        reference = reader.read_hash()
    else:
        reference = reader.read_fixed(reader.read_u8())
        require(len(reference) <= MAX_REFERENCE_LENGTH, "the reference exceeds 64 bytes")
    return Transfer(recipient, lane, asset, amount, kind, reference, reader.get_bytes_since(start))


def read_endpoint(reader: Reader) -> Endpoint:
    start = reader.offset
    network_key = reader.read_hash()
    length = len(reader.read_bytes())
    require(length <= MAX_ENDPOINT_ADDRESS_LENGTH, f"the endpoint's address has {length} bytes")
    return Endpoint(network_key, reader.get_bytes_since(start))


def read_proven_vote_key(reader: Reader) -> ProvenVoteKey:
    return ProvenVoteKey(reader.read_fixed(48), reader.read_fixed(96))


def _read_staking_action(reader: Reader) -> StakingAction:
    match kind := StakingKind(reader.read_tag(len(StakingKind))):
        case StakingKind.ADMIT:
            return StakingAction(kind, owner=reader.read_hash())
        case StakingKind.REGISTER:
            key = read_proven_vote_key(reader)
            return StakingAction(kind, key=key, endpoint=read_endpoint(reader))
        case StakingKind.BOND | StakingKind.UNBOND:
            return StakingAction(kind, amount=reader.read_u64())
        case StakingKind.ROTATE_VOTE_KEY:
            return StakingAction(kind, key=read_proven_vote_key(reader))
        case StakingKind.SET_ENDPOINT:
            return StakingAction(kind, endpoint=read_endpoint(reader))
    return StakingAction(kind)


def read_valid_transfer(reader: Reader) -> Transfer:
    transfer = read_transfer(reader)
    require(transfer.lane < LANE_COUNT, "the transfer's lane is not below 256")
    return transfer


def read_action(reader: Reader, tag: int) -> Action:
    """Read the fields of the action or leg whose `tag` is 0, 1 or 2."""
    if tag == 0:
        return read_valid_transfer(reader)
    return _read_staking_action(reader) if tag == 1 else read_governance_request(reader)
