//! Continues what releases 0.1.0 to 0.3.0 have stored and paid. Their transactions have no idempotency keys.
//!
//! The ledger executes no transaction of a 0.2.0 or 0.3.0 payer after its account's first key. So a batch first makes
//! sure that the account has used one, and then counts the earlier receipts that belong to it as paid rows. An old
//! journal attributes them, or their salts do.

mod file_format;
mod journal_format;
mod old_receipts;
mod salts;
#[cfg(test)]
mod tests;

pub(crate) use file_format::parse_first_format;
pub(crate) use journal_format::{FORMAT, open_or_create, open_without_migration};
pub(crate) use old_receipts::OldReceipts;
#[cfg(test)]
pub(crate) use salts::SaltSearch;
use tilbury_client::StorageError;
use tilbury_types::{Action, AssetId, IdempotencyKey, Instruction, KeyId, Leg, is_single_use_salt};

use crate::batch::BatchState;
use crate::journal::{Attempt, Journal};
use crate::match_key::Fields;
use crate::row::{BatchName, get_debit};

/// Returns the instruction by which an account uses its first key, for a transaction that expires at `valid_until_ms`.
pub(crate) fn build_upgrade_instruction(fee_asset: AssetId, valid_until_ms: u64) -> Instruction {
    let deadline_s = valid_until_ms.div_ceil(1000) as u32;
    // A chain from an exported state keeps the used keys but not their receipts, so each upgrade has its own key.
    let key = IdempotencyKey { id: KeyId::derive(b"tilbury:upgrade", deadline_s), deadline_s };
    Instruction { owner: None, key: Some(key), legs: vec![Leg::Cancel { fee_asset }] }
}

/// Returns whether `attempt` cannot succeed after its account's first key.
pub(crate) fn is_revoked_by_upgrade(attempt: &Attempt) -> bool {
    attempt.body.as_ref().is_some_and(|it| is_single_use_salt(it.salt) && !matches!(it.action, Action::Compound(_)))
}

/// Returns the other names that earlier releases gave to the batch `name`.
pub(crate) fn list_former_names(name: &BatchName) -> Vec<String> {
    match name {
        BatchName::Deposit(reference) => {
            vec![format!("mint for deposit {reference}"), format!("transfer of deposit {reference}")]
        }
        BatchName::Refund { original_id, .. } => vec![format!("redemption {original_id}")],
        _ => Vec::new(),
    }
}

/// Adds what the batch `name` has sent under other names to `state`. Earlier releases sent a refund under any name.
pub(crate) fn add_former_records(
    journal: &Journal,
    name: &BatchName,
    state: &mut BatchState,
) -> Result<(), StorageError> {
    // A redemption's burn followed a lock, which is no row.
    let is_row = |leg: &Leg| matches!(name, BatchName::Deposit(_)) || get_debit(leg).0 > 0;
    for former_name in list_former_names(name) {
        let receipts = journal.list_unkeyed_receipts(&former_name)?;
        state.receipts.extend(receipts.into_iter().filter(|receipt| receipt.leg.as_ref().is_some_and(is_row)));
        state.attempts.extend(journal.load_attempts(&former_name)?.into_iter().filter(|it| is_row(&it.legs[0])));
    }
    if let BatchName::Refund { original_id, .. } = name {
        state.receipts.extend(journal.list_matches(Fields::RefundedPayment(*original_id).compute_key())?);
    }
    Ok(())
}
