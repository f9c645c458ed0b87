"""BLS12-381 verification with arkworks, and Ed25519 verification with libsodium."""

from collections.abc import Sequence
from functools import cache, lru_cache

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import Domain

STATEMENT_TAG = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_TAG = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
MAX_CACHED_VERIFICATION_COUNT = 65_536

_FIELD_PRIME = 2**255 - 19
_ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
# The y coordinates of the eight points whose order divides 8.
_SMALL_ORDER_YS = {y % _FIELD_PRIME for y in (0, 1, -1, _ORDER_8_Y, -_ORDER_8_Y)}


def has_small_order(public_key: bytes) -> bool:
    """Return whether the Ed25519 key is of small order, in any encoding that ZIP-215 accepts."""
    return int.from_bytes(public_key, "little") % 2**255 % _FIELD_PRIME in _SMALL_ORDER_YS


@cache
def _decode_key(vote_key: bytes) -> G1Point:
    return G1Point.from_compressed_bytes(vote_key)


@lru_cache(MAX_CACHED_VERIFICATION_COUNT)
def _verify_bls(
    vote_keys: tuple[bytes, ...], message: bytes, signatures: tuple[bytes, ...], tag: bytes
) -> bool:
    try:
        key = sum(map(_decode_key, vote_keys), G1Point.identity())
        signature = sum(map(G2Point.from_compressed_bytes, signatures), G2Point.identity())
    except ValueError:  # Decoding includes the subgroup check.
        return False
    if key == G1Point.identity() or signature == G2Point.identity():
        return False
    return GT.pairing_check([key, -G1Point()], [G2Point.hash_to_curve(message, tag), signature])


def verify_statement(
    chain_id: bytes, statement: bytes, vote_keys: Sequence[bytes], signatures: Sequence[bytes]
) -> bool:
    """Return whether the sum of `signatures` signs `statement` for the sum of `vote_keys`."""
    message = Domain.STATEMENT.to_bytes() + chain_id + statement
    return _verify_bls(tuple(vote_keys), message, tuple(signatures), STATEMENT_TAG)


def verify_possession(context: bytes, owner: bytes, vote_key: bytes, proof: bytes) -> bool:
    message = Domain.POSSESSION.to_bytes() + context + owner + vote_key
    return _verify_bls((vote_key,), message, (proof,), POSSESSION_TAG)


def verify_ed25519(public_key: bytes, domain: Domain, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(public_key).verify(domain.to_bytes() + message, signature)
    except BadSignatureError:
        return False
    return True
