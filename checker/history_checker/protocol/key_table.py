"""The key table: used idempotency keys, paid invoices and upgrade entries, with the quotas."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from .encoding import Domain, compute_hash, encode_list, encode_u16, encode_u32, encode_u64
from .governance_state import GovernanceState
from .transactions import ResultCode

ENTRY_LENGTH = 16
TOTAL_QUOTA = 300_000_000
MAX_LIFETIME_S = 15 * 86_400
MAX_SHORT_LIFETIME_MS = 900_000
MAX_FULL_QUOTA_LIFETIME_MS = 2 * 86_400_000
MIN_KEY_RETENTION_S = 600
MIN_PERMANENT_DEADLINE_S = 2**32 - 2**17
# It has the permanent keys and the upgrade entries.
PERMANENT_BUCKET = (2**64 - 1, True)

# The codes of an invalid deadline, an existing entry and a full quota.
Codes = tuple[ResultCode, ResultCode, ResultCode]
KEY_CODES = (ResultCode.INVALID_DEADLINE, ResultCode.KEY_USED, ResultCode.QUOTA_EXCEEDED)
INVOICE_CODES = (
    ResultCode.INVALID_EXPIRY,
    ResultCode.INVOICE_PAID,
    ResultCode.INVOICE_QUOTA_EXCEEDED,
)
HOLD_CODES = (ResultCode.INVALID_EXPIRY, ResultCode.HOLD_EXISTS, ResultCode.HOLD_QUOTA_EXCEEDED)


class EntryRequest(NamedTuple):
    digest: bytes
    asset: int
    deadline_s: int


@dataclass
class _Bucket:
    entries: list[bytes] = field(default_factory=list)
    asset_counts: Counter[int] = field(default_factory=Counter)


def _encode_by_asset(values: dict[int, int]) -> bytes:
    return encode_list(encode_u16(asset) + encode_u32(n) for asset, n in sorted(values.items()))


class KeyTable:
    def __init__(self, governance: GovernanceState) -> None:
        self._governance = governance
        self._timestamp_ms = 0
        self._entries: set[bytes] = set()
        # By `expiry_second` and `is_long`.
        self._buckets: dict[tuple[int, bool], _Bucket] = {}
        # By asset and `is_long`.
        self._counts: Counter[tuple[int, bool]] = Counter()
        self._assigned_quotas: dict[int, int] = {}

    def __contains__(self, digest: bytes) -> bool:
        return digest[:ENTRY_LENGTH] in self._entries

    def start_block(self, timestamp_ms: int) -> None:
        self._timestamp_ms = timestamp_ms
        for second, is_long in [key for key in self._buckets if key[0] < timestamp_ms // 1000]:
            bucket = self._buckets.pop((second, is_long))
            self._entries.difference_update(bucket.entries)
            self._counts.subtract({(a, is_long): n for a, n in bucket.asset_counts.items()})

    def _get_lifetime_ms(self, request: EntryRequest) -> int:
        return 1000 * request.deadline_s - self._timestamp_ms

    def _is_long(self, request: EntryRequest) -> bool:
        return self._get_lifetime_ms(request) > MAX_SHORT_LIFETIME_MS

    def is_permanent(self, deadline_s: int) -> bool:
        """Return whether an idempotency key with `deadline_s` never expires."""
        return self._governance.protocol_version >= 6 and deadline_s >= MIN_PERMANENT_DEADLINE_S

    def get_quota(self, asset: int) -> int:
        assigned = self._assigned_quotas
        if asset in assigned:
            return assigned[asset]
        unassigned_count = len(self._governance.assets) - len(assigned)
        return (TOTAL_QUOTA - sum(assigned.values())) // unassigned_count

    def check_request(
        self, request: EntryRequest, pending: dict[bytes, EntryRequest], codes: Codes
    ) -> ResultCode:
        """Check `request` after the accepted ones in `pending`, which maps their digests."""
        is_permanent = codes == KEY_CODES and self.is_permanent(request.deadline_s)
        lifetime_s = request.deadline_s - self._timestamp_ms // 1000
        if not is_permanent and not 0 <= lifetime_s <= MAX_LIFETIME_S:
            return codes[0]
        if request.digest in self or request.digest in pending:
            return codes[1]
        asset, quota = request.asset, self.get_quota(request.asset)
        new_count = 1 + sum(other.asset == asset for other in pending.values())
        long_count = self._counts[asset, True] + new_count
        is_distant = self._get_lifetime_ms(request) > MAX_FULL_QUOTA_LIFETIME_MS
        total_count = long_count + self._counts[asset, False]
        if is_permanent:
            permanent_count = self._buckets.get(PERMANENT_BUCKET, _Bucket()).asset_counts[asset]
            has_capacity = (
                permanent_count + new_count <= quota // 3
                and long_count <= quota
                and total_count <= quota + quota // 5
            )
            return ResultCode.SUCCESS if has_capacity else codes[2]
        if self._governance.protocol_version >= 5:
            total_count -= max(0, self._counts[asset, True] - quota)
        if total_count > quota + quota // 5 or (
            self._is_long(request) and long_count > (quota // 2 if is_distant else quota)
        ):
            return codes[2]
        return ResultCode.SUCCESS

    def _append_entry(self, bucket_id: tuple[int, bool], digest: bytes) -> _Bucket:
        bucket = self._buckets.setdefault(bucket_id, _Bucket())
        bucket.entries.append(digest[:ENTRY_LENGTH])
        self._entries.add(digest[:ENTRY_LENGTH])
        return bucket

    def add_entry(self, request: EntryRequest) -> None:
        is_long = self._is_long(request)
        second = request.deadline_s + -request.deadline_s % (3600 if is_long else 60)
        bucket_id = PERMANENT_BUCKET if self.is_permanent(request.deadline_s) else (second, is_long)
        self._append_entry(bucket_id, request.digest).asset_counts[request.asset] += 1
        self._counts[request.asset, is_long] += 1

    def add_key(self, request: EntryRequest) -> None:
        """Add the entry of an idempotency key, which version 6 retains for a minimum time."""
        if self._governance.protocol_version >= 6:
            min_deadline_s = self._timestamp_ms // 1000 + MIN_KEY_RETENTION_S
            request = request._replace(deadline_s=max(request.deadline_s, min_deadline_s))
        self.add_entry(request)

    def is_upgraded(self, owner: bytes) -> bool:
        return owner[:ENTRY_LENGTH] in self._entries

    def mark_upgraded(self, owner: bytes) -> None:
        if not self.is_upgraded(owner):
            self._append_entry(PERMANENT_BUCKET, owner)

    def set_quota(self, sender: bytes, asset: int, quota: int | None) -> ResultCode:
        if sender != self._governance.authority:
            return ResultCode.NOT_AUTHORITY
        others = {key: value for key, value in self._assigned_quotas.items() if key != asset}
        quotas = others if quota is None else others | {asset: quota}
        if asset >= len(self._governance.assets) or sum(quotas.values()) > TOTAL_QUOTA:
            return ResultCode.INVALID_QUOTA
        self._assigned_quotas = quotas
        return ResultCode.QUOTA_SET

    def encode_summary(self) -> bytes:
        digests = encode_list(
            encode_u64(second)
            + is_long.to_bytes()
            + encode_u32(len(bucket.entries))
            + _encode_by_asset(bucket.asset_counts)
            + compute_hash(Domain.REPLAY_BUCKET, b"".join(bucket.entries))
            for (second, is_long), bucket in sorted(self._buckets.items())
        )
        return (
            _encode_by_asset(self._assigned_quotas)
            + encode_u32(sum(self._assigned_quotas.values()))
            + compute_hash(Domain.REPLAY_BUCKET, digests)
        )
