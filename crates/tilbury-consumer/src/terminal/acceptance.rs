//! Which parked payments can settle an invoice.

use std::ops::RangeInclusive;
use std::time::Duration;

use rusqlite::Connection;
use tilbury_api::ReceiptStream;
use tilbury_client::{GatewayPool, QueryClient, ReceiptsResult, get_unix_time_ms};
use tilbury_terminal::audit::MAX_AUDIT_AGE_MS;
use tilbury_terminal::clock::MIN_CLOCK_OFFSET_MS;
use tilbury_terminal::invoice::{self, AssetAmount, SelectionError, UnresolvedPayment};
use tilbury_terminal::sale::{UNKNOWN_SALE_REASON, can_release, split_reference};
use tilbury_types::{Address, Height, Reference};

use super::invoice_state::names_invoice;
use crate::error::{InvoiceError, StorageError};
use crate::guard::Guard;
use crate::payment::{Outcome, Payment, PaymentRecord};
use crate::queries::create_query_client;
use crate::tables::audit_record::read_audit_record;
use crate::tables::consumer_row::read_lane_id;
use crate::tables::invoices::{StoredInvoice, read_invoice};
use crate::tables::records::{is_acceptance_unknown, read_unrefunded_payments};
use crate::tables::refunds::{is_refund_of, read_next_outgoing_sequence, read_refund_gaps};

/// Returns the parked payments `sequences`, or all that name the invoice `stored` if that is empty. They cover its price.
pub(super) fn select_payments(
    database: &Connection,
    stored: &StoredInvoice,
    sequences: &[u64],
) -> Result<Vec<Payment>, StorageError> {
    let mut records = read_unrefunded_payments(database)?;
    records.retain(|record| record.accepted_reference.is_none());
    let candidates = records.iter().map(|PaymentRecord { payment, .. }| UnresolvedPayment {
        sequence: payment.sequence,
        value: AssetAmount { asset: payment.transfer.asset, base_units: payment.transfer.amount.0 },
        names_invoice: names_invoice(payment, stored),
    });
    let selected =
        invoice::select_payments(&stored.invoice.get_price(), candidates, sequences).map_err(|error| match error {
            SelectionError::Unacceptable(sequence) => InvoiceError::Unacceptable(sequence),
            SelectionError::Underpaid(parked_amount) => {
                InvoiceError::Underpaid { parked_amount, amount: stored.invoice.amount.0 }
            }
        })?;
    records.retain(|record| selected.contains(&record.payment.sequence));
    for PaymentRecord { payment, outcome, .. } in &records {
        if *outcome == Outcome::Parked(UNKNOWN_SALE_REASON.into()) {
            return Err(InvoiceError::UnknownSale(payment.sequence).into());
        }
        if is_acceptance_unknown(database, payment.sequence)? {
            return Err(InvoiceError::UnknownAcceptance(payment.sequence).into());
        }
    }
    Ok(records.into_iter().map(|record| record.payment).collect())
}

/// Returns whether accepting `payments` for the invoice `stored` releases its goods. Otherwise a backup can lack an earlier
/// acceptance of one of them, or the end of that invoice.
pub(super) fn is_release(
    database: &Connection,
    stored: &StoredInvoice,
    payments: &[Payment],
    is_terminal_running: bool,
) -> rusqlite::Result<bool> {
    for payment in payments.iter().filter(|_| Guard::AcceptedNonce.is_enabled()) {
        let Reference::Invoice(reference) = &payment.transfer.reference else { return Ok(false) };
        let (name, nonce) = split_reference(reference.as_slice());
        let own_sale = read_invoice(database, name)?.map(|invoice| invoice.to_named_sale(is_terminal_running));
        if !own_sale.is_some_and(|sale| can_release(nonce, &sale)) {
            return Ok(false);
        }
    }
    Ok(can_release(stored.nonce, &stored.to_named_sale(is_terminal_running)))
}

