"""The holdings table: the rules of holds and admissions, and the hash of their records."""

from collections import Counter
from hashlib import sha256

from .accounts import Accounts, encode_entries
from .actions import Transfer, build_transfer
from .encoding import (
    Domain,
    compute_hash,
    encode_option,
    encode_u16,
    encode_u32,
    encode_u64,
    require,
)
from .governance_state import GovernanceState
from .hold_legs import (
    END_SUFFIX,
    TERMS_SUFFIX,
    Capture,
    Hold,
    Release,
    SetAdmission,
    SetRestriction,
)
from .merkle import SparseTree
from .transactions import Receipt, ResultCode

TABLE_TAG = b"\6"
MAX_LIFETIME_S = 92 * 86_400
MAX_FULL_QUOTA_LIFETIME_S = 2 * 86_400
MAX_EXPIRY_COUNT = 1024
NOTICE_PREFIX = b"hold log"
NOTICE_STEPS = (
    ResultCode.HOLD_TERMS,
    ResultCode.SUCCESS,
    ResultCode.HOLD_RELEASED,
    ResultCode.HOLD_EXPIRED,
)


def _derive_notice_address(recipient: bytes) -> bytes | None:
    if recipient.startswith(NOTICE_PREFIX):
        return None
    return NOTICE_PREFIX + compute_hash(Domain.NOTICE_ACCOUNT, recipient)[len(NOTICE_PREFIX) :]


def _find_failure(*checks: tuple[bool, ResultCode]) -> ResultCode | None:
    return next((code for is_valid, code in checks if not is_valid), None)


