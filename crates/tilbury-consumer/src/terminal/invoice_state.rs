//! What a terminal's database shows of an invoice.

use rusqlite::Connection;
use tilbury_client::{PaymentRequest, get_unix_time_ms};
use tilbury_terminal::invoice::Phase;
use tilbury_terminal::sale::split_reference;
use tilbury_types::{Address, Lane, Reference, ShortBytes};

use crate::error::{InvoiceError, StorageError};
use crate::payment::{Payment, PaymentRecord};
use crate::tables::audit_record::read_audit_record;
use crate::tables::invoices::{Settlement, StoredInvoice, describe_reference, read_invoice};
use crate::tables::ranges::read_first_complete_sequence;
use crate::tables::records::read_unrefunded_payments;

/// What is known of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvoiceStatus {
    /// No block before this Unix time has paid it, and the terminal is following the chain.
    Open {
        /// The time of the latest audited block.
        unpaid_until_ms: u64,
    },
    /// The goods are released.
    Paid {
        /// The payment that released them, or the last of those that were accepted.
        sequence: u64,
    },
    /// It is paid, and its goods were not released by this database. Another process may have handed them over.
    Recorded {
        /// The payment that settled it, or the last of those that were accepted.
        sequence: u64,
        /// What the merchant has done about it.
        settlement: Settlement,
    },
    /// It was cancelled before the terminal processed a payment for it.
    Cancelled,
    /// The lane is proven complete up to a block after the expiry, and no payment settled it.
    Expired,
    /// It may be paid: the terminal is not running, has no current proof, or lacks payments since the invoice was opened.
    Unknown,
}

impl InvoiceStatus {
    /// Returns `open`, `paid`, `cancelled`, `expired`, `unknown`, or the name of the [`Settlement`].
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open { .. } => "open",
            Self::Paid { .. } => "paid",
            Self::Recorded { settlement, .. } => settlement.get_name(),
            Self::Cancelled => "cancelled",
            Self::Expired => "expired",
            Self::Unknown => "unknown",
        }
    }

    /// Returns whether no payment can change the status.
    pub fn is_outcome(self) -> bool {
        !matches!(self, Self::Open { .. } | Self::Unknown)
    }
}

/// An invoice with its status.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvoiceState {
    /// Its price, payment reference and expiry, and where to pay.
    pub request: PaymentRequest,
    /// What is known of it.
    pub status: InvoiceStatus,
    /// The parked payments with its name or reference that are neither accepted nor refunded.
    pub parked_payments: Vec<PaymentRecord>,
}

/// Returns the invoice with the name or the payment reference `reference`.
pub(super) fn find_invoice(database: &Connection, reference: &ShortBytes) -> Result<StoredInvoice, StorageError> {
    let (name, nonce) = split_reference(reference.as_slice());
    let stored = read_invoice(database, name)?.filter(|stored| nonce.is_none() || nonce == stored.nonce);
    Ok(stored.ok_or_else(|| InvoiceError::NotFound(describe_reference(reference)))?)
}

/// Returns whether `payment` has the name or the payment reference of `stored`.
pub(super) fn names_invoice(payment: &Payment, stored: &StoredInvoice) -> bool {
    let Reference::Invoice(reference) = &payment.transfer.reference else { return false };
    *reference == stored.invoice.reference || *reference == stored.get_payment_reference()
}

fn read_status(database: &Connection, stored: &StoredInvoice) -> Result<InvoiceStatus, StorageError> {
    Ok(match (stored.phase, stored.settlement) {
        (Phase::Paid(sequence), None) => InvoiceStatus::Paid { sequence },
        (Phase::Paid(sequence), Some(settlement)) => InvoiceStatus::Recorded { sequence, settlement },
        (Phase::Cancelled, _) => InvoiceStatus::Cancelled,
        (Phase::Expired, _) => InvoiceStatus::Expired,
        (Phase::Open, _) => {
            let first_sequence = read_first_complete_sequence(database)?;
            let audit = read_audit_record(database)?;
            let time_ms = stored.lifetime.find_unpaid_time_ms(first_sequence, audit, get_unix_time_ms());
            time_ms.map_or(InvoiceStatus::Unknown, |unpaid_until_ms| InvoiceStatus::Open { unpaid_until_ms })
        }
    })
}

pub(super) fn read_state(database: &Connection, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
    let stored = find_invoice(database, reference)?;
    let (recipient, lane) = database
        .query_row("SELECT address, lane FROM consumer", [], |row| Ok((Address(row.get(0)?), Lane(row.get(1)?))))?;
    let mut parked_payments = read_unrefunded_payments(database)?;
    parked_payments.retain(|record| record.accepted_reference.is_none() && names_invoice(&record.payment, &stored));
    let request = PaymentRequest {
        recipient,
        lane,
        asset: stored.invoice.asset,
        amount: stored.invoice.amount,
        reference: stored.get_payment_reference(),
        expiry_ms: stored.lifetime.expiry_ms,
    };
    Ok(InvoiceState { request, status: read_status(database, &stored)?, parked_payments })
}
