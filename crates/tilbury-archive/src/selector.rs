//! The values by which a single receipt is found.

use std::fmt;

use tilbury_types::{KeyedReceiptId, MAX_LEG_COUNT, ReceiptPrefix, TransactionId};

/// Selects one receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReceiptSelector {
    /// The receipt with this ID.
    Id(TransactionId),
    /// The first receipt of the latest execution of the idempotency key with this prefix.
    Key(ReceiptPrefix),
}

impl ReceiptSelector {
    /// Iterates over the selectors that match the receipt `id`.
    ///
    /// A receipt does not say whether it has a key, so one in 262,144 other IDs yields a [`Self::Key`] too. Its prefix is
    /// that of no key.
    pub fn iterate_matching(id: &TransactionId) -> impl Iterator<Item = Self> + use<> {
        let KeyedReceiptId { prefix, leg_count, leg_index, .. } = KeyedReceiptId::from_id(id);
        let is_first_leg = leg_index == 0 && (1..=MAX_LEG_COUNT).contains(&leg_count.into());
        std::iter::once(Self::Id(*id)).chain(is_first_leg.then_some(Self::Key(prefix)))
    }

    /// Returns whether it selects the receipt `id`.
    pub fn matches_id(self, id: &TransactionId) -> bool {
        Self::iterate_matching(id).any(|selector| selector == self)
    }

    /// Returns the ID or the prefix. They differ in length.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Id(id) => &id.0,
            Self::Key(prefix) => &prefix.0,
        }
    }
}

impl From<&TransactionId> for ReceiptSelector {
    fn from(id: &TransactionId) -> Self {
        Self::Id(*id)
    }
}

impl fmt::Display for ReceiptSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.as_bytes()))
    }
}
