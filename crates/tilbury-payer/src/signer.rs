//! The ways in which a payer's transactions get their signatures.

use tilbury_types::{Address, Authorization, Ed25519SecretKey, TransactionId};

/// The error of a device or a program that was asked for a signature.
pub type SignError = Box<dyn std::error::Error + Send + Sync>;

/// Returns the signatures of a transaction ID, which are those of [`TransactionId::to_message`].
pub type SignFunction = Box<dyn Fn(&TransactionId) -> Result<Authorization, SignError> + Send + Sync>;

/// Signs for one account.
#[expect(clippy::large_enum_variant, reason = "a payer has one signer")]
pub enum Signer {
    /// The key that is the account's address.
    Key(Ed25519SecretKey),
    /// Several keys of a shared account, or a key that the process cannot read.
    External {
        /// The account.
        account: Address,
        /// The source of the signatures.
        sign_id: SignFunction,
    },
    /// No key of this account, which suffices to build and to submit a [`crate::TransactionFile`].
    Offline(Address),
}

impl From<Ed25519SecretKey> for Signer {
    fn from(key: Ed25519SecretKey) -> Self {
        Self::Key(key)
    }
}

impl Signer {
    /// Returns the account.
    pub fn get_address(&self) -> Address {
        match self {
            Self::Key(key) => key.get_address(),
            Self::External { account, .. } | Self::Offline(account) => *account,
        }
    }

    pub(crate) fn sign_id(&self, id: &TransactionId) -> Result<Authorization, SignError> {
        match self {
            Self::Key(key) => Ok(Authorization::Ed25519(key.sign(&id.to_message()))),
            Self::External { sign_id, .. } => sign_id(id),
            Self::Offline(_) => Err("the payer has no key".into()),
        }
    }
}
