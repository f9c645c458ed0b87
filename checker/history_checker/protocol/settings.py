"""The limits of elections and the listed gateways, which the authority changes from version 4."""

import struct
from typing import NamedTuple

from .encoding import Reader, encode_list, encode_option, encode_u64, require
from .validator_set import MAX_SEAT_COUNT

MAX_LISTED_GATEWAY_COUNT = 256


class ElectionLimits(NamedTuple):
    seat_count: int
    max_swap_count: int
    minimum_stake: int

    def encode(self) -> bytes:
        return struct.pack("<HHQ", *self)


class ScheduledLimits(NamedTuple):
    term: int
    limits: ElectionLimits


class GatewayListing(NamedTuple):
    network_key: bytes
    is_listed: bool


class Configure(NamedTuple):
    fee_asset: int
    setting: ScheduledLimits | GatewayListing


def read_configure_leg(reader: Reader) -> Configure:
    fee_asset = reader.read_u16()
    if tag := reader.read_tag(3):
        return Configure(fee_asset, GatewayListing(reader.read_hash(), is_listed=tag == 1))
    term = reader.read_u64()
    limits = ElectionLimits(reader.read_u16(), reader.read_u16(), reader.read_u64())
    has_valid_counts = max(1, 3 * limits.max_swap_count) <= limits.seat_count <= MAX_SEAT_COUNT
    require(has_valid_counts and limits.minimum_stake > 0, f"{limits} is out of range")
    return Configure(fee_asset, ScheduledLimits(term, limits))


class Settings:
    """`limits` are those of the latest election."""

    def __init__(self, limits: ElectionLimits) -> None:
        self.limits = limits
        self._schedule: ScheduledLimits | None = None
        self._gateways: set[bytes] = set()

    def apply_setting(self, setting: ScheduledLimits | GatewayListing, elected_term: int) -> bool:
        """Return false, with no effect, if `setting` is invalid."""
        if isinstance(setting, ScheduledLimits):
            if is_valid := setting.term > elected_term:
                self._schedule = setting
        elif setting.is_listed:
            if is_valid := len(self._gateways | {setting.network_key}) <= MAX_LISTED_GATEWAY_COUNT:
                self._gateways.add(setting.network_key)
        elif is_valid := setting.network_key in self._gateways:
            self._gateways.remove(setting.network_key)
        return is_valid

    def start_election(self, term: int) -> None:
        if self._schedule is not None and self._schedule.term == term:
            self.limits, self._schedule = self._schedule.limits, None

    def encode(self) -> bytes:
        schedule = None
        if self._schedule is not None:
            schedule = encode_u64(self._schedule.term) + self._schedule.limits.encode()
        return self.limits.encode() + encode_option(schedule) + encode_list(sorted(self._gateways))
