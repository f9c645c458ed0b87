//! JSON with a signature of its exact bytes, so that no party needs a canonical encoding.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use tilbury_types::{Address, Ed25519SecretKey, Ed25519Signature, Hash};

/// Content that can be signed.
pub(crate) trait Signable: Serialize + DeserializeOwned {
    /// The text that precedes the JSON in its hash, so that no signature is valid for another type.
    const DOMAIN: &'static str;

    fn to_json(&self) -> Box<RawValue> {
        serde_json::value::to_raw_value(self).expect("every key is a string")
    }

    fn hash_json(json: &RawValue) -> Hash {
        Hash(Sha256::new_with_prefix(Self::DOMAIN).chain_update(json.get()).finalize().into())
    }

    /// Returns what a key signs for `json`. Its prefix separates it from every message of the ledger.
    fn to_message(json: &RawValue) -> Vec<u8> {
        [Self::DOMAIN.as_bytes(), &Self::hash_json(json).0].concat()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Signed {
    pub(crate) content: Box<RawValue>,
    pub(crate) key: Address,
    pub(crate) signature: Ed25519Signature,
}

impl Signed {
    pub(crate) fn new<T: Signable>(content: Box<RawValue>, key: &Ed25519SecretKey) -> Self {
        Self { signature: key.sign(&T::to_message(&content)), key: key.get_address(), content }
    }

    /// Returns whether one of `keys` has signed the content as a `T`.
    pub(crate) fn is_signed_by<T: Signable>(&self, keys: &[Address]) -> bool {
        keys.contains(&self.key) && self.signature.is_valid(&self.key.0, &T::to_message(&self.content))
    }

    /// Returns the content, without checking the signature.
    pub(crate) fn parse_content<T: Signable>(&self) -> serde_json::Result<T> {
        serde_json::from_str(self.content.get())
    }
}
