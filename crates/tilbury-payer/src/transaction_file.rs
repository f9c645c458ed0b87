//! The file that carries a batch from the machine that builds it, through offline signers, to the one that submits it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use tilbury_offer::hex_encoding;
use tilbury_types::{
    Action, Address, Amount, AssetId, Authorization, ChainId, Compound, Ed25519Signature, IdempotencyKey, Instruction,
    KeyId, Leg, MAX_SIGNER_COUNT, TransactionBody, TransactionError, is_changeover_salt,
};

use crate::migrations::parse_first_format;
use crate::row::{BatchName, Row, format_revocation_name};
use crate::signer::SignError;

const FORMAT_VERSION: u16 = 2;
/// Number of parts that a batch is taken to have executed at most, beyond those that a file shows.
const MAX_EARLIER_PART_COUNT: u32 = 64;

/// Offline transactions of one account, with the signatures that they have so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionFile {
    format_version: u16,
    /// The chain.
    pub chain_id: ChainId,
    /// The sender of every transaction, which pays the fees.
    pub account: Address,
    /// The account's batch. No signature covers it, but the idempotency keys are derived from it.
    pub batch: BatchName,
    /// The lowest outgoing sequence number that a receipt of these transactions can have. Only release 0.5.0 reads it.
    pub(crate) first_sequence: u64,
    /// The rows that earlier runs of the batch have sent.
    pub sent_rows: Vec<Row>,
    /// The transactions in the order of execution.
    pub transactions: Vec<FileTransaction>,
}

/// One transaction of a [`TransactionFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileTransaction {
    /// The lines of the batch's rows, which are the first legs. The account's upgrade to idempotency keys has none.
    pub line_numbers: Vec<u64>,
    /// What a signature consents to, as the hexadecimal digits of its encoding.
    #[serde(with = "hex_encoding")]
    pub body: TransactionBody,
    /// The signatures by their keys.
    pub signatures: BTreeMap<Address, Ed25519Signature>,
}

/// A transaction file cannot be used. A transaction is named by the line number of its first row.
#[derive(Debug, thiserror::Error)]
pub enum TransactionFileError {
    /// It is not the JSON of a transaction file.
    #[error("it is not a transaction file: {0}")]
    Malformed(#[from] serde_json::Error),
    /// It has another format.
    #[error("format_version is {0}, expected 1 to {FORMAT_VERSION}")]
    UnknownFormat(u16),
    /// It is for another chain.
    #[error("it is for chain {chain_id}, expected {expected_chain_id}")]
    ForeignChain {
        /// The file's chain.
        chain_id: ChainId,
        /// The caller's chain.
        expected_chain_id: ChainId,
    },
    /// The transaction is not an offline one of the file's account with its rows.
    #[error("line {0} is not an offline transaction of the file's account")]
    ForeignRow(u64),
    /// The transaction is invalid.
    #[error("line {0}: {1}")]
    InvalidRow(u64, TransactionError),
    /// The transaction has an invalid signature of this key.
    #[error("line {0}: the signature of {1} is invalid, so its transaction was changed after it was signed")]
    InvalidSignature(u64, Address),
    /// In format 1, the row has signatures, although it is marked as sent.
    #[error("line {0} has signatures and is_sent is true, so the row was changed after it was signed")]
    SignedSentRow(u64),
    /// Two files are not copies of one build.
    #[error("the files hold different transactions")]
    DifferentTransactions,
    /// A file to join has this number of transactions with rows, or has signatures.
    #[error("only an unsigned file with one transaction can be joined, but this one has {0} or is signed")]
    NotJoinable(usize),
    /// Only the sender's cancellation can revoke the refund rows of a transaction.
    #[error(
        "a payment file with refund rows can only be the first of the joined files; build the refund with --refund"
    )]
    JoinedRefunds,
    /// A joined file is of release 0.5.0 or an earlier one, and the first file is not.
    #[error("an earlier release has built that file; build it again with this release")]
    JoinedReleases,
}

/// Returns `body` as a compound transaction would have it.
pub(crate) fn to_compound(body: &TransactionBody) -> Compound {
    Leg::try_from(body.action.clone()).map_or_else(
        |compound| *compound,
        |leg| {
            let max_fees = Vec::from_iter(body.offline_max_fee.map(|max_fee| (leg.get_fee_asset(), max_fee)));
            Compound { is_offline: body.is_offline(), max_fees, ..Compound::new(None, vec![leg]) }
        },
    )
}

