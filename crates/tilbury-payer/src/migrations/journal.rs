//! The SQLite journals in which payers up to release 0.5.0 recorded their batches.
//!
//! Formats 1 to 3 name their batches in the table `batches`, and format 4 in `runs`. Only format 4 has a copy of the
//! account's receipts that shows their keys.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};
use tilbury_orders::KeyDigest;
use tilbury_types::{Address, ChainId, KeyId, Leg, ResultCode, TransactionId, decode};

use super::changeover::EarlierReceipt;
use crate::error::PayError;
use crate::row::{BatchName, format_deposit_name, get_refunded_id};

const APPLICATION_ID: i32 = 0x5449_4c4a;
/// The format of releases 0.4.0 and 0.5.0.
const LAST_FORMAT: u32 = 4;

/// Returns the journals that the commands of `account` used by default: beside each of `key_paths`, and in
/// `state_directory`, where links lead to those of its other signers. Those of other chains have the chain's ID as a suffix.
pub fn find_journals(key_paths: &[PathBuf], state_directory: Option<&Path>, account: &Address) -> Vec<PathBuf> {
    let list_directory =
        |directory: &Path| directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let get_name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let mut paths = Vec::new();
    for key_path in key_paths.iter().filter_map(|path| path.canonicalize().ok()) {
        let journal_name = format!("{}.journal", get_name(&key_path));
        let is_journal = |path: &PathBuf| {
            let name = get_name(path);
            let chain_text = name.strip_prefix(&journal_name).and_then(|suffix| suffix.strip_prefix('.'));
            name == journal_name || chain_text.is_some_and(|text| text.parse::<ChainId>().is_ok())
        };
        paths.extend(key_path.parent().into_iter().flat_map(list_directory).filter(is_journal));
    }
    if let Some(directory) = state_directory {
        paths.extend(list_directory(directory).filter(|path| get_name(path).ends_with(&format!(".{account}.journal"))));
        for name in ["key-journals", "signer-journals"] {
            paths.extend(list_directory(&directory.join(name).join(account.to_string())));
        }
    }
    let mut paths = Vec::from_iter(paths.iter().filter_map(|path| path.canonicalize().ok()));
    paths.sort();
    paths.dedup();
    paths
}

/// Returns the name that the batch `name` of a journal has today.
fn convert_name(name: &str) -> String {
    // Releases 0.2.0 and 0.3.0 sent a deposit as two batches.
    let reference = name.strip_prefix("mint for deposit ").or(name.strip_prefix("transfer of deposit "));
    match (reference, name.strip_prefix("redemption ")) {
        (Some(reference), _) => format_deposit_name(reference),
        (_, Some(original_id)) => format!("tilbury:refund:{original_id}"),
        _ => name.into(),
    }
}

/// An open journal of any format.
pub struct EarlierJournal {
    path: PathBuf,
    database: Connection,
    format: u32,
    pub(super) chain_id: ChainId,
    /// The account whose batches it has.
    pub account: Address,
}

impl EarlierJournal {
    /// Opens the journal at `path`.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if that is no journal.
    pub fn open(path: &Path) -> Result<Self, PayError> {
        let to_error = |cause: &dyn std::fmt::Display| PayError::Storage(path.into(), cause.to_string());
        // SQLite must be able to recover the last commit of a payer that was killed. It also opens a protected file.
        let database =
            Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(|it| to_error(&it))?;
        let query = "SELECT * FROM pragma_application_id, pragma_user_version";
        let (application_id, format): (i32, u32) =
            database.query_row(query, [], |row| row.try_into()).map_err(|it| to_error(&it))?;
        if application_id != APPLICATION_ID || !(1..=LAST_FORMAT).contains(&format) {
            return Err(to_error(&format_args!("it is not a payer's journal of the formats 1 to {LAST_FORMAT}")));
        }
        let (chain_id, account) = database
            .query_row("SELECT chain_id, address FROM sender", [], |row| row.try_into())
            .map_err(|it| to_error(&it))?;
        Ok(Self { path: path.into(), database, format, chain_id: ChainId(chain_id), account: Address(account) })
    }

