//! The access tokens of restricted gateways, and the requests on which an operator issues them (`docs/operate/access.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tilbury_types::{Address, ChainId, Domain, Ed25519Signature, Hash, decode, encode, hash_value, is_small_order_key};

/// Number of accounts with which a token still fits the 8 KiB that common proxies allow for a header.
pub const MAX_TOKEN_ACCOUNT_COUNT: usize = 128;
/// The length of such a token, before the Base64 encoding of the `Basic` scheme.
pub const MAX_TOKEN_LENGTH: usize = 6080;

/// What the holder of an [`AccessToken`] may do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AccessGrant {
    /// The chain of the gateways.
    pub chain_id: ChainId,
    /// The holder's name. All tokens with one name share its quota and its request rate.
    pub customer: String,
    /// The Unix time at which the token ends.
    pub expires_ms: u64,
    /// The rate at which the customer may submit legs and other actions to one server. Zero permits none.
    pub transfers_per_second: u32,
    /// Whether it may read every account and whole blocks. No quota or request rate applies to a peer.
    pub is_peer: bool,
    /// The accounts whose receipts, balances and holds it may read.
    pub accounts: BTreeSet<Address>,
}

/// An [`AccessGrant`] that is unique, and that covers each account only while the keys that consented to it control that account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BoundGrant {
    grant: AccessGrant,
    nonce: u64,
    /// Bit `i` is set if the own key of account `i` of `grant` has consented.
    own_key_mask: u128,
    /// The keys that have consented for another account than their own.
    other_keys: BTreeSet<Address>,
}

impl BoundGrant {
    /// Returns `grant` for the accounts of `consenting_keys`, of which there are at most [`MAX_TOKEN_ACCOUNT_COUNT`].
    pub fn new(grant: AccessGrant, consenting_keys: &BTreeMap<Address, BTreeSet<Address>>, nonce: u64) -> Self {
        let (mut own_key_mask, mut other_keys) = (0, BTreeSet::new());
        for (index, (account, keys)) in consenting_keys.iter().enumerate() {
            own_key_mask |= u128::from(keys.contains(account)) << index;
            other_keys.extend(keys.iter().filter(|key| *key != account));
        }
        Self {
            grant: AccessGrant { accounts: consenting_keys.keys().copied().collect(), ..grant },
            nonce,
            own_key_mask,
            other_keys,
        }
    }

    /// Returns the ID under which an operator revokes the token. It is not secret.
    pub fn compute_id(&self) -> Hash {
        hash_value(Self::DOMAIN, self)
    }
}

/// The content of a token of either format, whose signature is valid. The caller decides whether its operator counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedToken {
    /// The signer.
    pub operator: Address,
    /// The ID under which the operator revokes it.
    pub id: Hash,
    /// Its permissions.
    pub grant: AccessGrant,
    /// The last two fields of a [`BoundGrant`].
    consenting_keys: Option<(u128, BTreeSet<Address>)>,
}

impl VerifiedToken {
    /// Returns whether it names the keys that have consented to it. A token of release 0.4.0 does not.
    pub fn is_bound(&self) -> bool {
        self.consenting_keys.is_some()
    }

    /// Returns the number of `signers` of `account` that have consented to it.
    pub fn count_consenting_keys(&self, account: &Address, signers: &[Address]) -> usize {
        let index = self.grant.accounts.iter().position(|other| other == account);
        let Some(((mask, other_keys), index)) = self.consenting_keys.as_ref().zip(index) else { return 0 };
        let has_own_key = mask.checked_shr(index as u32).is_some_and(|bits| bits & 1 == 1);
        signers.iter().filter(|key| if *key == account { has_own_key } else { other_keys.contains(key) }).count()
    }
}

impl FromStr for VerifiedToken {
    type Err = SignedTextError;

    fn from_str(text: &str) -> Result<Self, SignedTextError> {
        if text.starts_with(AccessGrant::PREFIX) {
            let (operator, grant) = text.parse::<AccessToken>()?.verify_signature()?;
            return Ok(Self { operator, id: grant.compute_id(), grant, consenting_keys: None });
        }
        let (operator, bound) = text.parse::<SignedText<BoundGrant>>()?.verify_signature()?;
        let (id, BoundGrant { grant, own_key_mask, other_keys, .. }) = (bound.compute_id(), bound);
        Ok(Self { operator, id, grant, consenting_keys: Some((own_key_mask, other_keys)) })
    }
}

/// The consent of one of an account's signers that an operator lets a customer read the account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReadConsent {
    /// The account's chain.
    pub chain_id: ChainId,
    /// The account.
    pub account: Address,
    /// The key that may sign the token.
    pub operator: Address,
    /// The [`AccessGrant::customer`] of the token.
    pub customer: String,
    /// The latest [`AccessGrant::expires_ms`] of the token.
    pub expires_ms: u64,
}

