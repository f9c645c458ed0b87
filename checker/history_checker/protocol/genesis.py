"""The genesis document, and the functions of height that its parameters define."""

import struct
from typing import NamedTuple

from .actions import Endpoint, read_endpoint, read_proven_vote_key
from .blocks import HEADER_LAYOUT, Header, decode_header
from .encoding import ZERO, Domain, Reader, compute_hash, decode, encode_list, encode_u16, require
from .merkle import AppendOnlyTree
from .signatures import verify_ed25519, verify_possession
from .validator_set import Seat, ValidatorSet

FORMAT_VERSION = 1
# The hash domain that each protocol version from 2 adds to `allocations_hash`.
_VERSION_DOMAINS = (
    Domain.VERSION_2_ALLOCATIONS,
    Domain.VERSION_3_ALLOCATIONS,
    Domain.VERSION_4_ALLOCATIONS,
    Domain.VERSION_5_ALLOCATIONS,
    Domain.VERSION_6_ALLOCATIONS,
)
_PARAMETERS_LAYOUT = struct.Struct("<QQQQHHQQQI")
_ALLOCATION_LAYOUT = struct.Struct("<32sHQ")


class Parameters(NamedTuple):
    genesis_time_ms: int
    slot_duration_ms: int
    epoch_length: int
    switch_delay: int
    seat_count: int
    max_swap_count: int
    unbonding_period_ms: int
    trusting_period_ms: int
    minimum_stake: int
    max_block_transaction_count: int

    def get_timestamp_ms(self, header: Header) -> int:
        return self.genesis_time_ms + header.slot * self.slot_duration_ms

    def get_term(self, height: int) -> int:
        return max(height - self.switch_delay - 1, 0) // self.epoch_length

    def get_last_height(self, term: int) -> int:
        return (term + 1) * self.epoch_length + self.switch_delay

    def get_root_height(self, term: int) -> int:
        return self.get_last_height(term - 1) if term else 0


class Asset(NamedTuple):
    code: bytes
    decimals: int
    supply: int
    fee: int
    issuer: bytes


class GenesisValidator(NamedTuple):
    owner: bytes
    stake: int
    vote_key: bytes
    endpoint: Endpoint


class Genesis(NamedTuple):
    chain_id: bytes
    parameters: Parameters
    authority: bytes
    assets: list[Asset]
    allocations_hash: bytes
    validators: list[GenesisValidator]
    validator_set: ValidatorSet
    header: Header


def _read_asset(reader: Reader) -> Asset:
    code, decimals = reader.read_bytes(), reader.read_u8()
    return Asset(code, decimals, reader.read_u64(), reader.read_u64(), reader.read_hash())


def _read_validator(reader: Reader, ceremony_id: bytes) -> GenesisValidator:
    start = reader.offset
    owner, stake = reader.read_hash(), reader.read_u64()
    key, endpoint = read_proven_vote_key(reader), read_endpoint(reader)
    message = ceremony_id + reader.get_bytes_since(start)
    require(
        verify_ed25519(owner, Domain.GENESIS_REGISTRATION, message, reader.read_fixed(64))
        and verify_possession(ceremony_id, owner, *key),
        f"the registration of genesis validator {owner.hex()} has an invalid signature",
    )
    return GenesisValidator(owner, stake, key.vote_key, endpoint)


def _build_header(chain_id: bytes, set_hash: bytes) -> Header:
    empty_list, empty_root = encode_list([]), AppendOnlyTree().compute_root()
    body_root = compute_hash(Domain.BODY, empty_list * 2)
    attestations_root = compute_hash(Domain.ATTESTATIONS, empty_list)
    position = (1, 0, 0, chain_id, 0, ZERO, 0)
    roots = (body_root, empty_root, ZERO, empty_root, set_hash, set_hash, ZERO, attestations_root)
    return decode_header(HEADER_LAYOUT.pack(*position, *roots))


def _read_genesis(reader: Reader) -> Genesis:
    version = reader.read_u16()
    require(version == FORMAT_VERSION, f"the genesis document has format_version {version}")
    reader.read_bytes()  # network_name
    reader.read_tag(2)  # is_test_network
    ceremony_id = reader.read_hash()
    parameters = Parameters(*_PARAMETERS_LAYOUT.unpack(reader.read_fixed(_PARAMETERS_LAYOUT.size)))
    authority = reader.read_hash()
    assets = reader.read_list(_read_asset)
    allocations_hash = reader.read_hash()
    validators = reader.read_list(lambda r: _read_validator(r, ceremony_id))
    chain_id = compute_hash(Domain.GENESIS, reader.data)
    first_set = ValidatorSet(Seat(v.vote_key, v.stake) for v in validators[: parameters.seat_count])
    header = _build_header(chain_id, first_set.hash)
    return Genesis(
        chain_id, parameters, authority, assets, allocations_hash, validators, first_set, header
    )


def decode_genesis(encoding: bytes) -> Genesis:
    return decode(encoding, _read_genesis)


def decode_allocations(
    genesis: Genesis, file_content: bytes
) -> tuple[int, list[tuple[bytes, int, int]]]:
    """Return the first protocol version, and each allocation's address, asset and amount."""
    digest = compute_hash(Domain.ALLOCATIONS, file_content[2:])
    versions = {digest: 1}
    for later_version, domain in enumerate(_VERSION_DOMAINS, 2):
        digest = compute_hash(domain, digest)
        if later_version >= 6:
            digest = digest[:-4] + b"ver6"
        versions[digest] = later_version
    version = versions.get(genesis.allocations_hash, 0)
    require(
        version > 0 and file_content[:2] in (encode_u16(FORMAT_VERSION), encode_u16(version)),
        "the allocations file does not match allocations_hash",
    )
    return version, list(_ALLOCATION_LAYOUT.iter_unpack(file_content[6:]))
