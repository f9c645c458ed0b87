//! The file that carries a batch from the machine that builds it, through offline signers, to the one that submits it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tilbury_types::{
    Address, Authorization, ChainId, Ed25519Signature, MAX_SIGNER_COUNT, Transaction, TransactionBody, TransactionError,
};

use super::row::BatchName;
use super::signer::SignError;

const FORMAT_VERSION: u16 = 1;

/// Offline transactions of one account, with the signatures that they have so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionFile {
    format_version: u16,
    /// The chain.
    pub chain_id: ChainId,
    /// The sender of every transaction.
    pub account: Address,
    /// The batch. No signature covers it, but the salts are derived from it.
    pub batch: BatchName,
    /// The lowest outgoing sequence number that a receipt of these transactions can have.
    pub(super) first_sequence: u64,
    /// The batch's rows.
    pub rows: Vec<FileRow>,
}

/// One row of a [`TransactionFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileRow {
    /// The row's line in its payment file.
    pub line_number: u64,
    /// Whether an earlier run of the batch has sent the row. It then gets no signature.
    pub is_sent: bool,
    /// What a signature consents to, as the hexadecimal digits of its encoding.
    #[serde(with = "hex_encoding")]
    pub body: TransactionBody,
    /// The signatures by their keys.
    pub signatures: BTreeMap<Address, Ed25519Signature>,
}

mod hex_encoding {
    use serde::de::Error;
    use tilbury_types::{TransactionBody, decode, encode};

    pub(super) fn serialize<S: serde::Serializer>(body: &TransactionBody, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(encode(body), serializer)
    }

    pub(super) fn deserialize<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<TransactionBody, D::Error> {
        decode(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)
    }
}

/// A transaction file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TransactionFileError {
    /// It is not the JSON of a transaction file.
    #[error("it is not a transaction file: {0}")]
    Malformed(#[from] serde_json::Error),
    /// It has another format.
    #[error("format_version is {0}, expected {FORMAT_VERSION}")]
    UnknownFormat(u16),
    /// It is for another chain.
    #[error("it is for chain {chain_id}, expected {expected_chain_id}")]
    ForeignChain {
        /// The file's chain.
        chain_id: ChainId,
        /// The caller's chain.
        expected_chain_id: ChainId,
    },
    /// The row with this line number is not an offline transaction of the file's account.
    #[error("line {0} is not an offline transaction of the file's account")]
    ForeignRow(u64),
    /// The row with this line number is invalid.
    #[error("line {0}: {1}")]
    InvalidRow(u64, TransactionError),
    /// The row with this line number has an invalid signature of this key.
    #[error("line {0}: the signature of {1} is invalid, so the row was changed after it was signed")]
    InvalidSignature(u64, Address),
    /// The row with this line number has signatures, although it is marked as sent.
    #[error("line {0} has signatures and is_sent is true, so the row was changed after it was signed")]
    SignedSentRow(u64),
    /// Two files are not copies of one build.
    #[error("the files hold different transactions")]
    DifferentTransactions,
}

impl FileRow {
    pub(super) fn to_transaction(&self) -> Transaction {
        let signatures = self.signatures.iter().map(|(key, signature)| (*key, *signature)).collect();
        Transaction { body: self.body.clone(), authorization: Authorization::combine_signatures(signatures) }
    }

    fn check_content(&self, chain_id: &ChainId, account: Address) -> Result<(), TransactionFileError> {
        let Self { line_number, ref body, ref signatures, .. } = *self;
        if body.sender != account || body.offline_max_fee.is_none() {
            return Err(TransactionFileError::ForeignRow(line_number));
        }
        if self.is_sent && !signatures.is_empty() {
            return Err(TransactionFileError::SignedSentRow(line_number));
        }
        let count_error =
            (signatures.len() > MAX_SIGNER_COUNT).then_some(TransactionError::InvalidKeyList("signatures"));
        if let Some(error) = body.check_structure(chain_id).and(body.check_keys()).err().or(count_error) {
            return Err(TransactionFileError::InvalidRow(line_number, error));
        }
        let message = body.compute_id(chain_id).to_message();
        match signatures.iter().find(|(key, signature)| !signature.is_valid(&key.0, &message)) {
            Some((key, _)) => Err(TransactionFileError::InvalidSignature(line_number, *key)),
            None => Ok(()),
        }
    }
}