    fn describe_error(&self, error: rusqlite::Error) -> PayError {
        PayError::Storage(self.path.clone(), error.to_string())
    }

    fn derive_first_key(&self, name: &str) -> KeyDigest {
        KeyDigest::from_key(&self.account, &KeyId::derive(convert_name(name).as_bytes(), 0))
    }

    /// Returns the first key of each batch that the journal names, whether or not it has sent anything.
    pub(super) fn list_keys(&self) -> Result<Vec<KeyDigest>, PayError> {
        let query = if self.format == LAST_FORMAT { "SELECT name FROM runs" } else { "SELECT name FROM batches" };
        let to_digest = |name: String| self.derive_first_key(&name);
        let read_keys = || self.database.prepare(query)?.query_map([], |row| row.get(0).map(to_digest))?.collect();
        let keys: rusqlite::Result<_> = read_keys();
        keys.map_err(|error| self.describe_error(error))
    }

    /// Returns whether the journal's account has run the batch `name`.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal is damaged.
    pub fn contains_batch(&self, name: &BatchName) -> Result<bool, PayError> {
        let Some(name) = name.to_key_name() else { return Ok(false) };
        let digest = KeyDigest::from_key(&self.account, &KeyId::derive(name.as_bytes(), 0));
        let mut is_found = self.list_keys()?.contains(&digest);
        self.visit_receipts(0..=i64::MAX as u64, |receipt| {
            is_found |= receipt.find_key(&self.chain_id) == Some(digest)
        })?;
        Ok(is_found)
    }

    /// Returns the latest expiry within `range_ms` of a transaction that the journal has recorded without a result.
    pub(super) fn find_pending_expiry_ms(&self, range_ms: RangeInclusive<u64>) -> Result<Option<u64>, PayError> {
        if self.format < LAST_FORMAT {
            return Ok(None);
        }
        // A row stays in that table after its part has executed, until a later run sees the receipt.
        let query = "SELECT max(valid_until_ms) FROM pending_parts \
                     WHERE expiry_height IS NULL AND first_receipt_id NOT IN (SELECT id FROM history) \
                     AND valid_until_ms BETWEEN ? AND ?";
        self.database
            .query_row(query, [range_ms.start(), range_ms.end()], |row| row.get(0))
            .map_err(|error| self.describe_error(error))
    }

    /// Passes the receipts with sequence numbers in `range` that the journal has to `visit_receipt`, in ascending order.
    pub(super) fn visit_receipts(
        &self,
        range: RangeInclusive<u64>,
        mut visit_receipt: impl FnMut(EarlierReceipt),
    ) -> Result<(), PayError> {
        if self.format < LAST_FORMAT {
            return Ok(());
        }
        let query = "SELECT sequence, id, timestamp_ms, result_code, leg, run_id IS NOT NULL FROM history \
                     WHERE sequence BETWEEN ? AND ? ORDER BY sequence";
        let mut read_receipts = || {
            let mut statement = self.database.prepare(query)?;
            let mut rows = statement.query([range.start(), range.end()])?;
            while let Some(row) = rows.next()? {
                let (sequence, id, timestamp_ms, code, leg, is_attributed): (_, _, _, _, Option<Vec<u8>>, _) =
                    row.try_into()?;
                let refunded_id = leg.and_then(|bytes| get_refunded_id(&decode::<Leg>(&bytes).ok()?));
                let code = ResultCode(code);
                visit_receipt(EarlierReceipt {
                    sequence,
                    id: TransactionId(id),
                    timestamp_ms,
                    code,
                    refunded_id,
                    is_attributed,
                });
            }
            Ok(())
        };
        read_receipts().map_err(|error| self.describe_error(error))
    }
}
