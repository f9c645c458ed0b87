//! Payments, their outcomes, and the application that handles them.

use rusqlite::Connection;
use tilbury_client::{Event, EventKind};
use tilbury_light::VerifiedReceipts;
use tilbury_types::{
    Address, Amount, BlockId, ChainId, Lane, Receipt, Reference, ShortBytes, StoreId, TransactionId, Transfer,
};

use crate::guard::Guard;

/// Maximum number of events in one commit.
const MAX_GROUP_EVENT_COUNT: usize = 64;
/// Number of payments from which a commit takes no further event. Its first payment waits about 30 ms for the others, and a
/// disk with 20 ms per commit still stores 160,000 per second.
const FULL_GROUP_PAYMENT_COUNT: usize = 8192;
/// The reason for parking an assignment of the lane, which is nobody's payment.
pub(crate) const ASSIGNMENT_REASON: &str = "lane_assignment";

/// One lane of one account on one chain. Its payments have the sequence numbers 1, 2, 3 and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct LaneId {
    /// The chain.
    pub chain_id: ChainId,
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane.
    pub lane: Lane,
}

/// A final, successful transfer to the consumer's lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The lane's incoming sequence number.
    pub sequence: u64,
    /// The receipt's ID, which is unique across lanes and chains.
    pub id: TransactionId,
    /// The payer.
    pub sender: Address,
    /// The asset, amount and reference.
    pub transfer: Transfer,
    /// The block that executed it.
    pub block: BlockId,
    /// The Unix time of that block. It is `None` only in a record that version 0.1.0 stored.
    pub timestamp_ms: Option<u64>,
}

impl Payment {
    pub(crate) fn from_receipt(receipt: &Receipt, block: BlockId, timestamp_ms: Option<u64>) -> Option<Self> {
        let (transfer, sequence) = receipt.get_payment()?;
        Some(Self { sequence, id: receipt.id, sender: receipt.sender, transfer: transfer.clone(), block, timestamp_ms })
    }

    /// Returns the store to which this payment assigns its lane, if it is an assignment.
    pub fn get_assigned_store(&self) -> Option<StoreId> {
        let sender = if Guard::AssignmentSender.is_enabled() { &self.sender } else { &self.transfer.recipient };
        StoreId::from_payment(sender, &self.transfer)
    }
}

/// Returns the payments in `verified`, which is from an incoming stream.
pub(crate) fn list_payments(verified: &VerifiedReceipts) -> impl Iterator<Item = Payment> {
    let (block, timestamp_ms) = (verified.get_block().get_id(), Some(verified.get_block().get_timestamp_ms()));
    verified.get_receipts().iter().map(move |receipt| {
        Payment::from_receipt(receipt, block, timestamp_ms).expect("an incoming stream yields only payments")
    })
}

/// Returns whether an event that has already arrived may join the commit of `events`.
pub(crate) fn can_extend_group(events: &[Event]) -> bool {
    let count_payments = |event: &Event| match &event.kind {
        EventKind::Receipts(verified) => Some(verified.get_receipts().len()),
        _ => None,
    };
    events.last().and_then(count_payments).is_some()
        && events.len() < MAX_GROUP_EVENT_COUNT
        && events.iter().filter_map(count_payments).sum::<usize>() < FULL_GROUP_PAYMENT_COUNT
}

/// Logs that a store passes the payments from `first_sequence` to its assignment at `assignment_sequence`.
pub(crate) fn report_foreign_payments(first_sequence: u64, assignment_sequence: u64) {
    let last_sequence = assignment_sequence - 1;
    tracing::warn!(
        "payments #{first_sequence} to #{last_sequence} precede the assignment, so this store does not pay them; the lane's \
         previous store does, if it has one"
    );
}

/// What a consumer did with a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The terminal released the goods, or the bridge paid out.
    Fulfilled,
    /// The payment to a terminal is valid, and another process may have released its goods. Act on it once per [`Payment::id`].
    Recorded,
    /// The payment cannot be fulfilled for this reason, and is recorded for an operator. It blocks no later payment.
    Parked(String),
}