impl TransactionFile {
    /// Returns a file without rows. As a [`super::Signer`], it suffices for [`super::Payer::build_file`].
    pub fn new(chain_id: ChainId, account: Address) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            chain_id,
            account,
            batch: BatchName::Unnamed,
            first_sequence: 1,
            rows: Vec::new(),
        }
    }

    /// Parses `bytes`, and checks every transaction and signature.
    ///
    /// # Errors
    /// Returns [`TransactionFileError`] if the file is invalid, or is not for `expected_chain_id`.
    pub fn from_bytes(bytes: &[u8], expected_chain_id: ChainId) -> Result<Self, TransactionFileError> {
        let file: Self = serde_json::from_slice(bytes)?;
        if file.format_version != FORMAT_VERSION {
            return Err(TransactionFileError::UnknownFormat(file.format_version));
        }
        if file.chain_id != expected_chain_id {
            return Err(TransactionFileError::ForeignChain { chain_id: file.chain_id, expected_chain_id });
        }
        file.rows.iter().try_for_each(|row| row.check_content(&file.chain_id, file.account))?;
        Ok(file)
    }

    /// Returns the file's content.
    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("every key is a string")
    }

    /// Iterates over the rows that need signatures.
    pub fn iterate_unsent_rows(&self) -> impl Iterator<Item = &FileRow> {
        self.rows.iter().filter(|row| !row.is_sent)
    }

    /// Returns the keys that have signed every row that needs signatures.
    pub fn list_signers(&self) -> Vec<Address> {
        let keys = self.iterate_unsent_rows().take(1).flat_map(|row| row.signatures.keys().copied());
        keys.filter(|key| self.iterate_unsent_rows().all(|row| row.signatures.contains_key(key))).collect()
    }

    /// Adds the signatures of `key`, which `sign_message` makes.
    ///
    /// # Errors
    /// Returns the first error of `sign_message`, or fails if a row has the most signatures that an account can need.
    pub fn sign_rows(
        &mut self,
        key: Address,
        sign_message: impl Fn(&[u8]) -> Result<Ed25519Signature, SignError>,
    ) -> Result<(), SignError> {
        for row in self.rows.iter_mut().filter(|row| !row.is_sent) {
            if row.signatures.len() >= MAX_SIGNER_COUNT && !row.signatures.contains_key(&key) {
                return Err(format!("the file has {MAX_SIGNER_COUNT} signers, which is the maximum").into());
            }
            row.signatures.insert(key, sign_message(&row.body.compute_id(&self.chain_id).to_message())?);
        }
        Ok(())
    }

    /// Adds the signatures of `other`, a copy of this file.
    ///
    /// # Errors
    /// Returns [`TransactionFileError::DifferentTransactions`] if it is no copy, and
    /// [`TransactionFileError::InvalidRow`] if a row would have more signatures than an account can have signers.
    pub fn merge_signatures(&mut self, other: Self) -> Result<(), TransactionFileError> {
        if !self
            .rows
            .iter()
            .map(|row| (&row.body, row.is_sent))
            .eq(other.rows.iter().map(|row| (&row.body, row.is_sent)))
        {
            return Err(TransactionFileError::DifferentTransactions);
        }
        let is_overfull = |(row, other): &(&FileRow, &FileRow)| {
            row.signatures.keys().chain(other.signatures.keys()).collect::<BTreeSet<_>>().len() > MAX_SIGNER_COUNT
        };
        if let Some((row, _)) = self.rows.iter().zip(&other.rows).find(is_overfull) {
            return Err(TransactionFileError::InvalidRow(
                row.line_number,
                TransactionError::InvalidKeyList("signatures"),
            ));
        }
        self.rows.iter_mut().zip(other.rows).for_each(|(row, other)| row.signatures.extend(other.signatures));
        Ok(())
    }

    /// Removes the signatures of all keys outside `signers`, with which a transaction would be skipped.
    pub fn retain_signers(&mut self, signers: &[Address]) {
        self.rows.iter_mut().for_each(|row| row.signatures.retain(|key, _| signers.contains(key)));
    }
}
