//! Payments, their outcomes, and the application that handles them.

use rusqlite::Connection;
use tilbury_types::{Address, BlockId, Receipt, TransactionId, Transfer};

/// A final, successful transfer to the consumer's lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The lane's incoming sequence number.
    pub sequence: u64,
    /// The transaction's ID.
    pub id: TransactionId,
    /// The payer.
    pub sender: Address,
    /// The asset, amount and reference.
    pub transfer: Transfer,
    /// The block that executed it.
    pub block: BlockId,
}

impl Payment {
    pub(super) fn from_receipt(receipt: &Receipt, block: BlockId) -> Option<Self> {
        let (transfer, sequence) = receipt.get_payment()?;
        Some(Self { sequence, id: receipt.id, sender: receipt.sender, transfer: transfer.clone(), block })
    }
}

/// What a consumer did with a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The terminal released the goods, or the bridge paid out.
    Fulfilled,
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
}

/// The effect of a payment on an application's own tables.
pub trait PaymentHandler {
    /// The name of the application. A database belongs to one role.
    const ROLE: &str;
    /// The SQL that creates the application's tables.
    const SCHEMA: &str;

    /// Applies `payment` inside the open transaction of `database`. It must have no effect outside `database`.
    /// Payments arrive in sequence order, except those that fill a gap.
    ///
    /// # Errors
    /// A database error rolls the transaction back and stops the consumer.
    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome>;

    /// Returns whether someone waits for a payment. It is called several times a second, and the consumer saves traffic
    /// while it returns `false`; see [`crate::Subscription::set_expecting`].
    ///
    /// # Errors
    /// A database error stops the consumer.
    fn is_expecting_payment(&self, _database: &Connection) -> rusqlite::Result<bool> {
        Ok(true)
    }
}
