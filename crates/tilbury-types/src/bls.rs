//! BLS12-381 signatures in the IETF proof-of-possession ciphersuite, with 48-byte public keys.
//!
//! Aggregate verification is sound only for keys whose proof of possession was checked at registration.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::fmt;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_pk::{AggregatePublicKey, AggregateSignature, PublicKey, SecretKey, Signature};
use blst::{Pairing, blst_p1_affine, blst_p2_affine};

use crate::hash::Hash;
use crate::{Address, Domain, hash_bytes, hash_value};

/// Hash-to-curve tag of statement signatures.
pub const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// Hash-to-curve tag of proofs of possession.
pub const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// The bit of a compressed point's first byte that marks the identity.
const IDENTITY_FLAG: u8 = 0x40;
/// The uncompressed inverse of the generator of G1.
const NEGATED_GENERATOR: [u8; 96] = [
    0x17, 0xf1, 0xd3, 0xa7, 0x31, 0x97, 0xd7, 0x94, 0x26, 0x95, 0x63, 0x8c, 0x4f, 0xa9, 0xac, 0x0f, 0xc3, 0x68, 0x8c,
    0x4f, 0x97, 0x74, 0xb9, 0x05, 0xa1, 0x4e, 0x3a, 0x3f, 0x17, 0x1b, 0xac, 0x58, 0x6c, 0x55, 0xe8, 0x3f, 0xf9, 0x7a,
    0x1a, 0xef, 0xfb, 0x3a, 0xf0, 0x0a, 0xdb, 0x22, 0xc6, 0xbb, 0x11, 0x4d, 0x1d, 0x68, 0x55, 0xd5, 0x45, 0xa8, 0xaa,
    0x7d, 0x76, 0xc8, 0xcf, 0x2e, 0x21, 0xf2, 0x67, 0x81, 0x6a, 0xef, 0x1d, 0xb5, 0x07, 0xc9, 0x66, 0x55, 0xb9, 0xd5,
    0xca, 0xac, 0x42, 0x36, 0x4e, 0x6f, 0x38, 0xba, 0x0e, 0xcb, 0x75, 0x1b, 0xad, 0x54, 0xdc, 0xd6, 0xb9, 0x39, 0xc2,
    0xca,
];

define_bytes! {
    /// A compressed G1 point: a validator's vote key.
    BlsPublicKey[48]
}
define_bytes! {
    /// A compressed G2 point: one signature or an aggregate.
    BlsSignature[96]
}

/// A BLS key or signature is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlsError {
    /// The key is not a curve point, is the identity, or is outside the subgroup.
    #[error("BLS public key is not a non-identity point of G1")]
    InvalidPublicKey,
    /// The secret key is zero or not below the group order.
    #[error("BLS secret key is not a non-zero scalar")]
    InvalidSecretKey,
    /// The signature is not a curve point, or is the identity.
    #[error("BLS signature is not a non-identity point of G2")]
    MalformedSignature,
    /// An aggregate has no inputs.
    #[error("BLS aggregate has no signers")]
    NoSigners,
    /// The pairing check or the subgroup check failed.
    #[error("BLS signature does not match the message and signers")]
    SignatureMismatch,
    /// A [`SignatureBatch`] has the same message twice.
    #[error("BLS batch has a repeated message")]
    RepeatedMessage,
}

/// A decompressed, non-identity public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKeyPoint(pub(crate) PublicKey);

impl PublicKeyPoint {
    /// Returns the big-endian x and y coordinates.
    pub fn to_uncompressed(&self) -> [u8; 96] {
        self.0.serialize()
    }
}

impl BlsPublicKey {
    /// Decompresses the key without the subgroup check, which registration performs.
    ///
    /// # Errors
    /// Returns [`BlsError::InvalidPublicKey`] if the bytes are not a curve point or are the identity.
    pub fn decompress(&self) -> Result<PublicKeyPoint, BlsError> {
        match PublicKey::uncompress(&self.0) {
            Ok(point) if self.0[0] & IDENTITY_FLAG == 0 => Ok(PublicKeyPoint(point)),
            _ => Err(BlsError::InvalidPublicKey),
        }
    }

    /// Validates the key and verifies `proof`, its proof of possession for `owner`.
    ///
    /// `context` is the chain ID, or the ceremony ID for a genesis registration.
    ///
    /// # Errors
    /// Returns [`BlsError`] if the key or the proof is invalid.
    pub fn verify_possession(&self, context: &Hash, owner: &Address, proof: &BlsSignature) -> Result<(), BlsError> {
        let point = self.decompress()?.0;
        point.validate().map_err(|_| BlsError::InvalidPublicKey)?;
        proof.verify_with_tag(&self.build_possession_message(context, owner), POSSESSION_TAG, &point)
    }

