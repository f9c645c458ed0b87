"""The encodings of the legs that change the holdings table, and the IDs of holds."""

from typing import NamedTuple

from .actions import MAX_REFERENCE_LENGTH, Transfer, build_transfer, read_valid_transfer
from .encoding import Domain, Reader, compute_hash, require

HOLD_ID_LENGTH = 16
TERMS_SUFFIX = b"terms of a hold."
END_SUFFIX = b"end of the hold."


class Hold(NamedTuple):
    transfer: Transfer
    expiry_s: int
    hash_lock: bytes | None
    request_expiry_s: int | None
    encoding: bytes

    @property
    def fee_asset(self) -> int:
        return self.transfer.asset

    def compute_request_digest(self) -> bytes:
        return compute_hash(Domain.HOLD_REQUEST, self.encoding)

    def compute_id(self, receipt_id: bytes) -> bytes:
        if self.request_expiry_s is None:
            return compute_hash(Domain.HOLD_ID, receipt_id)[:HOLD_ID_LENGTH]
        return self.compute_request_digest()[:HOLD_ID_LENGTH]


class Capture(NamedTuple):
    hold_id: bytes
    fee_asset: int
    amount: int
    preimage: bytes


class Release(NamedTuple):
    hold_id: bytes
    fee_asset: int


class SetRestriction(NamedTuple):
    fee_asset: int
    is_restricted: bool


class SetAdmission(NamedTuple):
    fee_asset: int
    holder: bytes
    is_admitted: bool


HoldingLeg = Hold | Capture | Release | SetRestriction | SetAdmission


def read_holding_leg(reader: Reader, tag: int) -> HoldingLeg:
    """Read the fields of the leg whose `tag` is from 7 to 11."""
    start = reader.offset
    match tag:
        case 7:
            transfer, expiry_s = read_valid_transfer(reader), reader.read_u32()
            options = reader.read_option(Reader.read_hash), reader.read_option(Reader.read_u32)
            return Hold(transfer, expiry_s, *options, reader.get_bytes_since(start))
        case 8:
            fields = reader.read_fixed(HOLD_ID_LENGTH), reader.read_u16(), reader.read_u64()
            preimage = reader.read_fixed(reader.read_u8())
            require(len(preimage) <= MAX_REFERENCE_LENGTH, "the preimage exceeds 64 bytes")
            return Capture(*fields, preimage)
        case 9:
            return Release(reader.read_fixed(HOLD_ID_LENGTH), reader.read_u16())
        case 10:
            return SetRestriction(reader.read_u16(), bool(reader.read_tag(2)))
    return SetAdmission(reader.read_u16(), reader.read_hash(), bool(reader.read_tag(2)))


def build_receipt_detail(leg: HoldingLeg, owner: bytes) -> Transfer:
    match leg:
        case Hold():
            return leg.transfer
        case Capture():
            return build_transfer(owner, 0, leg.fee_asset, leg.amount, leg.hold_id)
        case Release():
            return build_transfer(owner, 0, leg.fee_asset, 0, leg.hold_id)
        case SetRestriction():
            label = b"restrict" if leg.is_restricted else b"unrestrict"
            return build_transfer(owner, 0, leg.fee_asset, 0, label)
        case SetAdmission():
            label = b"admit" if leg.is_admitted else b"revoke"
            return build_transfer(leg.holder, 0, leg.fee_asset, 0, label)