/// The name of the key with which releases 0.4.0 and 0.5.0 closed an account to their predecessors.
/// Their signed files can start with it, and no migration can change a signed transaction.
pub(crate) const UPGRADE_NAME: &str = "tilbury:upgrade";

/// Returns the instruction with that key in a transaction that expires at `valid_until_ms`.
fn build_upgrade_instruction(fee_asset: AssetId, valid_until_ms: u64) -> Instruction {
    let deadline_s = valid_until_ms.div_ceil(1000) as u32;
    let key = IdempotencyKey { id: KeyId::derive(UPGRADE_NAME.as_bytes(), deadline_s), deadline_s };
    Instruction { owner: None, key: Some(key), legs: vec![Leg::Cancel { fee_asset }] }
}

/// Returns the key that revokes an offline transaction without a batch that has `salt`.
pub(crate) fn derive_revocation_key(salt: u64) -> KeyId {
    KeyId::derive(format_revocation_name(salt).as_bytes(), 0)
}

/// Returns the `unless_key` of `body`, if it is that of [`derive_revocation_key`].
pub(crate) fn find_revocation_key(body: &TransactionBody) -> Option<KeyId> {
    let Action::Compound(compound) = &body.action else { return None };
    compound.unless_key.filter(|key_id| *key_id == derive_revocation_key(body.salt))
}

impl FileTransaction {
    /// Returns the instructions, flags and maximum fees, whichever encoding the transaction has.
    pub fn to_compound(&self) -> Compound {
        to_compound(&self.body)
    }

    /// Returns whether the transaction does nothing but use its account's first idempotency key.
    pub fn is_upgrade(&self) -> bool {
        let instruction = || build_upgrade_instruction(self.body.action.get_fee_asset(), self.body.valid_until_ms);
        self.line_numbers.is_empty() && self.to_compound().instructions == [instruction()]
    }

    pub(crate) fn list_rows(&self) -> Vec<Row> {
        let instructions = self.to_compound().instructions.into_iter().take_while(|it| it.owner.is_none());
        let legs = instructions.flat_map(|instruction| instruction.legs);
        self.line_numbers.iter().zip(legs).map(|(&line_number, leg)| Row { line_number, leg }).collect()
    }

    pub(crate) fn combine_signatures(&self) -> Authorization {
        Authorization::combine_signatures(self.signatures.iter().map(|(key, signature)| (*key, *signature)).collect())
    }

    fn get_line_number(&self) -> u64 {
        self.line_numbers.first().copied().unwrap_or(0)
    }

    /// Fails if the transaction's parties cannot have `signature_count` signers.
    fn check_signature_count(&self, signature_count: usize) -> Result<(), TransactionFileError> {
        match signature_count <= MAX_SIGNER_COUNT * self.to_compound().list_parties(&self.body.sender).len() {
            true => Ok(()),
            false => Err(TransactionFileError::InvalidRow(
                self.get_line_number(),
                TransactionError::InvalidKeyList("signatures"),
            )),
        }
    }

    fn check_content(&self, chain_id: &ChainId, account: Address) -> Result<(), TransactionFileError> {
        let (Self { line_numbers, body, signatures }, line_number) = (self, self.get_line_number());
        let result = body.check_structure(chain_id).and(body.check_keys());
        result.map_err(|error| TransactionFileError::InvalidRow(line_number, error))?;
        let has_rows =
            if line_numbers.is_empty() { self.is_upgrade() } else { self.list_rows().len() == line_numbers.len() };
        if body.sender != account || !body.is_offline() || !has_rows {
            return Err(TransactionFileError::ForeignRow(line_number));
        }
        self.check_signature_count(signatures.len())?;
        let message = body.compute_id(chain_id).to_message();
        match signatures.iter().find(|(key, signature)| !signature.is_valid(&key.0, &message)) {
            Some((key, _)) => Err(TransactionFileError::InvalidSignature(line_number, *key)),
            None => Ok(()),
        }
    }
}

impl TransactionFile {
    pub(crate) fn new(chain_id: ChainId, account: Address, batch: BatchName, first_sequence: u64) -> Self {
        let (sent_rows, transactions) = Default::default();
        Self { format_version: FORMAT_VERSION, chain_id, account, batch, first_sequence, sent_rows, transactions }
    }

