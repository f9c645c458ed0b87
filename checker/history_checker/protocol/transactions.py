"""Transactions and receipts."""

import struct
from enum import IntEnum
from typing import NamedTuple

from .encoding import Domain, Reader, compute_hash, require
from .governance_actions import (
    GovernanceKind,
    GovernanceRequest,
    read_governance_request,
    require_signer_list,
)
from .signatures import verify_ed25519

LANE_COUNT = 256
OFFLINE_TAG = 255
MAX_REFERENCE_LENGTH = 64
MAX_ENDPOINT_ADDRESS_LENGTH = 255

_BODY_PREFIX = struct.Struct("<4s32sQQ")
_TRANSFER_PREFIX = struct.Struct("<32sHHQ")
_RECEIPT_PREFIX = struct.Struct("<32s32sQQH")


class ResultCode(IntEnum):
    SUCCESS = 0
    INSUFFICIENT_FUNDS = 1
    ZERO_AMOUNT = 2
    NOT_AUTHORITY = 3
    ALREADY_ADMITTED = 4
    NOT_ADMITTED = 5
    ALREADY_REGISTERED = 6
    NOT_REGISTERED = 7
    VOTE_KEY_USED = 8
    NETWORK_KEY_USED = 9
    INVALID_POSSESSION_PROOF = 10
    INSUFFICIENT_STAKE = 11
    NOTHING_TO_WITHDRAW = 12
    NOT_JAILED = 13
    VOTE_KEY_SLASHED = 14
    TOO_MANY_ACTIONS = 15
    SALT_USED = 16
    NOT_ISSUER = 17
    SUPPLY_OVERFLOW = 18
    RECIPIENT_FROZEN = 19
    FEE_ABOVE_MAXIMUM = 20
    ASSET_CODE_USED = 21
    TOO_MANY_ASSETS = 22
    INVALID_SCHEDULE = 23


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


class Transaction(NamedTuple):
    id: bytes
    sender: bytes
    salt: int
    valid_until_ms: int
    # Only an offline transaction has one.
    max_fee: int | None
    action: Transfer | StakingAction | GovernanceRequest
    # Each key with its signature.
    signatures: list[tuple[bytes, bytes]]
    needs_version_2: bool

    def list_ed25519_keys(self) -> list[bytes]:
        """Return the keys that must not be of small order."""
        action = self.action
        if isinstance(action, Transfer):
            return [self.sender, action.recipient]
        if isinstance(action, GovernanceRequest):
            roles = (
                GovernanceKind.SET_AUTHORITY,
                GovernanceKind.ADD_ASSET,
                GovernanceKind.SET_ISSUER,
            )
            return [self.sender, *([action.address] if action.kind in roles else action.keys)]
        named_key = action.endpoint.network_key if action.endpoint else action.owner
        return [self.sender, named_key] if named_key else [self.sender]


class Receipt(NamedTuple):
    """`transfer` is `None` for a staking or governance action."""

    id: bytes
    sender: bytes
    outgoing_sequence: int
    fee: int
    code: int
    transfer: Transfer | None
    incoming_sequence: int
    governance_encoding: bytes = b""

    def encode(self) -> bytes:
        prefix = _RECEIPT_PREFIX.pack(*self[:5])
        if self.transfer is None:
            return prefix + (
                b"\2" + self.governance_encoding if self.governance_encoding else b"\1"
            )
        return b"".join(
            (prefix, b"\0", self.transfer.encoding, self.incoming_sequence.to_bytes(8, "little"))
        )

    def compute_leaf(self) -> bytes:
        return compute_hash(Domain.RECEIPT_LEAF, self.encode())


def verify_authorization(item: Transaction) -> bool:
    return all(
        verify_ed25519(key, Domain.AUTHORIZATION, item.id, signature)
        for key, signature in item.signatures
    )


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


def _read_action(reader: Reader) -> Transfer | StakingAction | GovernanceRequest:
    if tag := reader.read_tag(3):
        return _read_staking_action(reader) if tag == 1 else read_governance_request(reader)
    transfer = read_transfer(reader)
    require(transfer.lane < LANE_COUNT, "the transfer's lane is not below 256")
    return transfer


def read_transaction(reader: Reader, chain_id: bytes) -> Transaction:
    """Read a transaction, which must be well-formed for `chain_id`."""
    start = reader.offset
    prefix = reader.read_fixed(_BODY_PREFIX.size)
    chain_prefix, sender, salt, valid_until_ms = _BODY_PREFIX.unpack(prefix)
    require(chain_id.startswith(chain_prefix), "chain_prefix differs from the chain ID")
    max_fee = None
    if reader.data[reader.offset : reader.offset + 1] == OFFLINE_TAG.to_bytes():
        reader.read_u8()
        max_fee = reader.read_u64()
    action = _read_action(reader)
    transaction_id = compute_hash(Domain.TRANSACTION_ID, chain_id + reader.get_bytes_since(start))
    if is_multisignature := reader.read_tag(2) == 1:
        signatures = reader.read_list(lambda r: (r.read_hash(), r.read_fixed(64)))
        require_signer_list([key for key, _ in signatures])
    else:
        signatures = [(sender, reader.read_fixed(64))]
    is_new = is_multisignature or max_fee is not None or isinstance(action, GovernanceRequest)
    return Transaction(
        transaction_id, sender, salt, valid_until_ms, max_fee, action, signatures, is_new
    )


def read_receipt(reader: Reader) -> Receipt:
    transaction_id, sender, outgoing_sequence, fee, code = _RECEIPT_PREFIX.unpack(
        reader.read_fixed(_RECEIPT_PREFIX.size)
    )
    tag = reader.read_tag(3)
    transfer = read_transfer(reader) if tag == 0 else None
    incoming = 0 if transfer is None else reader.read_u64()
    encoding = read_governance_request(reader).encoding if tag == 2 else b""
    return Receipt(
        transaction_id, sender, outgoing_sequence, fee, code, transfer, incoming, encoding
    )
