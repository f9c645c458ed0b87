//! Reads what releases up to 0.5.0 have stored and paid. Nothing here changes their files.

mod changeover;
mod file_format;
mod journal;

use tilbury_types::{AssetId, IdempotencyKey, Instruction, KeyId, Leg};

#[cfg(test)]
pub(crate) use self::changeover::collect_keys;
pub use self::changeover::{ChangeoverSources, build_changeover_order, read_earlier_orders};
pub(crate) use self::file_format::parse_first_format;
pub use self::journal::{EarlierJournal, find_journals};

/// The name of the key with which releases 0.4.0 and 0.5.0 closed an account to their predecessors.
pub(crate) const UPGRADE_NAME: &str = "tilbury:upgrade";

/// Returns the instruction with that key in a transaction that expires at `valid_until_ms`.
pub(crate) fn build_upgrade_instruction(fee_asset: AssetId, valid_until_ms: u64) -> Instruction {
    let deadline_s = valid_until_ms.div_ceil(1000) as u32;
    let key = IdempotencyKey { id: KeyId::derive(UPGRADE_NAME.as_bytes(), deadline_s), deadline_s };
    Instruction { owner: None, key: Some(key), legs: vec![Leg::Cancel { fee_asset }] }
}