class Holdings:
    def __init__(self, accounts: Accounts, governance: GovernanceState) -> None:
        self._accounts, self._governance = accounts, governance
        self._time_s = 0
        # The holder and the hold, by ID.
        self.holds: dict[bytes, tuple[bytes, Hold]] = {}
        # The terms receipts, end receipts and notices that have no sequence numbers yet.
        self.events: list[Receipt] = []

    def start_block(self, timestamp_ms: int) -> list[Receipt]:
        """End expired holds, and return their receipts."""
        self._time_s = timestamp_ms // 1000
        queues: dict[int, list[tuple[int, bytes]]] = {}
        for hold_id, (_, hold) in self.holds.items():
            if hold.expiry_s < self._time_s:
                queues.setdefault(hold.fee_asset, []).append((hold.expiry_s, hold_id))
        for _, queue in sorted(queues.items()):
            for _, hold_id in sorted(queue)[: MAX_EXPIRY_COUNT // len(queues)]:
                self._remove_hold(hold_id, ResultCode.HOLD_EXPIRED, self.holds[hold_id][1].transfer)
        return self.take_receipts()

    def _is_frozen(self, address: bytes, asset: int) -> bool:
        return asset in self._governance.get_controls(address).frozen_assets

    def place_hold(self, owner: bytes, hold: Hold, receipt_id: bytes, key_quota: int) -> ResultCode:
        (recipient, lane, asset, amount), hold_id = hold.transfer[:4], hold.compute_id(receipt_id)
        lifetime_s = hold.expiry_s - self._time_s
        limit = key_quota // (64 if lifetime_s > MAX_FULL_QUOTA_LIFETIME_S else 32)
        count = sum(other.fee_asset == asset for _, other in self.holds.values())
        if code := _find_failure(
            (0 <= lifetime_s <= MAX_LIFETIME_S, ResultCode.INVALID_EXPIRY),
            (amount > 0, ResultCode.ZERO_AMOUNT),
            (not self._is_frozen(recipient, asset), ResultCode.RECIPIENT_FROZEN),
            (self._governance.is_admitted(recipient, asset), ResultCode.RECIPIENT_NOT_ADMITTED),
            (
                amount <= self._accounts.get_available_balance(owner, asset),
                ResultCode.INSUFFICIENT_FUNDS,
            ),
            (count < limit, ResultCode.HOLD_QUOTA_EXCEEDED),
            (hold_id not in self.holds, ResultCode.HOLD_EXISTS),
        ):
            return code
        self.holds[hold_id] = owner, hold
        self._accounts.held_amounts[owner, asset] += amount
        reference_hash = compute_hash(Domain.HOLD_REFERENCE, hold.transfer.encode_reference())
        terms = encode_u32(hold.expiry_s) + encode_option(hold.hash_lock) + reference_hash[:24]
        detail = build_transfer(recipient, lane, asset, amount, terms)
        self.events.append(
            Receipt(hold_id + TERMS_SUFFIX, owner, 0, 0, ResultCode.HOLD_TERMS, detail, 0)
        )
        self._add_notice(hold_id, owner, hold, ResultCode.HOLD_TERMS)
        return ResultCode.HELD

    def compute_notice_price(self, hold: Hold) -> int:
        address = _derive_notice_address(hold.transfer.recipient)
        if not address or address in self._accounts or hold.transfer.recipient in self._accounts:
            return 0
        return self._governance.get_charged_fees(hold.fee_asset)[1]

    def _add_notice(self, hold_id: bytes, holder: bytes, hold: Hold, code: ResultCode) -> None:
        if address := _derive_notice_address(hold.transfer.recipient):
            flags = bytes([hold.hash_lock is not None, NOTICE_STEPS.index(code)])
            notice_id = hold_id + encode_u32(hold.expiry_s) + flags + b"holdnotice"
            encoding = holder + hold.transfer.encoding[len(holder) :]
            detail = hold.transfer._replace(recipient=holder, encoding=encoding)
            self.events.append(Receipt(notice_id, address, 0, 0, ResultCode.HOLD_NOTICE, detail, 0))

    def find_hold(self, owner: bytes, leg: Capture | Release) -> Hold | None:
        """Return the hold of `leg` if `owner` can end it."""
        if leg.hold_id not in self.holds:
            return None
        hold = self.holds[leg.hold_id][1]
        is_match = (hold.transfer.recipient, hold.fee_asset) == (owner, leg.fee_asset)
        return hold if is_match and hold.expiry_s >= self._time_s else None

    def end_hold(self, owner: bytes, leg: Capture | Release) -> ResultCode:
        if self.find_hold(owner, leg) is None:
            return ResultCode.UNKNOWN_HOLD
        (holder, hold), asset = self.holds[leg.hold_id], leg.fee_asset
        if isinstance(leg, Release):
            self._remove_hold(leg.hold_id, ResultCode.HOLD_RELEASED, hold.transfer)
            return ResultCode.RELEASED
        if code := _find_failure(
            (hold.hash_lock in (None, sha256(leg.preimage).digest()), ResultCode.WRONG_PREIMAGE),
            (leg.amount > 0, ResultCode.ZERO_AMOUNT),
            (leg.amount <= hold.transfer.amount, ResultCode.AMOUNT_ABOVE_HOLD),
            (not self._is_frozen(holder, asset), ResultCode.HOLDER_FROZEN),
            (self._governance.is_admitted(holder, asset), ResultCode.HOLDER_NOT_ADMITTED),
        ):
            return code
        self._accounts.add_balance(holder, asset, -leg.amount)
        self._accounts.add_balance(owner, asset, leg.amount)
        self._remove_hold(leg.hold_id, ResultCode.SUCCESS, hold.transfer.with_amount(leg.amount))
        return ResultCode.CAPTURED

    def _remove_hold(self, hold_id: bytes, code: ResultCode, detail: Transfer) -> None:
        holder, hold = self.holds.pop(hold_id)
        self._accounts.held_amounts[holder, hold.fee_asset] -= hold.transfer.amount
        self.events.append(Receipt(hold_id + END_SUFFIX, holder, 0, 0, code, detail, 0))
        self._add_notice(hold_id, holder, hold, code)

    def set_flag(self, owner: bytes, leg: SetRestriction | SetAdmission) -> ResultCode:
        state, asset = self._governance, leg.fee_asset
        if state.assets[asset].issuer != owner:
            return ResultCode.NOT_ISSUER
        if isinstance(leg, SetRestriction):
            assets = state.restricted_assets
            (assets.add if leg.is_restricted else assets.discard)(asset)
            return ResultCode.RESTRICTION_SET
        (state.admissions.add if leg.is_admitted else state.admissions.discard)((asset, leg.holder))
        return ResultCode.ADMISSION_SET

    def take_receipts(self) -> list[Receipt]:
        """Remove `events`, and return them with their sequence numbers."""
        receipts, events, self.events = [], self.events, []
        for event in events:
            outgoing, incoming = self._accounts.take_sequence(event.sender), 0
            if event.transfer and event.code == ResultCode.SUCCESS:
                incoming = self._accounts.receive_payment(*event.transfer[:3], 0)
            receipts.append(event._replace(outgoing_sequence=outgoing, incoming_sequence=incoming))
        return receipts

    def _sum_holds(self) -> dict[bytes, Counter[int]]:
        sums: dict[bytes, Counter[int]] = {}
        for holder, hold in self.holds.values():
            sums.setdefault(holder, Counter())[hold.fee_asset] += hold.transfer.amount
        return sums

    def verify_coverage(self) -> None:
        for holder, sums in self._sum_holds().items():
            is_covered = all(n <= self._accounts.get_balance(holder, a) for a, n in sums.items())
            require(is_covered, f"the holds of {holder.hex()} exceed its balance")

    def encode_digest(self) -> bytes:
        """Return the number of records, followed by the root of their tree."""
        records = {b"\0" + i: b"\0" + it[0] + it[1].encoding for i, it in self.holds.items()}
        records |= {b"\1" + a: b"\1" + encode_entries(it) for a, it in self._sum_holds().items()}
        flags = [b"\2" + encode_u16(asset) for asset in self._governance.restricted_assets]
        flags += [b"\3" + encode_u16(a) + holder for a, holder in self._governance.admissions]
        leaves = {}
        for key, value in (records | dict.fromkeys(flags, b"\2")).items():
            path = compute_hash(Domain.RECORD_PATH, TABLE_TAG + key)
            if key[0] == 1:
                path = compute_hash(Domain.ACCOUNT_PATH, key[1:])
            leaves[path] = compute_hash(Domain.RECORD_LEAF, TABLE_TAG + key + value)
        return encode_u64(len(leaves)) + SparseTree().update_leaves(leaves)
