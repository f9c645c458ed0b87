"""Transactions and receipts."""

import struct
from enum import IntEnum
from typing import NamedTuple

from .actions import Action, StakingAction, Transfer, read_action, read_transfer
from .compound import (
    MAX_PARTY_COUNT,
    Compound,
    Leg,
    PayInvoice,
    compute_receipt_id,
    get_leg_weight,
    read_compound,
)
from .encoding import Domain, Reader, compute_hash, require
from .governance_actions import (
    MAX_SIGNER_COUNT,
    GovernanceKind,
    GovernanceRequest,
    read_governance_request,
    require_signer_list,
)
from .hold_legs import Hold
from .limited_keys import SetLimitedKey
from .settings import Configure, GatewayListing
from .signatures import verify_ed25519

COMPOUND_TAG = 3
OFFLINE_TAG = 255

_BODY_PREFIX = struct.Struct("<4s32sQQ")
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
    KEY_USED = 24
    INVALID_DEADLINE = 25
    QUOTA_EXCEEDED = 26
    OTHER_INSTRUCTION_REFUSED = 27
    ABORTED = 28
    CANCELLED = 29
    SPONSORED = 30
    INVOICE_PAID = 31
    INVALID_EXPIRY = 32
    INVOICE_QUOTA_EXCEEDED = 33
    OWNER_FROZEN = 34
    QUOTA_SET = 35
    INVALID_QUOTA = 36
    UPGRADE_REQUIRED = 37
    CONFIGURED = 38
    INVALID_SETTING = 39
    HOLD_NOTICE = 47
    HELD = 48
    CAPTURED = 49
    RELEASED = 50
    HOLD_TERMS = 51
    HOLD_RELEASED = 52
    HOLD_EXPIRED = 53
    HOLD_EXISTS = 54
    HOLD_QUOTA_EXCEEDED = 55
    UNKNOWN_HOLD = 56
    WRONG_PREIMAGE = 57
    AMOUNT_ABOVE_HOLD = 58
    HOLDER_FROZEN = 59
    HOLDER_NOT_ADMITTED = 60
    OWNER_NOT_ADMITTED = 61
    RECIPIENT_NOT_ADMITTED = 62
    ADMISSION_SET = 63
    RESTRICTION_SET = 64
    NOT_PERMITTED = 65
    PAYMENT_LIMIT_EXCEEDED = 66
    DAILY_LIMIT_EXCEEDED = 67
    LIMITED_KEY_SET = 68
    KEY_IS_SIGNER = 69
    TOO_MANY_LIMITS = 70
    UNKNOWN_LIMITED_KEY = 71


def _list_named_keys(leg: Leg) -> list[bytes]:
    if isinstance(leg, Transfer | PayInvoice | Hold):
        return [leg.recipient if isinstance(leg, Transfer) else leg.transfer.recipient]
    if isinstance(leg, GovernanceRequest):
        roles = (GovernanceKind.SET_AUTHORITY, GovernanceKind.ADD_ASSET, GovernanceKind.SET_ISSUER)
        return [leg.address] if leg.kind in roles else list(leg.keys)
    if isinstance(leg, StakingAction) and (leg.endpoint or leg.owner):
        return [leg.endpoint.network_key if leg.endpoint else leg.owner]
    if isinstance(leg, Configure) and isinstance(leg.setting, GatewayListing):
        return [leg.setting.network_key] if leg.setting.is_listed else []
    return [leg.key] if isinstance(leg, SetLimitedKey) else []


class Transaction(NamedTuple):
    id: bytes
    sender: bytes
    salt: int
    valid_until_ms: int
    # Only an offline transaction with a single action has one.
    max_fee: int | None
    action: Action | Compound
    # Each key with its signature.
    signatures: list[tuple[bytes, bytes]]
    min_version: int

    def is_offline(self) -> bool:
        action = self.action
        return action.is_offline if isinstance(action, Compound) else self.max_fee is not None

    def list_legs(self) -> list[Leg]:
        return self.action.list_legs() if isinstance(self.action, Compound) else [self.action]

    def get_weight(self) -> int:
        legs = self.action.list_legs() if isinstance(self.action, Compound) else []
        return max(len(self.signatures), sum(map(get_leg_weight, legs)))

    def collect_parties(self) -> set[bytes]:
        owners = self.action.collect_owners() if isinstance(self.action, Compound) else set()
        return owners | {self.sender}

    def list_ed25519_keys(self) -> list[bytes]:
        """Return the parties and the keys that the legs name. None may be of small order."""
        named_keys = [key for leg in self.list_legs() for key in _list_named_keys(leg)]
        return [*self.collect_parties(), *named_keys]

    def list_receipt_ids(self, chain_id: bytes) -> list[bytes]:
        """Return every ID that a receipt of this transaction can have."""
        if not isinstance(self.action, Compound):
            return [self.id]
        ids = [compute_receipt_id(self.id, index) for index in range(2 * len(self.list_legs()))]
        return ids + [
            i for it in self.action.instructions for i in it.list_keyed_receipt_ids(chain_id)
        ]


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

    def with_detail(self, action: Action) -> "Receipt":
        return self._replace(
            transfer=action if isinstance(action, Transfer) else None,
            governance_encoding=action.encoding if isinstance(action, GovernanceRequest) else b"",
        )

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
    is_compound = (tag := reader.read_tag(COMPOUND_TAG + 1)) == COMPOUND_TAG
    require(not is_compound or max_fee is None, "a compound transaction has max_fee")
    action = read_compound(reader, sender) if is_compound else read_action(reader, tag)
    transaction_id = compute_hash(Domain.TRANSACTION_ID, chain_id + reader.get_bytes_since(start))
    if is_multisignature := reader.read_tag(2) == 1:
        signatures = reader.read_list(lambda r: (r.read_hash(), r.read_fixed(64)))
        max_count = MAX_SIGNER_COUNT * (MAX_PARTY_COUNT if is_compound else 1)
        require_signer_list([key for key, _ in signatures], max_count)
    else:
        signatures = [(sender, reader.read_fixed(64))]
    is_new = is_multisignature or max_fee is not None or isinstance(action, GovernanceRequest)
    min_version = 4 if is_compound else 2 if is_new else 1
    if isinstance(action, Compound) and isinstance(action.list_legs()[0], SetLimitedKey):
        min_version = 6
    return Transaction(
        transaction_id, sender, salt, valid_until_ms, max_fee, action, signatures, min_version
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
