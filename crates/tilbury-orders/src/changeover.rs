//! The changeover of an account from releases up to 0.5.0.
//!
//! Those releases gave every ID a key that expires, so the ledger does not refuse their IDs today. Once its operator has
//! stopped them, an account's earlier IDs are a fixed list. A [`Changeover`] is that list, and no payer sends an ID in it.

use serde::{Deserialize, Serialize};
use tilbury_types::{Address, CHANGEOVER_NAME, ChainId, KeyId, ReceiptPrefix};

use crate::{IdError, OrderId};

const FORMAT_VERSION: u16 = 1;

/// The start of [`KeyId::compute_digest`], which is the same on every chain. A collision can only refuse a new ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyDigest([u8; 8]);

impl KeyDigest {
    /// Returns the digest of the key `key_id` of `account`.
    pub fn from_key(account: &Address, key_id: &KeyId) -> Self {
        Self(key_id.compute_digest(account).to_prefix())
    }

    /// Returns the digest of the key whose receipts have `prefix` on the chain `chain_id`.
    pub fn from_prefix(chain_id: &ChainId, prefix: &ReceiptPrefix) -> Self {
        Self(core::array::from_fn(|index| prefix.0[index] ^ chain_id.0[index]))
    }
}

/// The keys that an account had used when its operator stated that no payer of an earlier release can pay any more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changeover {
    chain_id: ChainId,
    account: Address,
    /// In ascending order, without repetitions.
    digests: Vec<KeyDigest>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeoverFile {
    format_version: u16,
    chain_id: ChainId,
    account: Address,
    /// The concatenated digests in hexadecimal.
    earlier_keys: String,
}

/// A changeover file cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeoverError {
    /// It is damaged, or has another format.
    #[error("it is not a changeover file: {0}")]
    Malformed(String),
    /// It is for this account and chain.
    #[error("it is the changeover of account {0} on chain {1}")]
    Foreign(Address, ChainId),
}

impl Changeover {
    /// Returns the changeover of `account` on the chain `chain_id`, whose earlier keys have `digests`.
    pub fn new(chain_id: ChainId, account: Address, mut digests: Vec<KeyDigest>) -> Self {
        digests.sort_unstable();
        digests.dedup();
        Self { chain_id, account, digests }
    }

    /// Parses the content of a changeover file.
    ///
    /// # Errors
    /// Returns [`ChangeoverError::Malformed`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ChangeoverError> {
        let to_error = |cause: &dyn std::fmt::Display| ChangeoverError::Malformed(cause.to_string());
        let file: ChangeoverFile = serde_json::from_slice(bytes).map_err(|error| to_error(&error))?;
        if file.format_version != FORMAT_VERSION {
            return Err(to_error(&format_args!(
                "format_version is {}, expected {FORMAT_VERSION}",
                file.format_version
            )));
        }
        let digest_bytes = hex::decode(file.earlier_keys).map_err(|error| to_error(&error))?;
        let (digests, []) = digest_bytes.as_chunks() else {
            return Err(to_error(&"earlier_keys ends within a digest"));
        };
        Ok(Self::new(file.chain_id, file.account, digests.iter().copied().map(KeyDigest).collect()))
    }

    /// Returns the content of a changeover file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let earlier_keys = hex::encode(Vec::from_iter(self.digests.iter().flat_map(|digest| digest.0)));
        let file = ChangeoverFile {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            account: self.account,
            earlier_keys,
        };
        serde_json::to_vec_pretty(&file).expect("every key is a string")
    }

    /// Checks that this is the changeover of `account` on the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`ChangeoverError::Foreign`].
    pub fn check_owner(&self, chain_id: &ChainId, account: &Address) -> Result<(), ChangeoverError> {
        match self.chain_id == *chain_id && self.account == *account {
            true => Ok(()),
            false => Err(ChangeoverError::Foreign(self.account, self.chain_id)),
        }
    }

    /// Returns the account.
    pub fn get_account(&self) -> Address {
        self.account
    }

    /// Returns the digests of the earlier keys.
    pub fn get_digests(&self) -> &[KeyDigest] {
        &self.digests
    }

    fn contains_key(&self, key_id: &KeyId) -> bool {
        self.digests.binary_search(&KeyDigest::from_key(&self.account, key_id)).is_ok()
    }
}

/// What a payer knows of the orders that releases up to 0.5.0 have sent from its account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum EarlierOrders {
    /// There are none, because the chain has started with permanent keys.
    None,
    /// The account has not changed over, so those releases can have paid any ID, and still can.
    #[default]
    Unknown,
    /// The account has changed over.
    Listed(Changeover),
}

impl EarlierOrders {
    /// Checks that part `part_index` of `id` cannot repeat an order of an earlier release.
    ///
    /// Before the changeover, a UUIDv7 also needs the proof that no recent receipt of the account has its key.
    ///
    /// # Errors
    /// Returns [`IdError`].
    pub fn check_signing(&self, id: &OrderId, part_index: u32) -> Result<(), IdError> {
        match self {
            _ if id.as_str() == CHANGEOVER_NAME => Ok(()),
            Self::Unknown if id.is_permanent() => Err(IdError::ChangeoverRequired),
            Self::Listed(changeover)
                if [0, part_index].iter().any(|it| changeover.contains_key(&id.derive_key_id(*it))) =>
            {
                Err(IdError::EarlierOrder)
            }
            _ => Ok(()),
        }
    }

    /// Checks that `id` cannot have executed outside its lifetime, and never will. Earlier releases ignore the time in an ID.
    ///
    /// # Errors
    /// Returns [`IdError`].
    pub fn check_lifetime(&self, id: &OrderId) -> Result<(), IdError> {
        match self {
            Self::Unknown if id.is_timed() => Err(IdError::ChangeoverRequired),
            _ => self.check_signing(id, 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHAIN_ID: ChainId = ChainId([7; 32]);
    const ACCOUNT: Address = Address([9; 32]);

    #[test]
    fn file_lists_the_key_of_a_receipt_and_no_other() {
        let prefix = OrderId::parse("2027-01").derive_key_id(0).compute_receipt_prefix(&CHAIN_ID, &ACCOUNT);
        let bytes = Changeover::new(CHAIN_ID, ACCOUNT, vec![KeyDigest::from_prefix(&CHAIN_ID, &prefix)]).to_bytes();
        let earlier_orders = EarlierOrders::Listed(Changeover::from_bytes(&bytes).unwrap());
        assert_eq!(earlier_orders.check_signing(&OrderId::parse("2027-01"), 3), Err(IdError::EarlierOrder));
        assert_eq!(earlier_orders.check_signing(&OrderId::parse("2027-02"), 0), Ok(()));
    }

    #[test]
    fn truncated_list_is_refused() {
        let changeover = Changeover::new(CHAIN_ID, ACCOUNT, vec![KeyDigest([0xab; 8])]);
        let text = String::from_utf8(changeover.to_bytes()).unwrap().replace("abababababababab", "abab");
        let expected_error = ChangeoverError::Malformed("earlier_keys ends within a digest".into());
        assert_eq!(Changeover::from_bytes(text.as_bytes()), Err(expected_error));
    }
}
