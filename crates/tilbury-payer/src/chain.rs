//! What the payer needs from the chain. Everything that an implementation returns is proven.

use tilbury_types::{
    AccountRecord, Address, GovernanceState, Hash, Height, HoldId, KeyId, Receipt, Transaction, TransactionBody,
    TransactionId,
};

use tilbury_client::{ClientError, HoldState};
use tilbury_light::VerifiedHeader;

use crate::clock::ClockReading;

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
}

/// The sender's account before a final block.
#[derive(Clone, Debug)]
pub(super) struct Audit {
    pub(super) record: AccountRecord,
    pub(super) height: Height,
    pub(super) timestamp_ms: u64,
    pub(super) protocol_version: u16,
}

/// The answer to a request for consecutive receipts.
pub(super) enum ReceiptPage {
    /// The first of them, or none if the first is not final.
    Receipts(Vec<FinalReceipt>),
    /// No gateway has a receipt below this sequence number.
    Pruned { first_retained_sequence: u64 },
}

/// What a settlement sends and waits for.
#[derive(Clone)]
pub(super) struct Submission {
    pub(super) transaction: Option<Transaction>,
    /// A receipt with one of these IDs ends an update.
    pub(super) awaited_ids: Vec<TransactionId>,
    /// Whether another transaction waits for this one. A commit certificate then suffices, which exists a slot earlier.
    /// It needs the same honest stake, and the proof of the last transaction finalizes its block too.
    pub(super) has_successor: bool,
}

/// What a settlement has proven since its previous update.
#[derive(Default)]
pub(super) struct Update {
    pub(super) receipts: Vec<FinalReceipt>,
    /// Awaited receipts that were found by their IDs, so earlier ones can be missing.
    pub(super) isolated_receipts: Vec<FinalReceipt>,
    /// An audit that counts no receipt after those of this update and the earlier ones.
    pub(super) audit: Option<Audit>,
    /// Whether the gateways have refused the transaction with the claim that its key is used.
    pub(super) is_key_used: bool,
    /// Whether they have refused it because its sender has exceeded a quota.
    pub(super) is_rate_limited: bool,
    pub(super) warnings: Vec<String>,
}

/// The chain as one sender sees it: through gateways, or in the model-based test.
pub(super) trait Chain {
    /// Returns the Unix time of the local clock.
    fn get_time_ms(&self) -> u64;

    /// Returns the local clocks.
    fn read_clocks(&self) -> ClockReading;

    /// Returns the gateways, for claims that can only cause a refusal.
    fn get_pool(&self) -> Option<&tilbury_client::GatewayPool> {
        None
    }

    /// Announces a likely call of [`Self::fetch_receipts`] from `first_sequence` on without a limit, so that it need not
    /// add a round trip to that of the audit.
    fn prefetch_receipts(&mut self, _first_sequence: u64) {}

    /// Returns the sender's account. With `is_settled`, it includes the effects of every block that is final now.
    async fn fetch_audit(&mut self, is_settled: bool) -> Result<Audit, ClientError>;

    /// Returns whether a final block that is `age_ms` old shows that its gateway lags.
    fn is_lagging(&self, age_ms: u64) -> bool;

    /// Returns the published fees, or `None` on a chain of protocol version 1, whose fees are those of genesis.
    async fn fetch_governance(&mut self) -> Result<Option<GovernanceState>, ClientError>;

    /// Returns the number of `addresses` that have no account.
    async fn count_new_accounts(&mut self, addresses: &[Address]) -> Result<usize, ClientError>;

    /// Returns the sender's receipts from `first_sequence` on, up to `last_sequence` at most.
    async fn fetch_receipts(
        &mut self,
        first_sequence: u64,
        last_sequence: Option<u64>,
    ) -> Result<ReceiptPage, ClientError>;

    /// Returns the hash and the Unix time of the final block at `height`, whose receipts can be pruned.
    async fn fetch_block(&mut self, height: Height) -> Result<(Hash, u64), ClientError>;

    /// Returns the receipt of any sender's transaction `id`.
    async fn fetch_receipt(&mut self, id: &TransactionId) -> Result<FinalReceipt, ClientError>;

    /// Returns the receipt at `position` of the transaction `body`, if the block at `height` or any other has it.
    async fn find_leg_receipt(
        &mut self,
        body: &TransactionBody,
        position: usize,
        height: Height,
    ) -> Result<Option<FinalReceipt>, ClientError>;

    /// Returns the present state of the hold `id`, unless it is not open and no gateway serves the receipt of its end.
    async fn fetch_hold(&mut self, id: HoldId) -> Result<Option<HoldState>, ClientError>;

    /// Returns all receipts of an execution of the key `key_id` of `owner`. Their absence is only a claim.
    async fn fetch_key_receipts(
        &mut self,
        owner: &Address,
        key_id: &KeyId,
    ) -> Result<Option<Vec<FinalReceipt>>, ClientError>;

    /// Sends the transaction of `submission` until it has a receipt or has expired, and follows the sender's receipts
    /// from `first_sequence` on. It replaces the previous settlement, which every request ends too.
    fn start_settlement(&mut self, first_sequence: u64, submission: Submission);

    /// Returns the settlement's next update, or `None` after the timeout without a receipt of its transaction.
    async fn receive_update(&mut self) -> Result<Option<Update>, ClientError>;
}
