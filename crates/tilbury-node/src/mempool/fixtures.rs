//! Signed transactions for unit tests.

use std::ops::Range;

use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{Action, BatchEntry, ChainId, StakingAction, Transaction};

/// Returns one transaction of the account `sender_index` for each salt in `salts`.
pub(crate) fn build_entries(sender_index: usize, salts: Range<u64>) -> Vec<BatchEntry> {
    let key = derive_account_key(sender_index);
    let sign_transaction =
        |salt| Transaction::sign(&ChainId::ZERO, &key, salt, 0, Action::Staking(StakingAction::Withdraw));
    salts.map(|salt| BatchEntry::new(&ChainId::ZERO, sign_transaction(salt)).unwrap()).collect()
}
