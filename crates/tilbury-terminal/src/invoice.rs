//! The rules of an invoice. It leaves [`Phase::Open`] once, by a payment, an acceptance, a cancellation or its expiry.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Deserializer, Serialize};

use crate::audit::AuditRecord;

/// The reason for parking a payment whose invoice another payment has settled.
pub const ALREADY_PAID_REASON: &str = "invoice_already_paid";
/// The reason for parking a payment whose invoice a lost database may have settled or cancelled.
pub const POSSIBLY_PAID_REASON: &str = "invoice_possibly_paid";

/// An amount of an asset. `A` is the driver's identifier of an asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct AssetAmount<A> {
    /// The asset.
    pub asset: A,
    /// The amount. JavaScript passes a string, because its numbers have 53 bits.
    #[serde(rename = "baseUnits", deserialize_with = "parse_base_units")]
    pub base_units: u64,
}

fn parse_base_units<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

/// The stored status of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It has no outcome.
    Open,
    /// The payment with this sequence number has released the goods.
    Paid(u64),
    /// The merchant has cancelled it.
    Cancelled,
    /// See [`Lifetime::has_expired`].
    Expired,
}

impl Phase {
    /// Returns `open`, `paid`, `cancelled` or `expired`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Paid(_) => "paid",
            Self::Cancelled => "cancelled",
            Self::Expired => "expired",
        }
    }
}

/// The part of a lane whose payments can settle an invoice.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Lifetime {
    /// The lane's next payment when it was opened, or zero if a lost database or another fork may have ended it.
    pub first_sequence: u64,
    /// The latest time of a block that can pay it.
    #[serde(rename = "expiresMs")]
    pub expiry_ms: Option<u64>,
}

impl Lifetime {
    /// Returns whether a block with the time `timestamp_ms` follows the expiry.
    pub(crate) fn is_late(self, timestamp_ms: u64) -> bool {
        self.expiry_ms.is_some_and(|expiry_ms| timestamp_ms > expiry_ms)
    }

    /// Returns whether an open invoice has expired, if every payment from `first_complete_sequence` on is processed whose
    /// block precedes `until_ms`.
    pub fn has_expired(self, first_complete_sequence: u64, until_ms: u64) -> bool {
        self.first_sequence >= first_complete_sequence && self.expiry_ms.is_some_and(|expiry_ms| expiry_ms < until_ms)
    }

    /// Returns the time before which no block has paid an open invoice, or `None` if its status is unknown.
    pub fn find_unpaid_time_ms(
        self,
        first_complete_sequence: u64,
        audit: AuditRecord,
        unix_time_ms: u64,
    ) -> Option<u64> {
        (self.first_sequence >= first_complete_sequence && audit.is_current(unix_time_ms))
            .then_some(audit.block_time_ms)
    }
}

/// Returns the expiry of an invoice that is opened at `chain_time_ms`. A payer's transfer is valid until a whole second.
pub fn compute_expiry_ms(chain_time_ms: u64, validity_ms: u64) -> u64 {
    (chain_time_ms + validity_ms).next_multiple_of(1000)
}

/// The stored invoice that a payment names.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct NamedInvoice<A> {
    /// Its price.
    pub price: AssetAmount<A>,
    /// Its stored status.
    pub phase: Phase,
    /// Which payments can settle it.
    pub lifetime: Lifetime,
}

/// A verified payment to the terminal's lane.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct IncomingPayment<A> {
    /// What it pays.
    pub value: AssetAmount<A>,
    /// The time of its block.
    pub timestamp_ms: u64,
    /// Whether its reference is of the kind that names an invoice.
    pub has_invoice_reference: bool,
    /// Whether it captures a hold.
    pub is_capture: bool,
}

impl<A: PartialEq> IncomingPayment<A> {
    /// Returns why the payment is parked, or `None` if it releases the goods, and settles the `invoice` that it names.
    pub fn find_parked_reason(&self, invoice: Option<&NamedInvoice<A>>) -> Option<&'static str> {
        let Some(NamedInvoice { price, phase, lifetime }) = invoice else {
            let reason = if self.has_invoice_reference { "unknown_invoice" } else { "no_invoice_reference" };
            // Only the merchant's own key can capture a hold, so it has already accepted that sale.
            return (!self.is_capture).then_some(reason);
        };
        match phase {
            Phase::Paid(_) => Some(ALREADY_PAID_REASON),
            Phase::Cancelled => Some("invoice_cancelled"),
            Phase::Expired => Some("invoice_expired"),
            Phase::Open if lifetime.is_late(self.timestamp_ms) => Some("invoice_expired"),
            Phase::Open if price.asset != self.value.asset => Some("wrong_asset"),
            Phase::Open if price.base_units != self.value.base_units => Some("wrong_amount"),
            // The holder chooses the reference, and the merchant has captured the hold in return for something else.
            Phase::Open if self.is_capture => Some("capture_names_invoice"),
            Phase::Open if lifetime.first_sequence == 0 => Some(POSSIBLY_PAID_REASON),
            Phase::Open => None,
        }
    }
}

/// A parked payment that is neither accepted nor refunded.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct UnresolvedPayment<A> {
    /// Its position in the lane.
    pub sequence: u64,
    /// What it pays.
    pub value: AssetAmount<A>,
    /// Whether it has the reference of the invoice to settle.
    pub names_invoice: bool,
}

/// Why parked payments cannot settle an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SelectionError {
    /// The payment with this sequence number is not parked, is resolved, or has another asset.
    Unacceptable(u64),
    /// The payments have this sum, which is below the price.
    Underpaid(u64),
}

/// Returns the sequence numbers of the `candidates` that settle an invoice of `price`: those in `sequences` or, if that
/// is empty, all that name the invoice.
///
/// # Errors
/// Returns [`SelectionError`] if one of `sequences` is unusable, or the payments do not cover `price`.
pub fn select_payments<A: PartialEq>(
    price: &AssetAmount<A>,
    candidates: impl IntoIterator<Item = UnresolvedPayment<A>>,
    sequences: &[u64],
) -> Result<Vec<u64>, SelectionError> {
    let (mut selected, mut sum) = (Vec::new(), 0_u64);
    for UnresolvedPayment { sequence, value, names_invoice } in candidates {
        if value.asset == price.asset && (sequences.contains(&sequence) || (sequences.is_empty() && names_invoice)) {
            selected.push(sequence);
            sum = sum.saturating_add(value.base_units);
        }
    }
    match sequences.iter().find(|sequence| !selected.contains(sequence)) {
        Some(sequence) => Err(SelectionError::Unacceptable(*sequence)),
        None if selected.is_empty() || sum < price.base_units => Err(SelectionError::Underpaid(sum)),
        None => Ok(selected),
    }
}