/// Checks that the terminal knows every refund of `payment` among the outgoing receipts below `end_sequence`, and has
/// audited the account within [`MAX_AUDIT_AGE_MS`].
pub(super) fn check_unrefunded(
    database: &Connection,
    payment: &Payment,
    end_sequence: u64,
) -> Result<(), StorageError> {
    let (sequence, mut gaps) = (payment.sequence, read_refund_gaps(database, payment.block.height)?);
    gaps.retain(|gap| *gap.start() < end_sequence);
    if let Some((first, last)) = gaps.first().zip(gaps.last()).filter(|_| Guard::UnexaminedRefund.is_enabled()) {
        return Err(
            InvoiceError::RefundGap { sequence, first_sequence: *first.start(), last_sequence: *last.end() }.into()
        );
    }
    let audit = read_audit_record(database)?;
    let known_until_ms = audit.block_time_ms.max(payment.timestamp_ms.unwrap_or(0));
    if audit.estimate_chain_time_ms(get_unix_time_ms()) > known_until_ms + MAX_AUDIT_AGE_MS {
        return Err(InvoiceError::NoCurrentAudit(sequence).into());
    }
    Ok(())
}

/// Raises `min_time_ms` to the time of the gateways' clocks at the local time `call_time_ms`. If the local clock is behind, the
/// blocks of lagging gateways would otherwise seem to follow that time.
pub(super) fn correct_min_time_ms(min_time_ms: u64, call_time_ms: u64, clock_error_ms: i64) -> u64 {
    min_time_ms.max(call_time_ms.saturating_sub_signed(clock_error_ms) + MIN_CLOCK_OFFSET_MS)
}

/// A search for refunds at a terminal's gateways, in place of that terminal.
pub(super) struct RefundCheck {
    pub(super) client: QueryClient,
    address: Address,
    /// The outgoing receipts that the terminal has counted and not examined.
    gaps: Vec<RangeInclusive<u64>>,
    /// The first outgoing receipt that it has not counted.
    next_sequence: u64,
}

impl RefundCheck {
    /// Creates a search for the refunds of payments from `height` on, unless neither `gateways` nor `database` has one.
    pub(super) fn create(
        database: &Connection,
        gateways: Option<&GatewayPool>,
        height: Height,
    ) -> Result<Option<Self>, StorageError> {
        let Some(client) = create_query_client(database, gateways)? else { return Ok(None) };
        Ok(Some(Self {
            client,
            address: read_lane_id(database)?.address,
            gaps: read_refund_gaps(database, height)?,
            next_sequence: read_next_outgoing_sequence(database)?,
        }))
    }

    /// Proves that none of `payments` was refunded before the call, or before `chain_time_ms`. It waits for a later block
    /// for at most `block_timeout`.
    pub(super) async fn check_unrefunded(
        &mut self,
        payments: &[Payment],
        chain_time_ms: u64,
        block_timeout: Duration,
    ) -> Result<(), InvoiceError> {
        let (Self { client, address, .. }, error) = (&mut *self, InvoiceError::NoCurrentAudit(payments[0].sequence));
        let stream = ReceiptStream::Outgoing { address: *address };
        // Any response shows the gateway's clock.
        let call_time_ms = get_unix_time_ms();
        client.fetch_account(address).await.map_err(|_| error.clone())?;
        let min_time_ms = correct_min_time_ms(chain_time_ms, call_time_ms, client.get_pool().estimate_clock_error_ms());
        let Ok(Some(account)) = client.fetch_later_account(address, min_time_ms, block_timeout).await else {
            return Err(error);
        };
        let uncounted_range = self.next_sequence..=stream.get_counter(account.get_record());
        for range in self.gaps.clone().into_iter().chain([uncounted_range]) {
            let (mut first_sequence, last_sequence) = range.into_inner();
            while first_sequence <= last_sequence {
                let page = match self.client.fetch_receipts(stream, first_sequence, Some(last_sequence)).await {
                    Ok(ReceiptsResult::Page(page)) if !page.is_empty() => page,
                    _ => return Err(error),
                };
                for receipt in page.iter().flat_map(|block| block.get_receipts()) {
                    if let Some(payment) = payments.iter().find(|payment| is_refund_of(receipt, payment)) {
                        return Err(InvoiceError::Unacceptable(payment.sequence));
                    }
                    first_sequence += 1;
                }
            }
        }
        Ok(())
    }
}
