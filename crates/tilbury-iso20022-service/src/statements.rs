//! The statement of the bank's account. Its balances are derived from an account proof and the receipts that this counts.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures_util::FutureExt;
use serde::Deserialize;
use tilbury_api::ReferenceView;
use tilbury_bank::{Bank, PaymentReference};
use tilbury_client::statement::{AssetSummary, StatementError, StatementEvent, StatementRequest, fetch_statement};
use tilbury_client::{QueryClient, get_unix_time_ms};
use tilbury_iso20022::{EntryPurpose, Statement, StatementEntry, write_statement};
use tilbury_payer::FinalReceipt;
use tilbury_service::{Result, ServiceError, resolve_asset};
use tilbury_types::{Address, Amount, AssetId};
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use crate::response::{Xml, describe_unrepresentable, generate_header, run_blocking};

/// Maximum number of entries. The balances precede them, so all are in memory, with about 3 KB each.
const MAX_ENTRY_COUNT: usize = 100_000;
/// Number of statements that are built at once. Further requests wait.
const MAX_STATEMENT_COUNT: usize = 2;
/// Number of receipts in one query of the database.
const CLASSIFICATION_LENGTH: usize = 1000;

#[derive(Clone)]
pub(crate) struct StatementState {
    bank: Bank,
    permits: Arc<Semaphore>,
}

impl StatementState {
    pub(crate) fn new(bank: Bank) -> Self {
        Self { bank, permits: Semaphore::new(MAX_STATEMENT_COUNT).into() }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct StatementQuery {
    /// The asset's code.
    asset: String,
    /// The first block time to include, such as `2027-01-31T00:00Z`.
    since: String,
    /// The first block time to exclude. By default the statement ends at the latest final block.
    until: Option<String>,
}

fn parse_time_ms(name: &str, text: &str) -> Result<u64> {
    // A query turns the unescaped sign of an offset into a space.
    let time = text.parse::<jiff::Timestamp>().or_else(|_| text.replace(' ', "+").parse());
    time.ok().and_then(|time| time.as_millisecond().try_into().ok()).ok_or_else(|| {
        ServiceError::from_invalid_input(format_args!(
            "{name} must be a time with an offset, such as 2027-01-31T00:00Z"
        ))
    })
}

impl StatementQuery {
    fn parse_period_ms(&self, now_ms: u64) -> Result<Range<u64>> {
        let start_ms = parse_time_ms("since", &self.since)?;
        let end_ms = self.until.as_ref().map(|text| parse_time_ms("until", text)).transpose()?;
        if end_ms.is_some_and(|end_ms| end_ms <= start_ms) || end_ms.unwrap_or(start_ms) > now_ms {
            return Err(ServiceError::from_invalid_input("since must precede until, and neither may be in the future"));
        }
        Ok(start_ms..end_ms.unwrap_or(u64::MAX))
    }
}

/// The proven part of a statement.
struct ProvenPeriod {
    period_ms: Range<u64>,
    /// It is `None` if the account has never had the asset.
    summary: Option<AssetSummary>,
    /// Each receipt that changes the balance, with that change, apart from its fee.
    changes: Vec<(FinalReceipt, i128)>,
}

fn describe_gap(cause: impl std::fmt::Display) -> ServiceError {
    ServiceError::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "missing_receipts",
        format_args!("no statement is proven: {cause}"),
    )
}

async fn prove_period(
    client: &mut QueryClient,
    address: Address,
    asset: AssetId,
    period_ms: Range<u64>,
) -> Result<ProvenPeriod> {
    // The period can have just ended, so that its last block is not final yet.
    let min_time_ms = if period_ms.end == u64::MAX { period_ms.start + 1 } else { period_ms.end };
    let account = loop {
        let (account, _) = client.fetch_settled_account(&address).await?;
        if account.get_block().get_timestamp_ms() >= min_time_ms {
            break account;
        }
    };
    let mut changes = Vec::new();
    let handle_event = |event: StatementEvent<'_>| {
        if let StatementEvent::Entry(entry) = event
            && let Some(change) = entry.amount.filter(|change| *change != 0 && entry.asset == asset)
        {
            changes.push((FinalReceipt::new(entry.receipt.clone(), entry.block), change));
        }
        if changes.len() <= MAX_ENTRY_COUNT { Ok(()) } else { Err(std::io::ErrorKind::FileTooLarge.into()) }
    };
    let request = StatementRequest { account, period_ms: Some(period_ms), earlier_proof: None };
    let mut statement = fetch_statement(client, request, handle_event).await.map_err(|error| match error {
        StatementError::Client(error) => error.into(),
        StatementError::Output(_) => {
            let message = format!("the statement has more than {MAX_ENTRY_COUNT} entries; request shorter periods");
            ServiceError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
        }
        error => describe_gap(error),
    })?;
    if !statement.missing_ranges.is_empty() {
        return Err(describe_gap("the gateways have pruned some of its receipts"));
    }
    Ok(ProvenPeriod { period_ms: statement.period_ms, summary: statement.assets.remove(&asset), changes })
}