/// The content of a [`SignedText`].
pub trait SignedContent: BorshSerialize + BorshDeserialize {
    /// The first byte of the signed message.
    const DOMAIN: Domain;
    /// The start of the text, which names its kind and format version.
    const PREFIX: &'static str;
}

impl SignedContent for AccessGrant {
    const DOMAIN: Domain = Domain::AccessGrant;
    const PREFIX: &'static str = "tiltoken1_";
}

// No encoding of an `AccessGrant` is a prefix of another, so the two formats can share a domain.
impl SignedContent for BoundGrant {
    const DOMAIN: Domain = Domain::AccessGrant;
    const PREFIX: &'static str = "tiltoken2_";
}

impl SignedContent for ReadConsent {
    const DOMAIN: Domain = Domain::ReadConsent;
    const PREFIX: &'static str = "tilrequest1_";
}

/// A signed value. Its text is a prefix and its encoding in unpadded Base64url, which needs no escapes in a URL.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedText<T> {
    content: T,
    signer: Address,
    signature: Ed25519Signature,
}

/// A grant that a gateway's operator has signed, in the first format. It is a secret of its holder.
pub type AccessToken = SignedText<AccessGrant>;
/// A consent that an account's signer has signed.
pub type ReadRequest = SignedText<ReadConsent>;

/// A [`SignedText`] is invalid. No variant repeats the text, which can be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignedTextError {
    /// The text lacks this prefix.
    #[error("it does not start with {0}")]
    MissingPrefix(&'static str),
    /// The remainder cannot be decoded.
    #[error("it is truncated or malformed")]
    Malformed,
    /// The signature is not the signer's, or anyone can sign for that key.
    #[error("its signature is invalid")]
    InvalidSignature,
}

impl<T: SignedContent> SignedText<T> {
    /// Signs `content` as `signer`, whose key `sign_message` uses.
    ///
    /// # Errors
    /// Returns the error of `sign_message`.
    pub fn sign<E>(
        content: T,
        signer: Address,
        sign_message: impl FnOnce(&[u8]) -> Result<Ed25519Signature, E>,
    ) -> Result<Self, E> {
        Ok(Self { signature: sign_message(&Self::build_message(&content))?, content, signer })
    }

    /// Returns the signer and the content. The caller decides whether that signer counts.
    ///
    /// # Errors
    /// Returns [`SignedTextError::InvalidSignature`].
    pub fn verify_signature(self) -> Result<(Address, T), SignedTextError> {
        let Self { content, signer, signature } = self;
        let is_valid = !is_small_order_key(&signer.0) && signature.is_valid(&signer.0, &Self::build_message(&content));
        is_valid.then_some((signer, content)).ok_or(SignedTextError::InvalidSignature)
    }

    fn build_message(content: &T) -> Vec<u8> {
        encode(&(T::DOMAIN as u8, hash_value(T::DOMAIN, content)))
    }
}

impl AccessGrant {
    /// Returns the ID under which an operator revokes the token. It is not secret.
    pub fn compute_id(&self) -> Hash {
        hash_value(Self::DOMAIN, self)
    }
}

impl<T: SignedContent> fmt::Display for SignedText<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", T::PREFIX, BASE64_URL_SAFE_NO_PAD.encode(encode(self)))
    }
}

impl<T: SignedContent> FromStr for SignedText<T> {
    type Err = SignedTextError;

    fn from_str(text: &str) -> Result<Self, SignedTextError> {
        let digits = text.strip_prefix(T::PREFIX).ok_or(SignedTextError::MissingPrefix(T::PREFIX))?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(digits).map_err(|_| SignedTextError::Malformed)?;
        // Borsh also decodes a set that is unsorted.
        decode(&bytes).ok().filter(|value| encode(value) == bytes).ok_or(SignedTextError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::Ed25519SecretKey;

    use super::*;

    #[test]
    fn largest_token_fits_a_header_and_has_one_encoding() {
        let (key, customer) = (Ed25519SecretKey::from_seed([1; 32]), "c".repeat(64));
        let accounts = (0..MAX_TOKEN_ACCOUNT_COUNT).map(|index| Address([index as u8; 32])).collect();
        let grant = AccessGrant {
            chain_id: ChainId([255; 32]),
            customer,
            expires_ms: 1,
            transfers_per_second: 1,
            is_peer: false,
            accounts,
        };
        let token = AccessToken::sign(grant, key.get_address(), |message| Ok::<_, ()>(key.sign(message))).unwrap();
        assert!(BASE64_URL_SAFE_NO_PAD.encode(format!("name:{token}")).len() < 8000);
        assert!(token.to_string().parse() == Ok(token.clone()));

        let mut bytes = encode(&token);
        let signer_offset = bytes.len() - 96;
        bytes[signer_offset - 64..signer_offset].rotate_left(32);
        let unsorted = format!("{}{}", AccessGrant::PREFIX, BASE64_URL_SAFE_NO_PAD.encode(bytes));
        assert_eq!(unsorted.parse::<AccessToken>().err(), Some(SignedTextError::Malformed));
    }
}