    /// Parses `bytes`, and checks every transaction and signature.
    ///
    /// # Errors
    /// Returns [`TransactionFileError`] if the file is invalid, or is not for `expected_chain_id`.
    pub fn from_bytes(bytes: &[u8], expected_chain_id: ChainId) -> Result<Self, TransactionFileError> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u16,
        }
        let file = match serde_json::from_slice::<Header>(bytes)?.format_version {
            1 => parse_first_format(bytes)?,
            FORMAT_VERSION => serde_json::from_slice(bytes)?,
            version => return Err(TransactionFileError::UnknownFormat(version)),
        };
        if file.chain_id != expected_chain_id {
            return Err(TransactionFileError::ForeignChain { chain_id: file.chain_id, expected_chain_id });
        }
        file.transactions.iter().try_for_each(|it| it.check_content(&file.chain_id, file.account))?;
        Ok(file)
    }

    /// Returns the file's content.
    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("every key is a string")
    }

    /// Returns the batch's rows: those that were sent earlier, and then those of the transactions.
    pub fn list_rows(&self) -> Vec<Row> {
        self.list_rows_with_records().into_iter().filter(|row| !row.is_refund_record()).collect()
    }

    /// As [`Self::list_rows`], with the records of the refunds.
    pub(crate) fn list_rows_with_records(&self) -> Vec<Row> {
        self.sent_rows.iter().cloned().chain(self.transactions.iter().flat_map(FileTransaction::list_rows)).collect()
    }

    /// Returns the accounts whose signers must sign.
    pub fn list_parties(&self) -> BTreeSet<Address> {
        self.transactions.iter().flat_map(|it| it.to_compound().list_parties(&self.account)).collect()
    }

    /// Returns the name whose cancellation revokes a file without a batch.
    pub fn find_revocation_name(&self) -> Option<String> {
        let body = &self.transactions.last()?.body;
        find_revocation_key(body).map(|_| format_revocation_name(body.salt))
    }

    /// Returns the index of each key that `name` can give to a transaction of this file.
    pub fn derive_key_indices(&self, name: &BatchName) -> HashMap<KeyId, u32> {
        let key_count = (self.sent_rows.len() + self.transactions.len()) as u32 + MAX_EARLIER_PART_COUNT;
        let derive_keys =
            |name: String| (0..key_count).map(move |index| (KeyId::derive(name.as_bytes(), index), index));
        name.to_key_name().into_iter().flat_map(derive_keys).collect()
    }

    /// Returns whether `account` has legs, and the cancellation of its batch `name` revokes all that have not executed. The
    /// batch's next key has `key_index`. A cancellation uses only that key, so each later one must depend on it.
    pub fn is_revocable(&self, account: &Address, name: &str, mut key_index: u32) -> bool {
        let (mut previous_id, mut has_legs) = (None, false);
        for transaction in self.transactions.iter().filter(|it| !it.is_upgrade()) {
            let (compound, key_id) = (transaction.to_compound(), Some(KeyId::derive(name.as_bytes(), key_index)));
            let own_instructions = compound.instructions.iter().filter(|it| it.get_owner(&self.account) == *account);
            let key_ids = Vec::from_iter(own_instructions.map(|it| it.key.map(|key| key.id)));
            if key_ids.is_empty() {
                continue;
            }
            let uses_key = key_ids.iter().all(|id| *id == key_id);
            let depends_on_key = uses_key || (*account == self.account && compound.unless_key == key_id);
            if !depends_on_key || previous_id.is_some_and(|id| compound.previous != Some(id)) {
                return false;
            }
            if uses_key {
                (previous_id, key_index) =
                    (Some(transaction.body.compute_id(&self.chain_id)), key_index.saturating_add(1));
            }
            has_legs = true;
        }
        has_legs
    }

    /// Returns the keys that have signed every transaction.
    pub fn list_signers(&self) -> Vec<Address> {
        let keys = self.transactions.iter().take(1).flat_map(|it| it.signatures.keys().copied());
        keys.filter(|key| self.transactions.iter().all(|it| it.signatures.contains_key(key))).collect()
    }

    /// Adds the signatures of `key`, which `sign_message` makes.
    ///
    /// # Errors
    /// Returns the first error of `sign_message`, or fails if the file has the most signatures that it can need.
    pub fn sign_transactions(
        &mut self,
        key: Address,
        sign_message: impl Fn(&[u8]) -> Result<Ed25519Signature, SignError>,
    ) -> Result<(), SignError> {
        for transaction in &mut self.transactions {
            let other_count = transaction.signatures.keys().filter(|signer| **signer != key).count();
            if transaction.check_signature_count(other_count + 1).is_err() {
                return Err(format!("the file has {other_count} signers, which is the maximum").into());
            }
            transaction
                .signatures
                .insert(key, sign_message(&transaction.body.compute_id(&self.chain_id).to_message())?);
        }
        Ok(())
    }

    /// Adds the signatures of `other`, a copy of this file.
    ///
    /// # Errors
    /// Returns [`TransactionFileError::DifferentTransactions`] if it is no copy, and
    /// [`TransactionFileError::InvalidRow`] if there would be more signatures than the accounts can have signers.
    pub fn merge_signatures(&mut self, other: Self) -> Result<(), TransactionFileError> {
        if !self.transactions.iter().map(|it| &it.body).eq(other.transactions.iter().map(|it| &it.body)) {
            return Err(TransactionFileError::DifferentTransactions);
        }
        for (own, other) in self.transactions.iter().zip(&other.transactions) {
            own.check_signature_count(
                own.signatures.keys().chain(other.signatures.keys()).collect::<BTreeSet<_>>().len(),
            )?;
        }
        self.transactions
            .iter_mut()
            .zip(other.transactions)
            .for_each(|(own, other)| own.signatures.extend(other.signatures));
        Ok(())
    }

    /// Removes the signatures with which a transaction would be skipped. `signers` has those of each party.
    pub fn retain_signers(&mut self, signers: &BTreeMap<Address, Vec<Address>>) {
        for transaction in &mut self.transactions {
            let parties = transaction.to_compound().list_parties(&self.account);
            let keys: BTreeSet<_> = parties.iter().filter_map(|party| signers.get(party)).flatten().collect();
            transaction.signatures.retain(|key, _| keys.contains(key));
        }
    }

    /// Returns the index of the only transaction with rows.
    fn find_joinable_transaction(&self) -> Result<usize, TransactionFileError> {
        let count = self.transactions.iter().filter(|it| !it.line_numbers.is_empty()).count();
        let index = self.transactions.iter().position(|it| !it.line_numbers.is_empty() && it.signatures.is_empty());
        index.filter(|_| count == 1).ok_or(TransactionFileError::NotJoinable(count))
    }

    /// Adds the rows of `other` to this file's transaction, which then executes all of its legs or none. They keep
    /// their account and their idempotency key, and this file's account pays their fees.
    ///
    /// # Errors
    /// Returns [`TransactionFileError`] if a file is signed or has several transactions, or the result is invalid.
    pub fn join_file(&mut self, other: &Self) -> Result<(), TransactionFileError> {
        let (index, other_transaction) =
            (self.find_joinable_transaction()?, &other.transactions[other.find_joinable_transaction()?]);
        let mut transaction = self.transactions[index].clone();
        let (mut compound, other_compound) = (transaction.to_compound(), other_transaction.to_compound());
        if other_compound.unless_key != find_revocation_key(&other_transaction.body) {
            return Err(TransactionFileError::JoinedRefunds);
        }
        let set_owner = |it: Instruction| Instruction { owner: Some(it.get_owner(&other.account)), ..it };
        compound.instructions.extend(other_compound.instructions.into_iter().map(set_owner));
        let mut max_fees = BTreeMap::<AssetId, Amount>::new();
        for (asset, Amount(fee)) in compound.max_fees.into_iter().chain(other_compound.max_fees) {
            let Amount(total) = max_fees.entry(asset).or_default();
            *total = total.saturating_add(fee);
        }
        transaction.body.action =
            Action::from(Compound { is_atomic: true, max_fees: max_fees.into_iter().collect(), ..compound });
        transaction.body.offline_max_fee = None;
        // The changeover must still revoke the rows that an earlier release has built.
        if is_changeover_salt(transaction.body.salt) && !is_changeover_salt(other_transaction.body.salt) {
            return Err(TransactionFileError::JoinedReleases);
        }
        transaction.body.valid_until_ms = transaction.body.valid_until_ms.min(other_transaction.body.valid_until_ms);
        transaction.check_content(&self.chain_id, self.account)?;
        self.transactions[index] = transaction;
        Ok(())
    }
}
