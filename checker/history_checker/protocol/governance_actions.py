"""The encoding of governance actions."""

import re
from enum import IntEnum
from typing import NamedTuple

from .encoding import Reader, require

MAX_SIGNER_COUNT = 10
MAX_DECIMALS = 18
BLOCK_LIMITS = range(2048, 1_048_576 + 1)


class GovernanceKind(IntEnum):
    SET_SIGNERS = 0
    SET_AUTHORITY = 1
    SET_BLOCK_LIMIT = 2
    ADD_ASSET = 3
    REMOVE_CANDIDATE = 4
    SCHEDULE_VERSION = 5
    MINT = 6
    BURN = 7
    FREEZE = 8
    UNFREEZE = 9
    SET_FEES = 10
    SET_ISSUER = 11


class GovernanceRequest(NamedTuple):
    """Only the fields of the variant `kind` are set. `value` is its first integer."""

    fee_asset: int
    kind: GovernanceKind
    asset: int = 0
    value: int = 0
    term: int = 0
    address: bytes = b""
    keys: tuple[bytes, ...] = ()
    code: bytes = b""
    fees: tuple[int, int] = (0, 0)
    encoding: bytes = b""


def require_signer_list(keys: list[bytes], max_count: int = MAX_SIGNER_COUNT) -> None:
    is_valid = 1 <= len(keys) <= max_count and keys == sorted(set(keys))
    require(is_valid, f"the {len(keys)} signers are too few, too many or not ascending")


def _read_fields(reader: Reader, request: GovernanceRequest) -> GovernanceRequest:
    if request.kind >= GovernanceKind.MINT:
        request = request._replace(asset=reader.read_u16())
    match request.kind:
        case GovernanceKind.SET_SIGNERS:
            threshold, keys = reader.read_u8(), reader.read_hashes()
            require_signer_list(keys)
            require(1 <= threshold <= len(keys), f"threshold {threshold} of {len(keys)} keys")
            return request._replace(value=threshold, keys=tuple(keys))
        case GovernanceKind.SET_BLOCK_LIMIT:
            limit = reader.read_u32()
            require(limit in BLOCK_LIMITS, f"the block limit is {limit}")
            return request._replace(value=limit)
        case GovernanceKind.ADD_ASSET:
            code, decimals = reader.read_bytes(), reader.read_u8()
            is_valid = bool(re.fullmatch(b"[A-Z0-9]{1,12}", code)) and decimals <= MAX_DECIMALS
            require(is_valid, f"the asset has the code {code!r} and {decimals} decimals")
            fees = (reader.read_u64(), reader.read_u64())
            return request._replace(
                code=code, value=decimals, fees=fees, address=reader.read_hash()
            )
        case GovernanceKind.SCHEDULE_VERSION:
            return request._replace(value=reader.read_u16(), term=reader.read_u64())
        case GovernanceKind.MINT | GovernanceKind.BURN:
            return request._replace(value=reader.read_u64())
        case GovernanceKind.SET_FEES:
            return request._replace(fees=(reader.read_u64(), reader.read_u64()))
    return request._replace(address=reader.read_hash())


def read_governance_request(reader: Reader) -> GovernanceRequest:
    start = reader.offset
    fee_asset, kind = reader.read_u16(), GovernanceKind(reader.read_tag(len(GovernanceKind)))
    request = _read_fields(reader, GovernanceRequest(fee_asset, kind))
    return request._replace(encoding=reader.get_bytes_since(start))
