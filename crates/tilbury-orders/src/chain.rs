//! What the engine needs from the chain. Every receipt and audit that an implementation returns is proven, and every
//! absence is only a claim.

use std::sync::Arc;
use std::time::Duration;

use crate::EarlierOrders;
use futures_util::FutureExt;
use tilbury_light::{VerifiedAccount, VerifiedHeader, VerifiedReceipts};
use tilbury_types::{
    AccountRecord, Address, ChainId, Hash, Height, IdempotencyKey, KeyId, KeyedReceiptId, Leg, Receipt, ResultCode,
    Transaction, TransactionId,
};

use crate::error::RunError;
use crate::outcome::Progress;
use crate::recent_keys::RecentKeys;

/// A verified receipt, with its final block.
#[derive(Clone, Debug)]
pub struct FinalReceipt {
    /// The receipt. Every code except success means "not paid".
    pub receipt: Receipt,
    /// The block's height.
    pub height: Height,
    /// The block's hash.
    pub block_hash: Hash,
    /// The block's Unix time.
    pub timestamp_ms: u64,
}

impl FinalReceipt {
    /// Returns `receipt`, which is verified to be in `block`.
    pub fn new(receipt: Receipt, block: &VerifiedHeader) -> Self {
        Self {
            receipt,
            height: block.get_height(),
            block_hash: block.get_id().hash,
            timestamp_ms: block.get_timestamp_ms(),
        }
    }

    /// Iterates over the receipts of `verified`, of which there is at least one.
    pub fn iterate_verified(verified: &VerifiedReceipts) -> impl Iterator<Item = Self> {
        verified.get_receipts().iter().map(|receipt| Self::new(receipt.clone(), verified.get_block()))
    }

    /// Returns the fields of the receipt's ID, which are meaningful only if its instruction has used a key.
    pub fn parse_id(&self) -> KeyedReceiptId {
        KeyedReceiptId::from_id(&self.receipt.id)
    }
}

impl AsRef<Receipt> for FinalReceipt {
    fn as_ref(&self) -> &Receipt {
        &self.receipt
    }
}

/// The receipts of all legs of one instruction. There is at least one.
pub type Part = Arc<[FinalReceipt]>;

/// The account before a final block.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The account's record.
    pub record: AccountRecord,
    /// The block's height.
    pub height: Height,
    /// The block's Unix time.
    pub timestamp_ms: u64,
    /// The block's protocol version.
    pub protocol_version: u16,
}

impl Audit {
    /// Returns the audit that `account` proves.
    pub fn from_account(account: &VerifiedAccount) -> Self {
        let block = account.get_block();
        Self {
            record: account.get_record().cloned().unwrap_or_default(),
            height: block.get_height(),
            timestamp_ms: block.get_timestamp_ms(),
            protocol_version: block.get_header().protocol_version,
        }
    }
}

/// The answer to a request for consecutive receipts.
pub enum ReceiptPage {
    /// The first of them, or none if the gateways withhold the first.
    Receipts(Vec<FinalReceipt>),
    /// No gateway has a receipt below this sequence number.
    Pruned {
        /// It is only a claim.
        first_retained_sequence: u64,
    },
}

/// One attempt to execute a part.
pub enum Submission {
    /// A part with one leg, which can share its transaction with those of other orders.
    Packed {
        /// The part's key.
        key: IdempotencyKey,
        /// Its leg.
        leg: Leg,
        /// The transaction must not execute after this Unix time.
        valid_until_ms: u64,
        /// The key whose use revokes the transaction.
        unless_key: Option<KeyId>,
    },
    /// A transaction that has the part.
    Signed {
        /// The transaction.
        transaction: Box<Transaction>,
        /// The part's key, if it has one.
        key: Option<IdempotencyKey>,
        /// The index of the part's first leg among those of the transaction.
        position: usize,
        /// The number of the part's legs.
        leg_count: usize,
    },
}

impl Submission {
    fn get_leg_count(&self) -> usize {
        match self {
            Self::Packed { .. } => 1,
            Self::Signed { leg_count, .. } => *leg_count,
        }
    }