    fn build_possession_message(&self, context: &Hash, owner: &Address) -> Vec<u8> {
        [&[Domain::Possession as u8][..], &context.0, &owner.0, &self.0].concat()
    }
}

impl BlsSignature {
    /// Returns the big-endian x and y coordinates, each as `c1` and then `c0`.
    ///
    /// # Errors
    /// Returns [`BlsError::MalformedSignature`] if this is not a non-identity curve point.
    pub fn to_uncompressed(&self) -> Result<[u8; 192], BlsError> {
        Ok(self.decompress()?.serialize())
    }

    /// Adds `signatures` without verifying them.
    ///
    /// # Errors
    /// Returns [`BlsError`] if there is no signature or one is not a curve point.
    pub fn aggregate<'a>(signatures: impl IntoIterator<Item = &'a Self>) -> Result<Self, BlsError> {
        let mut signatures = signatures.into_iter();
        let mut sum = AggregateSignature::from_signature(&signatures.next().ok_or(BlsError::NoSigners)?.decompress()?);
        for signature in signatures {
            sum.add_signature(&signature.decompress()?, false).map_err(|_| BlsError::MalformedSignature)?;
        }
        Ok(Self(sum.to_signature().compress()))
    }

    /// Verifies that this is the aggregate of signatures of `message` by all of `signers`.
    ///
    /// # Errors
    /// Returns [`BlsError`] if there is no signer, the keys sum to the identity, or the signature does not match.
    pub fn verify<'a>(
        &self,
        message: &[u8],
        signers: impl IntoIterator<Item = &'a PublicKeyPoint>,
    ) -> Result<(), BlsError> {
        self.verify_with_tag(message, SIGNATURE_TAG, &aggregate_public_keys(signers)?.0)
    }

    fn verify_with_tag(&self, message: &[u8], tag: &[u8], key: &PublicKey) -> Result<(), BlsError> {
        verify_point(&self.decompress()?, message, tag, key)
    }

    pub(crate) fn decompress(&self) -> Result<Signature, BlsError> {
        match Signature::uncompress(&self.0) {
            Ok(point) if self.0[0] & IDENTITY_FLAG == 0 => Ok(point),
            _ => Err(BlsError::MalformedSignature),
        }
    }
}

fn verify_point(signature: &Signature, message: &[u8], tag: &[u8], key: &PublicKey) -> Result<(), BlsError> {
    let mut pairing = Pairing::new(true, tag);
    add_message(&mut pairing, message, key)?;
    verify_pairing(pairing, signature)
}

/// Multiplies `pairing` by the pairing of `key` with the hash of `message`.
fn add_message(pairing: &mut Pairing<'_>, message: &[u8], key: &PublicKey) -> Result<(), BlsError> {
    // `aggregate` treats an argument that is not a G2 point as "no signature". It rejects an identity key, which covers
    // keys that cancel.
    match pairing.aggregate(&blst_p1_affine::from(*key), false, &(), false, message, &[]) {
        BLST_SUCCESS => Ok(()),
        _ => Err(BlsError::SignatureMismatch),
    }
}

/// Checks that `signature` is a non-identity point of G2 whose pairing with the generator equals `pairing`.
fn verify_pairing(mut pairing: Pairing<'_>, signature: &Signature) -> Result<(), BlsError> {
    signature.validate(true).map_err(|_| BlsError::SignatureMismatch)?;
    // As a factor of a product that must be one, the signature shares the squarings of the messages' Miller loop.
    let generator = PublicKey::deserialize(&NEGATED_GENERATOR).expect("NEGATED_GENERATOR is a curve point");
    pairing.raw_aggregate(&blst_p2_affine::from(*signature), &generator.into());
    pairing.commit();
    if pairing.finalverify(None) { Ok(()) } else { Err(BlsError::SignatureMismatch) }
}

/// Adds `keys`.
///
/// # Errors
/// Returns [`BlsError::NoSigners`] if `keys` is empty.
pub fn aggregate_public_keys<'a>(
    keys: impl IntoIterator<Item = &'a PublicKeyPoint>,
) -> Result<PublicKeyPoint, BlsError> {
    let mut keys = keys.into_iter();
    let mut sum = AggregatePublicKey::from_public_key(&keys.next().ok_or(BlsError::NoSigners)?.0);
    for key in keys {
        sum.add_public_key(&key.0, false).map_err(|_| BlsError::InvalidPublicKey)?;
    }
    Ok(PublicKeyPoint(sum.to_public_key()))
}

