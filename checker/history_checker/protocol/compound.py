"""The encoding of compound transactions, and the IDs of their receipts."""

import struct
from itertools import pairwise
from typing import NamedTuple

from .actions import STAKING_ASSET, StakingAction, Transfer, read_action, read_valid_transfer
from .encoding import Domain, Reader, compute_hash, require
from .governance_actions import GovernanceKind, GovernanceRequest
from .hold_legs import Capture, Hold, HoldingLeg, Release, SetAdmission, read_holding_leg
from .limited_keys import SetLimitedKey, read_limited_key_leg
from .settings import Configure, read_configure_leg

MAX_LEG_COUNT = 16_384
MAX_PARTY_COUNT = 8
MAX_COMPOUND_SIZE = 1_300_000
ATOMIC_FLAG, OFFLINE_FLAG, PREVIOUS_FLAG, MAX_FEES_FLAG, UNLESS_KEY_FLAG = 1, 2, 4, 8, 16


class PayInvoice(NamedTuple):
    transfer: Transfer
    expiry_s: int


class Cancel(NamedTuple):
    fee_asset: int


class SetKeyQuota(NamedTuple):
    fee_asset: int
    asset: int
    quota: int | None


Leg = (
    Transfer
    | StakingAction
    | GovernanceRequest
    | PayInvoice
    | Cancel
    | SetKeyQuota
    | Configure
    | HoldingLeg
    | SetLimitedKey
)


class IdempotencyKey(NamedTuple):
    # The hash of the owner and the key's ID.
    digest: bytes
    deadline_s: int


class Instruction(NamedTuple):
    owner: bytes
    key: IdempotencyKey | None
    legs: list[Leg]

    def list_keyed_receipt_ids(self, chain_id: bytes) -> list[bytes]:
        """Return the ID of each leg's receipt if the key is used, or nothing without a key."""
        if self.key is None:
            return []
        prefix = bytes(a ^ b for a, b in zip(self.key.digest[:24], chain_id[:24], strict=True))
        count = len(self.legs)
        return [prefix + struct.pack(">IHH", self.key.deadline_s, count, i) for i in range(count)]


class Compound(NamedTuple):
    is_atomic: bool
    is_offline: bool
    previous: bytes | None
    max_fees: dict[int, int]
    # The digest of the sender's `unless_key`.
    unless_digest: bytes | None
    instructions: list[Instruction]

    def list_legs(self) -> list[Leg]:
        return [leg for instruction in self.instructions for leg in instruction.legs]

    def collect_owners(self) -> set[bytes]:
        return {instruction.owner for instruction in self.instructions}


def compute_receipt_id(base_id: bytes, position: int) -> bytes:
    """Return the ID of the unkeyed receipt at `position` of a transaction or a term's rewards."""
    return base_id[:28] + (int.from_bytes(base_id[28:]) ^ position).to_bytes(4)


def get_fee_asset(leg: Leg) -> int:
    if isinstance(leg, StakingAction):
        return STAKING_ASSET
    if isinstance(leg, PayInvoice):
        return leg.transfer.asset
    return leg.asset if isinstance(leg, Transfer) else leg.fee_asset


def get_leg_weight(leg: Leg) -> int:
    if isinstance(leg, Hold | Capture | Release | SetLimitedKey):
        return 16
    freeze_kinds = (GovernanceKind.FREEZE, GovernanceKind.UNFREEZE)
    is_freeze = isinstance(leg, GovernanceRequest) and leg.kind in freeze_kinds
    return 4 if is_freeze or isinstance(leg, SetAdmission) else 1


def _is_combinable(leg: Leg) -> bool:
    if isinstance(leg, GovernanceRequest):
        return leg.kind in (
            GovernanceKind.MINT,
            GovernanceKind.BURN,
            GovernanceKind.FREEZE,
            GovernanceKind.UNFREEZE,
        )
    return not isinstance(leg, StakingAction | SetKeyQuota | Configure | SetLimitedKey)


def _read_leg(reader: Reader) -> Leg:
    match tag := reader.read_tag(13):
        case 3:
            return PayInvoice(read_valid_transfer(reader), reader.read_u32())
        case 4:
            return Cancel(reader.read_u16())
        case 5:
            fee_asset, asset = reader.read_u16(), reader.read_u16()
            return SetKeyQuota(fee_asset, asset, reader.read_option(Reader.read_u32))
        case 6:
            return read_configure_leg(reader)
        case 7 | 8 | 9 | 10 | 11:
            return read_holding_leg(reader, tag)
        case 12:
            return read_limited_key_leg(reader)
    return read_action(reader, tag)


def _read_key_digest(reader: Reader, owner: bytes) -> bytes:
    return compute_hash(Domain.KEY_ENTRY, owner + reader.read_fixed(16))


def _read_instruction(reader: Reader, sender: bytes) -> Instruction:
    owner, key = reader.read_option(Reader.read_hash) or sender, None
    if reader.read_tag(2):
        key = IdempotencyKey(_read_key_digest(reader, owner), reader.read_u32())
    legs = [_read_leg(reader) for _ in range(reader.read_u16())]
    require(bool(legs), "an instruction has no legs")
    has_cancel = any(isinstance(leg, Cancel) for leg in legs)
    require(not has_cancel or (key is not None and len(legs) == 1), "a Cancel leg is misplaced")
    return Instruction(owner, key, legs)


def read_compound(reader: Reader, sender: bytes) -> Compound:
    """Read a `Compound`, which must be well-formed for a transaction of `sender`."""
    start, flags, max_fees = reader.offset, reader.read_tag(32), []
    previous = reader.read_hash() if flags & PREVIOUS_FLAG else None
    if flags & MAX_FEES_FLAG:
        max_fees = [(reader.read_u16(), reader.read_u64()) for _ in range(reader.read_u16())]
        is_ascending = all(first[0] < second[0] for first, second in pairwise(max_fees))
        require(bool(max_fees) and is_ascending, "max_fees is empty or not ascending")
    unless_digest = _read_key_digest(reader, sender) if flags & UNLESS_KEY_FLAG else None
    instructions = [_read_instruction(reader, sender) for _ in range(reader.read_u16())]
    is_atomic, is_offline = bool(flags & ATOMIC_FLAG), bool(flags & OFFLINE_FLAG)
    compound = Compound(
        is_atomic, is_offline, previous, dict(max_fees), unless_digest, instructions
    )
    legs, size = compound.list_legs(), reader.offset - start
    weight = sum(map(get_leg_weight, legs))
    require(1 <= weight <= MAX_LEG_COUNT, f"the legs have a weight of {weight}")
    require(size <= MAX_COMPOUND_SIZE, f"the instructions have {size} bytes")
    require(len(compound.collect_owners() | {sender}) <= MAX_PARTY_COUNT, "too many parties")
    require(len(legs) == 1 or all(map(_is_combinable, legs)), "a leg must be the only one")
    has_all_max_fees = set(map(get_fee_asset, legs)) <= compound.max_fees.keys()
    require(not is_offline or has_all_max_fees, "max_fees lacks a fee asset")
    require(len(max_fees) <= len(legs), "max_fees has more items than the transaction has legs")
    require(is_offline or previous is None, "a transaction with previous is not offline")
    return compound
