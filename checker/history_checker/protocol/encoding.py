"""Borsh encoding and domain-separated hashing."""

from collections.abc import Callable, Iterable
from enum import IntEnum
from hashlib import sha256
from typing import TypeVar

T = TypeVar("T")

ZERO = bytes(32)


class InvalidDataError(Exception):
    """The data violates the protocol or the history format."""


def require(condition: bool, message: str) -> None:
    """Raise `InvalidDataError` with `message` unless `condition` holds."""
    if not condition:
        raise InvalidDataError(message)


class Domain(IntEnum):
    """The first byte of a hashed or signed message."""

    GENESIS = 0
    HEADER = 1
    BODY = 2
    ATTESTATIONS = 3
    VALIDATOR_SET = 4
    TRANSACTION_ID = 5
    AUTHORIZATION = 6
    BATCH = 7
    RECEIPT_LEAF = 8
    HISTORY_LEAF = 9
    MERKLE_NODE = 10
    MERKLE_ROOT = 11
    ACCOUNT_PATH = 12
    ACCOUNT_LEAF = 13
    ACCOUNT_NODE = 14
    STATE_ROOT = 15
    SYSTEM_STATE = 16
    STATEMENT = 17
    POSSESSION = 18
    GENESIS_REGISTRATION = 19
    ALLOCATIONS = 20
    REPLAY_BUCKET = 22
    RECORD_PATH = 25
    RECORD_LEAF = 26
    VERSION_2_ALLOCATIONS = 27
    SINGLE_USE_SALT = 28
    GOVERNED_SYSTEM_STATE = 32
    VERSION_SIGNAL = 33
    VERSION_3_ALLOCATIONS = 34
    KEY_ID = 37
    KEY_ENTRY = 38
    INVOICE_ENTRY = 39
    VERSION_4_ALLOCATIONS = 40
    VERSION_5_ALLOCATIONS = 43
    VERSION_6_ALLOCATIONS = 44
    KEY_LIMITS = 45
    REWARD_ID = 41
    COMPLETION = 42
    HOLD_ID = 48
    HOLD_REQUEST = 49
    HOLD_REFERENCE = 50
    HOLDINGS_SUMMARY = 51
    NOTICE_ACCOUNT = 55


def compute_hash(domain: Domain, message: bytes) -> bytes:
    return sha256(domain.to_bytes() + message).digest()


def encode_u16(value: int) -> bytes:
    return value.to_bytes(2, "little")


def encode_u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def encode_u64(value: int) -> bytes:
    return value.to_bytes(8, "little")


def encode_list(encoded_items: Iterable[bytes]) -> bytes:
    items = list(encoded_items)
    return encode_u32(len(items)) + b"".join(items)


def encode_option(encoded_value: bytes | None) -> bytes:
    return b"\0" if encoded_value is None else b"\1" + encoded_value


def encode_optional_u64(value: int | None) -> bytes:
    return encode_option(None if value is None else encode_u64(value))


class Reader:
    """A cursor over Borsh-encoded `data`."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_fixed(self, length: int) -> bytes:
        value = self.data[self.offset : self.offset + length]
        if len(value) != length:
            raise InvalidDataError(f"input ends before {length} bytes at offset {self.offset}")
        self.offset += length
        return value

    def read_u8(self) -> int:
        return self.read_fixed(1)[0]

    def read_u16(self) -> int:
        return int.from_bytes(self.read_fixed(2), "little")

    def read_u32(self) -> int:
        return int.from_bytes(self.read_fixed(4), "little")

    def read_u64(self) -> int:
        return int.from_bytes(self.read_fixed(8), "little")

    def read_tag(self, variant_count: int) -> int:
        tag = self.read_u8()
        if tag >= variant_count:
            raise InvalidDataError(f"unknown tag {tag} at offset {self.offset - 1}")
        return tag

    def read_hash(self) -> bytes:
        return self.read_fixed(32)

    def read_hashes(self) -> list[bytes]:
        data = self.read_fixed(32 * self.read_u32())
        return [data[offset : offset + 32] for offset in range(0, len(data), 32)]

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_u32())

    def read_list(self, read_item: Callable[["Reader"], T]) -> list[T]:
        return [read_item(self) for _ in range(self.read_u32())]

    def read_option(self, read_value: Callable[["Reader"], T]) -> T | None:
        return read_value(self) if self.read_tag(2) else None

    def get_bytes_since(self, start_offset: int) -> bytes:
        return self.data[start_offset : self.offset]


def decode(data: bytes, read_value: Callable[[Reader], T]) -> T:
    """Decode all of `data` with `read_value`, and refuse trailing bytes."""
    reader = Reader(data)
    value = read_value(reader)
    if reader.offset != len(data):
        raise InvalidDataError(f"{len(data) - reader.offset} trailing bytes")
    return value