/// Verifies that each of `signatures` is by itself its key's signature of `message`, with one pairing check.
///
/// The check weights each pair with 128 bits of a hash of all inputs, so that invalid signatures cannot cancel. The
/// keys must be registered.
///
/// # Errors
/// Returns [`BlsError`] if `signatures` is empty or any one of them is invalid.
pub fn verify_each_signature(message: &[u8], signatures: &[(BlsPublicKey, BlsSignature)]) -> Result<(), BlsError> {
    const WEIGHT_SIZE: usize = 16;
    let seed = hash_value(Domain::Statement, &(message, signatures));
    let (mut keys, mut points, mut weights) = (Vec::new(), Vec::new(), Vec::new());
    for (index, (key, signature)) in (0u64..).zip(signatures) {
        keys.push(key.decompress()?.0);
        points.push(signature.decompress()?);
        weights.extend(&hash_value(Domain::Statement, &(seed, index)).0[..WEIGHT_SIZE]);
    }
    let key = AggregatePublicKey::aggregate_with_randomness(&keys, &weights, 8 * WEIGHT_SIZE, false)
        .map_err(|_| BlsError::NoSigners)?;
    let sum = AggregateSignature::aggregate_with_randomness(&points, &weights, 8 * WEIGHT_SIZE, true)
        .map_err(|_| BlsError::SignatureMismatch)?;
    verify_point(&sum.to_signature(), message, SIGNATURE_TAG, &key.to_public_key())
}

/// Verifies signatures of distinct messages with one final exponentiation, as the IETF `AggregateVerify` does.
///
/// Success shows that each message was signed by its signers, even if an attacker chose the keys of other messages.
/// It does not show that each signature is valid by itself, because only their sum is checked.
pub struct SignatureBatch {
    pairing: Pairing<'static>,
    signature_sum: Option<AggregateSignature>,
    message_hashes: BTreeSet<Hash>,
}

impl Default for SignatureBatch {
    fn default() -> Self {
        Self { pairing: Pairing::new(true, SIGNATURE_TAG), signature_sum: None, message_hashes: BTreeSet::new() }
    }
}

impl SignatureBatch {
    /// Adds the claim that `signature` is the aggregate of signatures of `message` by all of `signers`.
    ///
    /// # Errors
    /// Returns [`BlsError`] if `message` is already in the batch, `signature` is malformed, or the keys are missing
    /// or sum to the identity. The batch must then be discarded.
    pub fn add_signature<'a>(
        &mut self,
        message: &[u8],
        signers: impl IntoIterator<Item = &'a PublicKeyPoint>,
        signature: &BlsSignature,
    ) -> Result<(), BlsError> {
        // With a repeated message, a chosen key could cancel an honest one.
        if !self.message_hashes.insert(hash_bytes(Domain::Statement, &[message])) {
            return Err(BlsError::RepeatedMessage);
        }
        let signature = AggregateSignature::from_signature(&signature.decompress()?);
        match &mut self.signature_sum {
            Some(sum) => sum.add_aggregate(&signature),
            None => self.signature_sum = Some(signature),
        }
        add_message(&mut self.pairing, message, &aggregate_public_keys(signers)?.0)
    }

    /// Verifies all added claims. An empty batch is valid.
    ///
    /// # Errors
    /// Returns [`BlsError::SignatureMismatch`] if some message was not signed by its signers.
    pub fn verify(self) -> Result<(), BlsError> {
        self.signature_sum.map_or(Ok(()), |sum| verify_pairing(self.pairing, &sum.to_signature()))
    }
}

/// A BLS secret key. `Debug` prints the public key only.
#[derive(Clone)]
pub struct BlsSecretKey {
    secret: SecretKey,
    public_key: BlsPublicKey,
}

impl BlsSecretKey {
    /// Derives a key from `seed` with the IETF `KeyGen` procedure.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::from_secret(SecretKey::key_gen(&seed, &[]).expect("seed has the minimum length of 32 bytes"))
    }

    /// Decodes a big-endian scalar.
    ///
    /// # Errors
    /// Returns [`BlsError::InvalidSecretKey`] if `bytes` is zero or not below the group order.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, BlsError> {
        SecretKey::from_bytes(bytes).map(Self::from_secret).map_err(|_| BlsError::InvalidSecretKey)
    }

    fn from_secret(secret: SecretKey) -> Self {
        Self { public_key: BlsPublicKey(secret.sk_to_pk().compress()), secret }
    }

    /// Returns the big-endian scalar.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.secret.to_bytes()
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> BlsPublicKey {
        self.public_key
    }

    /// Signs `message`, which must start with a domain tag.
    pub fn sign(&self, message: &[u8]) -> BlsSignature {
        BlsSignature(self.secret.sign(message, SIGNATURE_TAG, &[]).compress())
    }

    /// Creates the proof that [`BlsPublicKey::verify_possession`] accepts for `context` and `owner`.
    pub fn prove_possession(&self, context: &Hash, owner: &Address) -> BlsSignature {
        let message = self.public_key.build_possession_message(context, owner);
        BlsSignature(self.secret.sign(&message, POSSESSION_TAG, &[]).compress())
    }
}

impl fmt::Debug for BlsSecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BlsSecretKey(for {})", self.public_key)
    }
}
