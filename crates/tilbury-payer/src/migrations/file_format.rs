//! Format 1 of the transaction file, which has one transaction without a key per row.

use std::collections::BTreeMap;

use serde::Deserialize;
use tilbury_types::{Address, ChainId, Ed25519Signature, Leg, TransactionBody};

use crate::row::{BatchName, Row};
use crate::transaction_file::{FileTransaction, TransactionFile, TransactionFileError};

#[derive(Deserialize)]
struct FirstFile {
    chain_id: ChainId,
    account: Address,
    batch: BatchName,
    first_sequence: u64,
    rows: Vec<FirstRow>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstRow {
    line_number: u64,
    is_sent: bool,
    #[serde(with = "tilbury_offer::hex_encoding")]
    body: TransactionBody,
    signatures: BTreeMap<Address, Ed25519Signature>,
}

/// Returns whether `name` is the random one that a file without a batch name got.
fn is_generated_name(name: &BatchName) -> bool {
    let is_random = |suffix: &str| suffix.len() == 16 && u64::from_str_radix(suffix, 16).is_ok();
    matches!(name, BatchName::Explicit(name) if name.strip_prefix("offline-").is_some_and(is_random))
}

/// Converts `bytes` to the current format. The caller checks the transactions.
pub(crate) fn parse_first_format(bytes: &[u8]) -> Result<TransactionFile, TransactionFileError> {
    let FirstFile { chain_id, account, batch, first_sequence, rows } = serde_json::from_slice(bytes)?;
    let batch = if is_generated_name(&batch) { BatchName::Unnamed } else { batch };
    let mut file = TransactionFile::new(chain_id, account, batch, first_sequence);
    for FirstRow { line_number, is_sent, body, signatures } in rows {
        let leg = Leg::try_from(body.action.clone()).map_err(|_| TransactionFileError::ForeignRow(line_number))?;
        match (is_sent, signatures.is_empty()) {
            (true, true) => file.sent_rows.push(Row { line_number, leg }),
            (true, false) => return Err(TransactionFileError::SignedSentRow(line_number)),
            (false, _) => file.transactions.push(FileTransaction { line_numbers: vec![line_number], body, signatures }),
        }
    }
    Ok(file)
}
