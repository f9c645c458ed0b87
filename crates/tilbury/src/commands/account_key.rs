//! An account key in a file or in a PKCS#11 token.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use tilbury_keys::token::{TOKEN_SCHEME, TokenError, TokenKey};
use tilbury_payer::{SignError, Signer};
use tilbury_types::{Address, Authorization, Ed25519SecretKey, Ed25519Signature, TransactionId};

pub(super) enum AccountKey {
    File(Box<Ed25519SecretKey>),
    Token(TokenKey),
}

/// Returns `name` if it is the URI of a key in a token, and not a path.
pub(super) fn get_token_uri(name: &Path) -> Option<&str> {
    name.to_str().filter(|name| name.starts_with(TOKEN_SCHEME))
}

impl AccountKey {
    pub(super) fn open(name: &Path) -> anyhow::Result<Self> {
        Ok(match get_token_uri(name) {
            Some(uri) => Self::Token(TokenKey::open(uri).context("cannot use the key in the PKCS#11 token")?),
            None => Self::File(Box::new(tilbury_keys::read_account_key(name)?)),
        })
    }

    pub(super) fn get_address(&self) -> Address {
        match self {
            Self::File(key) => key.get_address(),
            Self::Token(key) => key.get_address(),
        }
    }

    pub(super) fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, TokenError> {
        match self {
            Self::File(key) => Ok(key.sign(message)),
            Self::Token(key) => key.sign(message),
        }
    }
}

/// Returns the address of the only one of `keys`. A limited key signs alone.
pub(super) fn find_only_address(keys: &[Arc<AccountKey>]) -> Option<Address> {
    if let [key] = keys { Some(key.get_address()) } else { None }
}

/// Returns the signer for `account` that uses every one of `keys`.
pub(super) fn build_signer(account: Address, keys: Vec<Arc<AccountKey>>) -> Signer {
    if let [key] = &keys[..]
        && let AccountKey::File(key) = &**key
        && key.get_address() == account
    {
        return Signer::Key((**key).clone());
    }
    let sign_id = move |id: &TransactionId| {
        let signatures = keys.iter().map(|key| Ok((key.get_address(), key.sign_message(&id.to_message())?)));
        Ok(Authorization::combine_signatures(signatures.collect::<Result<_, SignError>>()?))
    };
    Signer::External { account, sign_id: Box::new(sign_id) }
}
