//! Which parked payments can settle an invoice.

use rusqlite::Connection;
use tilbury_api::ReceiptStream;
use tilbury_types::Reference;

use super::invoices::Invoice;
use crate::consumer::{
    AuditRecord, is_acceptance_unknown, is_refund_of, read_lane_id, read_light_client, read_next_outgoing_sequence,
    read_refund_gaps, read_unrefunded_payments,
};
use crate::guard::Guard;
use crate::{GatewayPool, InvoiceError, Payment, QueryClient, QueryConfig, ReceiptsResult, StorageError};

/// Age of the latest audit above which the lane's state is unknown. It exceeds the longest time between two audits.
pub(super) const MAX_AUDIT_AGE_MS: u64 = 9_500;

/// Returns the parked payments `sequences`, or all that name `invoice` if that is empty. They cover its price.
pub(super) fn select_payments(
    database: &Connection,
    invoice: &Invoice,
    sequences: &[u64],
) -> Result<Vec<Payment>, StorageError> {
    let records = read_unrefunded_payments(database)?.into_iter().filter(|record| record.accepted_reference.is_none());
    let mut payments: Vec<_> = records.map(|record| record.payment).collect();
    payments.retain(|payment| {
        let is_selected = sequences.contains(&payment.sequence)
            || (sequences.is_empty() && payment.transfer.reference == Reference::Invoice(invoice.reference.clone()));
        is_selected && payment.transfer.asset == invoice.asset
    });
    if let Some(sequence) = sequences.iter().find(|sequence| payments.iter().all(|it| it.sequence != **sequence)) {
        return Err(InvoiceError::Unacceptable(*sequence).into());
    }
    let parked_amount = payments.iter().map(|payment| payment.transfer.amount.0).fold(0, u64::saturating_add);
    if payments.is_empty() || parked_amount < invoice.amount.0 {
        return Err(InvoiceError::Underpaid { parked_amount, amount: invoice.amount.0 }.into());
    }
    for Payment { sequence, .. } in &payments {
        if is_acceptance_unknown(database, *sequence)? {
            return Err(InvoiceError::UnknownAcceptance(*sequence).into());
        }
    }
    Ok(payments)
}

/// Checks that the terminal knows every refund of `payment` up to [`MAX_AUDIT_AGE_MS`] ago.
pub(super) fn check_unrefunded(database: &Connection, payment: &Payment) -> Result<(), StorageError> {
    let (sequence, gaps) = (payment.sequence, read_refund_gaps(database, payment.block.height)?);
    if let Some((first, last)) = gaps.first().zip(gaps.last()).filter(|_| Guard::UnexaminedRefund.is_enabled()) {
        return Err(
            InvoiceError::RefundGap { sequence, first_sequence: *first.start(), last_sequence: *last.end() }.into()
        );
    }
    let audit = AuditRecord::read(database)?;
    let known_until_ms = audit.block_time_ms.max(payment.timestamp_ms.unwrap_or(0));
    if audit.estimate_chain_time_ms() > known_until_ms + MAX_AUDIT_AGE_MS {
        return Err(InvoiceError::NoCurrentAudit(sequence).into());
    }
    Ok(())
}

/// Returns a search that proves, in place of a stopped terminal and at its gateways, that none of `payments` is refunded.
pub(super) fn create_refund_search(
    database: &Connection,
    payments: Vec<Payment>,
) -> Result<impl Future<Output = Result<(), InvoiceError>> + use<>, StorageError> {
    let (sequence, (_, address, _)) = (payments[0].sequence, read_lane_id(database)?);
    let urls: String = database.query_row("SELECT gateway_urls FROM consumer", [], |row| row.get(0))?;
    let pool = GatewayPool::new(urls.lines()).map_err(|_| InvoiceError::NoCurrentAudit(sequence))?;
    let mut client = QueryClient::new(pool, read_light_client(database)?, QueryConfig::default());
    let (gaps, next_sequence) =
        (read_refund_gaps(database, payments[0].block.height)?, read_next_outgoing_sequence(database)?);
    Ok(async move {
        let (stream, error) = (ReceiptStream::Outgoing { address }, InvoiceError::NoCurrentAudit(sequence));
        let Ok((account, _)) = client.fetch_settled_account(&address).await else { return Err(error) };
        for range in gaps.into_iter().chain([next_sequence..=stream.get_counter(account.get_record())]) {
            let (mut first_sequence, last_sequence) = range.into_inner();
            while first_sequence <= last_sequence {
                let page = match client.fetch_receipts(stream, first_sequence, Some(last_sequence)).await {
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
    })
}
