//! Ed25519 with ZIP-215 validation, for account keys and network keys.

use core::fmt;

use ed25519_zebra::{Signature, SigningKey, VerificationKey};
use hex_literal::hex;

use crate::Address;

define_bytes! {
    /// An Ed25519 signature.
    Ed25519Signature[64]
}
define_bytes! {
    /// The Ed25519 public key that authenticates a node's peer connections.
    NetworkKey[32]
}

/// An Ed25519 secret key. `Debug` prints the public key only.
#[derive(Clone)]
pub struct Ed25519SecretKey(SigningKey);

impl Ed25519SecretKey {
    /// Expands the 32-byte RFC 8032 private key `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// Returns the RFC 8032 private key.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the public key as an account address.
    pub fn get_address(&self) -> Address {
        Address(VerificationKey::from(&self.0).into())
    }

    /// Returns the public key as a network key.
    pub fn get_network_key(&self) -> NetworkKey {
        NetworkKey(self.get_address().0)
    }

    /// Signs `message`, which must start with a domain tag.
    pub fn sign(&self, message: &[u8]) -> Ed25519Signature {
        Ed25519Signature(self.0.sign(message).into())
    }
}

impl fmt::Debug for Ed25519SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Ed25519SecretKey(for {})", self.get_address())
    }
}

/// The y coordinates of the eight points of small order, with the two non-canonical encodings that ZIP-215 accepts.
const SMALL_ORDER_COORDINATES: [[u8; 32]; 7] = [
    hex!("0000000000000000000000000000000000000000000000000000000000000000"),
    hex!("0100000000000000000000000000000000000000000000000000000000000000"),
    hex!("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
    hex!("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
    hex!("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    hex!("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    hex!("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
];

/// Returns whether `public_key` encodes a point of small order. Under ZIP-215, anyone can sign for such a key.
///
/// It compares encodings, because decompressing the point would cost 3 µs per key.
#[inline]
pub fn is_small_order_key(public_key: &[u8; 32]) -> bool {
    // Masking the sign in a copy of the key would stall store forwarding. The first bytes reject nearly every key.
    SMALL_ORDER_COORDINATES.iter().any(|coordinate| {
        coordinate[..4] == public_key[..4]
            && coordinate[..31] == public_key[..31]
            && coordinate[31] == public_key[31] & 0x7f
    })
}

impl Ed25519Signature {
    /// Returns whether this is a signature of `message` by `public_key`.
    #[must_use]
    pub fn is_valid(&self, public_key: &[u8; 32], message: &[u8]) -> bool {
        VerificationKey::try_from(*public_key).is_ok_and(|key| key.verify(&Signature::from(self.0), message).is_ok())
    }
}
