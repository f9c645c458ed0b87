"""The leg that sets a limited key, and the record of such a key."""

from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from .encoding import (
    Domain,
    Reader,
    compute_hash,
    encode_list,
    encode_u16,
    encode_u32,
    encode_u64,
    require,
)

MAX_LIMIT_COUNT = 16
HOUR_MS = 3_600_000
WINDOW_HOUR_COUNT = 25


class AssetLimit(NamedTuple):
    asset: int
    max_payment: int
    daily_limit: int

    def encode(self) -> bytes:
        return encode_u16(self.asset) + encode_u64(self.max_payment) + encode_u64(self.daily_limit)


class SetLimitedKey(NamedTuple):
    """`limits` is empty if the leg removes the key."""

    fee_asset: int
    key: bytes
    expiry_s: int
    limits: list[AssetLimit]

    def build_reference(self) -> bytes:
        if not self.limits:
            return b"remove key"
        encoding = encode_u32(self.expiry_s) + encode_list(it.encode() for it in self.limits)
        return b"limit key " + compute_hash(Domain.KEY_LIMITS, encoding)


def read_limited_key_leg(reader: Reader) -> SetLimitedKey:
    fee_asset, key = reader.read_u16(), reader.read_hash()
    if not reader.read_tag(2):
        return SetLimitedKey(fee_asset, key, 0, [])
    expiry_s = reader.read_u32()
    limits = reader.read_list(lambda r: AssetLimit(r.read_u16(), r.read_u64(), r.read_u64()))
    require(1 <= len(limits) <= MAX_LIMIT_COUNT, f"a limited key has {len(limits)} limits")
    is_ascending = all(first.asset < second.asset for first, second in pairwise(limits))
    require(is_ascending, "the assets of a limited key are not ascending")
    return SetLimitedKey(fee_asset, key, expiry_s, limits)


@dataclass
class Budget:
    limit: AssetLimit
    # The non-zero sums of costs, by Unix hour.
    costs: Counter[int] = field(default_factory=Counter)

    def get_remainder(self, timestamp_ms: int) -> int:
        first_hour = timestamp_ms // HOUR_MS - WINDOW_HOUR_COUNT + 1
        used = sum(cost for hour, cost in self.costs.items() if hour >= first_hour)
        return max(0, self.limit.daily_limit - used)

    def encode(self) -> bytes:
        last_hour = max(self.costs, default=0)
        costs = (encode_u64(self.costs[last_hour - age]) for age in range(WINDOW_HOUR_COUNT))
        return self.limit.encode() + encode_u32(last_hour) + b"".join(costs)


class LimitedKey(NamedTuple):
    expiry_s: int
    budgets: dict[int, Budget]

    def encode(self) -> bytes:
        budgets = (budget.encode() for _, budget in sorted(self.budgets.items()))
        return encode_u32(self.expiry_s) + encode_list(budgets)