/// A payment with its durable outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRecord {
    /// The payment.
    pub payment: Payment,
    /// What the consumer did with it.
    pub outcome: Outcome,
    /// The invoice for which the merchant has accepted this parked payment.
    pub accepted_reference: Option<ShortBytes>,
    /// The proven refunds of this parked payment, oldest first.
    pub refunds: Vec<Refund>,
}

impl PaymentRecord {
    pub(crate) fn new(payment: Payment, outcome: Outcome) -> Self {
        Self { payment, outcome, accepted_reference: None, refunds: Vec::new() }
    }

    /// Returns the sum of the refunds that are proven on the chain that the consumer follows.
    pub fn sum_refunds(&self) -> Amount {
        sum_confirmed_refunds(&self.refunds)
    }
}

pub(crate) fn sum_confirmed_refunds(refunds: &[Refund]) -> Amount {
    Amount(
        refunds
            .iter()
            .filter(|refund| !refund.precedes_freeze)
            .map(|refund| refund.amount.0)
            .fold(0, u64::saturating_add),
    )
}

/// A final transfer from the consumer's account to the sender of a payment, which names that payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refund {
    /// The receipt's ID, which is unique across lanes and chains.
    pub id: TransactionId,
    /// The amount, in the payment's asset.
    pub amount: Amount,
    /// Whether it was found before a freeze, and the continuing chain is not yet proven to have or to lack it.
    pub precedes_freeze: bool,
}

/// A proof that the consumer has processed every payment from `first_sequence` on whose block precedes `until_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completeness {
    /// The sequence number after the last gap.
    pub first_sequence: u64,
    /// The Unix time of the audited block.
    pub until_ms: u64,
}

/// What an application waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// Whether someone waits for a payment. Otherwise the consumer saves traffic; see
    /// [`tilbury_client::Subscription::set_expecting`].
    pub is_expecting: bool,
    /// A block time after which the consumer should prove the lane's [`Completeness`] at once.
    pub deadline_ms: Option<u64>,
}

/// The effect of a payment on an application's own tables.
pub trait PaymentHandler {
    /// The name of the application. A database belongs to one role.
    const ROLE: &str;
    /// The SQL that creates the application's tables.
    const SCHEMA: &str;
    /// Whether the lane's account must assign the lane to the database before it handles a payment. Such a database passes no
    /// gap. Without assignments, every database of the lane handles every payment, and a new one starts at the first.
    const NEEDS_ASSIGNMENT: bool;

    /// Applies `payment` inside the open transaction of `database`. It must have no effect outside `database`,
    /// because a restored backup handles its missing payments again. Payments arrive in sequence order, except those that fill a gap.
    ///
    /// # Errors
    /// A database error rolls the transaction back and stops the consumer.
    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome>;

    /// Applies the result of an audit, as [`Self::handle_payment`] applies a payment.
    ///
    /// # Errors
    /// As [`Self::handle_payment`].
    fn handle_audit(&self, _database: &Connection, _completeness: Completeness) -> rusqlite::Result<()> {
        Ok(())
    }

    /// Returns a wrapping sum over the application's tables, each of whose changes it passes to [`crate::add_to_checksum`].
    /// Every start compares them, which reveals a file that was copied in the middle of a commit.
    ///
    /// # Errors
    /// A database error refuses the start.
    fn compute_checksum(_database: &Connection) -> rusqlite::Result<Option<u64>> {
        Ok(None)
    }

    /// Returns what the application waits for. It is called several times a second.
    ///
    /// # Errors
    /// A database error stops the consumer.
    fn read_demand(&self, _database: &Connection) -> rusqlite::Result<Demand> {
        Ok(Demand { is_expecting: true, deadline_ms: None })
    }
}

/// Returns the partner address that `payment` names, or the reason to park it.
pub(crate) fn parse_partner_address(payment: &Payment) -> Result<&str, &'static str> {
    if payment.get_assigned_store().is_some() {
        return Err(ASSIGNMENT_REASON);
    }
    let Reference::PartnerAddress(address) = &payment.transfer.reference else { return Err("no_partner_address") };
    let is_valid = |address: &&str| !address.is_empty() && address.bytes().all(|byte| matches!(byte, b' '..=b'~'));
    str::from_utf8(address.as_slice()).ok().filter(is_valid).ok_or("invalid_partner_address")
}
