"""Validator sets, their differences, and quorum signatures."""

from collections.abc import Container, Iterable
from functools import lru_cache
from typing import NamedTuple

from .encoding import Domain, Reader, compute_hash, encode_list, encode_u64, require
from .signatures import MAX_CACHED_VERIFICATION_COUNT, verify_statement

MAX_SEAT_COUNT = 512
IDENTITY_KEY = b"\xc0" + bytes(47)


class Seat(NamedTuple):
    vote_key: bytes
    stake: int


class SetDifference(NamedTuple):
    seat_count: int
    changes: tuple[tuple[int, Seat], ...]


class QuorumSignature(NamedTuple):
    signer_bitmap: bytes
    aggregate: bytes


def read_set_difference(reader: Reader) -> SetDifference:
    seat_count = reader.read_u16()
    changes = reader.read_list(lambda r: (r.read_u16(), Seat(r.read_fixed(48), r.read_u64())))
    return SetDifference(seat_count, tuple(changes))


def read_quorum_signature(reader: Reader) -> QuorumSignature:
    return QuorumSignature(reader.read_bytes(), reader.read_fixed(96))


class ValidatorSet:
    """An immutable, valid list of seats."""

    def __init__(self, seats: Iterable[Seat]) -> None:
        self.seats = tuple(seats)
        self.vote_keys = frozenset(seat.vote_key for seat in self.seats)
        self.total_stake = sum(seat.stake for seat in self.seats)
        require(1 <= len(self.seats) <= MAX_SEAT_COUNT, f"the set has {len(self.seats)} seats")
        require(len(self.vote_keys) == len(self.seats), "the set repeats a vote key")
        require(IDENTITY_KEY not in self.vote_keys, "the set has the identity as a vote key")
        require(all(seat.stake for seat in self.seats), "the set has a seat without stake")
        require(self.total_stake < 1 << 64, f"total_stake {self.total_stake} overflows")
        self.hash = compute_hash(
            Domain.VALIDATOR_SET, encode_list(key + encode_u64(stake) for key, stake in self.seats)
        )

    def has_quorum(self, vote_keys: Container[bytes]) -> bool:
        stake = sum(seat.stake for seat in self.seats if seat.vote_key in vote_keys)
        return 3 * stake > 2 * self.total_stake

    def get_signers(self, signature: QuorumSignature) -> tuple[bytes, ...]:
        bits = int.from_bytes(signature.signer_bitmap, "little")
        require(
            len(signature.signer_bitmap) == (len(self.seats) + 7) // 8
            and bits >> len(self.seats) == 0,
            f"signer bitmap {signature.signer_bitmap.hex()} does not fit {len(self.seats)} seats",
        )
        return tuple(seat.vote_key for index, seat in enumerate(self.seats) if bits >> index & 1)


# All terminals receive the same few signatures and differences, so both functions are memoized.
@lru_cache(MAX_CACHED_VERIFICATION_COUNT)
def verify_quorum(
    chain_id: bytes, validator_set: ValidatorSet, statement: bytes, signature: QuorumSignature
) -> tuple[bytes, ...]:
    """Return the signers of `signature`, which must be valid for the set and `statement`."""
    signers = validator_set.get_signers(signature)
    require(validator_set.has_quorum(signers), f"the {len(signers)} signers hold no quorum")
    require(
        verify_statement(chain_id, statement, signers, [signature.aggregate]),
        "the aggregate signature is invalid",
    )
    return signers


@lru_cache(MAX_CACHED_VERIFICATION_COUNT)
def apply_difference(base: ValidatorSet, difference: SetDifference) -> ValidatorSet:
    seats = list(base.seats[: difference.seat_count])
    previous_index = -1
    for index, seat in difference.changes:
        require(previous_index < index <= len(seats), f"changed seat {index} is out of order")
        require(seats[index : index + 1] != [seat], f"the difference lists unchanged seat {index}")
        seats[index : index + 1] = [seat]
        previous_index = index
    require(len(seats) == difference.seat_count, f"the difference yields {len(seats)} seats")
    return ValidatorSet(seats)