    /// Returns the ID that the receipt of the part's first leg has if the part of `account` executes.
    pub fn compute_first_id(&self, chain_id: &ChainId, account: &Address) -> TransactionId {
        match self {
            Self::Packed { key, .. } | Self::Signed { key: Some(key), .. } => KeyedReceiptId {
                prefix: key.id.compute_receipt_prefix(chain_id, account),
                deadline_s: key.deadline_s,
                leg_count: self.get_leg_count() as u16,
                leg_index: 0,
            }
            .to_id(),
            Self::Signed { transaction, position, .. } => {
                transaction.body.compute_id(chain_id).to_receipt_id(*position)
            }
        }
    }
}

/// How a [`Submission`] has ended.
#[derive(Clone)]
pub enum AttemptResult {
    /// Its key has these receipts, from this attempt or from another one.
    Executed(Part),
    /// The ledger has refused it, with this receipt.
    Refused(TransactionId, ResultCode),
    /// A gateway claims that its key is used.
    KeyClaimed,
    /// The signer or a gateway has not taken it, for this reason.
    NotSent(String),
    /// The access token does not permit it.
    Forbidden(String),
    /// No receipt has arrived in the time for which it was sent.
    Unanswered,
}

/// What does not change while a payer runs.
pub struct Account {
    /// The chain.
    pub chain_id: ChainId,
    /// The account that pays.
    pub address: Address,
    /// What is known of the orders of earlier releases.
    pub earlier_orders: EarlierOrders,
    /// The keys that its runs have read while that is [`EarlierOrders::Unknown`].
    pub recent_keys: RecentKeys,
    /// The genesis time of an exported chain, which lacks earlier receipts.
    pub export_time_ms: Option<u64>,
    /// Time for which a signed transaction can execute.
    pub validity: Duration,
    /// Number of gateways, each of which can claim falsely that a key is used.
    pub gateway_count: usize,
}

/// The proven receipts of one account.
pub trait ReceiptSource: Sync {
    /// The error of a run.
    type Error: RunError;

    /// Returns the latest audit that the payer has.
    fn get_audit(&self) -> Arc<Audit>;

    /// Returns an audit that includes every block which is final now, and makes it the latest one.
    fn fetch_settled_audit(&self) -> impl Future<Output = Result<Arc<Audit>, Self::Error>> + Send;

    /// Returns the account's receipts from `first_sequence` on, up to `last_sequence` at most.
    fn fetch_receipts(
        &self,
        first_sequence: u64,
        last_sequence: u64,
    ) -> impl Future<Output = Result<ReceiptPage, Self::Error>> + Send;
}

/// The chain as one account sees it: through gateways, through the npm package, or in the model-based test.
pub trait Chain: ReceiptSource {
    /// Returns what does not change during a run.
    fn get_account_settings(&self) -> &Account;

    /// Returns the Unix time of the local clock. It decides when to stop trying, and never a result.
    fn get_local_time_ms(&self) -> u64;

    /// Returns the part with the key `key_id`. With `is_thorough`, it asks every gateway and its archive.
    fn find_part(
        &self,
        key_id: &KeyId,
        is_thorough: bool,
    ) -> impl Future<Output = Result<Option<Part>, Self::Error>> + Send;

    /// Sends `submission` until it has a result, first to the gateway at `gateway_index`.
    fn submit_part(&self, submission: Submission, gateway_index: usize) -> impl Future<Output = AttemptResult> + Send;

    /// Fails if the caller forbids sending. A run still reports what has executed.
    ///
    /// # Errors
    /// Returns the caller's reason.
    fn check_sending(&self) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Returns the result of `step`, which ends with a new part, or `None` after the caller's timeout.
    fn limit_step<T>(&self, step: impl Future<Output = T> + Send) -> impl Future<Output = Option<T>> + Send {
        step.map(Some)
    }

    /// Reports the result of `build_progress`, if anyone listens.
    fn report_progress(&self, build_progress: impl FnOnce() -> Progress);
}