impl ProvenPeriod {
    /// Returns the opening balance, the closing balance and the fees, if the entries lead from the one to the other.
    fn reconcile_balances(&self) -> Option<[Amount; 3]> {
        let Some(summary) = &self.summary else { return Some([Amount(0); 3]) };
        let (opening_balance, closing_balance) = summary.opening_balance.zip(summary.closing_balance)?;
        let change = self.changes.iter().map(|(_, change)| change).sum::<i128>() - summary.turnover.fees;
        let fees = summary.turnover.fees.try_into().ok()?;
        let is_reconciled = i128::from(opening_balance) + change == closing_balance.into();
        is_reconciled.then_some([opening_balance, closing_balance, fees].map(Amount))
    }
}

fn build_entry(receipt: &FinalReceipt, change: i128, received: Option<tilbury_bank::Entry>) -> StatementEntry {
    let FinalReceipt { receipt, timestamp_ms, .. } = receipt;
    let payment = receipt.get_payment();
    let incoming = payment.filter(|_| change > 0);
    let own_reference = payment.filter(|_| change < 0).and_then(|(it, _)| PaymentReference::parse(&it.reference));
    StatementEntry {
        reference: match incoming {
            Some((transfer, sequence)) => format!("IN-{}-{sequence}", transfer.lane),
            None => format!("OUT-{}", receipt.outgoing_sequence),
        },
        receipt_id: receipt.id,
        time_ms: *timestamp_ms,
        amount: Amount(change.unsigned_abs() as u64),
        is_credit: change > 0,
        counterparty: payment.map(|(transfer, _)| if change > 0 { receipt.sender } else { transfer.recipient }),
        remittance: payment
            .and_then(|(transfer, _)| ReferenceView::new(&transfer.reference))
            .map(|view| view.text.unwrap_or(view.hex))
            .filter(|text| !text.is_empty()),
        purpose: match (received.filter(|_| change > 0), own_reference) {
            (Some(entry), _) => EntryPurpose::Received(entry.into()),
            (None, Some(PaymentReference::Return(uetr, _))) => EntryPurpose::Return(uetr),
            (None, Some(reference)) => EntryPurpose::Payment(reference.get_uetr()),
            (None, None) => EntryPurpose::Other,
        },
    }
}

/// Returns the proven statement of the bank's account in one asset.
#[utoipa::path(get, path = "/v1/bank/statement", params(StatementQuery),
    responses((status = 200, description = "A camt.053.001.08", body = String, content_type = "application/xml")))]
pub(crate) async fn get_statement(
    State(StatementState { bank, permits }): State<StatementState>,
    query: std::result::Result<Query<StatementQuery>, QueryRejection>,
) -> Result<Xml> {
    let Query(query) = query.map_err(|error| ServiceError::from_invalid_input(error.body_text()))?;
    let period_ms = query.parse_period_ms(get_unix_time_ms())?;
    let payer = bank.get_payer();
    let (account, asset) = (payer.get_account(), resolve_asset(payer, &query.asset).await?);
    let permit = permits.acquire_owned().await;
    let prove_statement = |mut client: QueryClient| async move {
        (Ok(prove_period(&mut client, account, asset, period_ms).boxed().await), client)
    };
    let proven = payer.run_query(prove_statement).await??;
    let [opening_balance, closing_balance, fees] = proven
        .reconcile_balances()
        .ok_or_else(|| describe_gap("the balance has changed without a receipt's amount"))?;
    let mut entries = Vec::with_capacity(proven.changes.len());
    for changes in proven.changes.chunks(CLASSIFICATION_LENGTH) {
        let receipts = Vec::from_iter(changes.iter().map(|(receipt, _)| receipt.clone()));
        let received_entries = bank.classify_receipts(&receipts).await?;
        entries
            .extend(changes.iter().zip(received_entries).map(|((it, change), entry)| build_entry(it, *change, entry)));
    }
    let message = run_blocking(move || {
        let _permit = permit;
        let governance = bank.get_payer().get_governance();
        let statement = Statement {
            bic: bank.get_bic(),
            account,
            asset: &governance.assets[usize::from(asset.0)],
            period_ms: proven.period_ms,
            opening_balance,
            closing_balance,
            fees,
            entries: &entries,
        };
        write_statement(&generate_header(), &statement)
    });
    message.await.map(Xml).map_err(describe_unrepresentable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn period_can_start_or_end_in_the_current_millisecond_and_no_later() {
        let format_time = |time_ms: u64| format!("1970-01-01T00:00:00.{time_ms:03}Z");
        let parse_period = |start_ms: u64, end_ms: Option<u64>| {
            let query =
                StatementQuery { asset: "EUR".into(), since: format_time(start_ms), until: end_ms.map(format_time) };
            query.parse_period_ms(5).ok()
        };
        assert_eq!(parse_period(5, None), Some(5..u64::MAX));
        assert_eq!(parse_period(4, Some(5)), Some(4..5));
        for (start_ms, end_ms) in [(6, None), (4, Some(6)), (4, Some(4)), (4, Some(3))] {
            assert_eq!(parse_period(start_ms, end_ms), None, "{start_ms} to {end_ms:?}");
        }
    }
}
