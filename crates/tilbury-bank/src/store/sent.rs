//! The table of UETRs. It gives each one its content, its order ID and its decision before a transfer is signed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tilbury_payer::Quote;
use tilbury_service::{ReasonCode, Result};
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::pool::{Parameter, Pool, describe_damage, describe_failure, format_column, parse_column};
use crate::identifiers::Uetr;
use crate::messages::ProposalRequest;
use crate::payment::PaymentOutcome;
use crate::signed::Signed;

/// The columns that [`parse_row`] reads, of the table with the alias `sent`.
const COLUMNS: &str = "proposal, decision,
    (SELECT outcome FROM tilbury_payment_outcomes WHERE tilbury_payment_outcomes.order_id = sent.order_id)";

/// What the sender does with a payment. Each variant keeps the receiver's signed reply as evidence.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Decision {
    /// It pays directly.
    Transfer { reply: Signed },
    /// It accepts this quote, and no other.
    Exchange { reply: Signed, quote: Box<Quote> },
    /// The receiver has accepted, but there is no acceptable quote. It cancels the order.
    Cancel { reply: Signed, reason: ReasonCode },
    /// The receiver has rejected, so it signs nothing.
    Reject { reply: Signed, reason: ReasonCode },
}

pub(crate) struct SentPayment {
    pub(crate) request: ProposalRequest,
    pub(crate) decision: Option<Decision>,
    pub(crate) outcome: Option<PaymentOutcome>,
}

fn parse_row(row: &Row) -> Result<SentPayment> {
    Ok(SentPayment {
        request: ProposalRequest::parse(parse_column(row.get(0))?).ok_or_else(describe_damage)?,
        decision: row.get::<_, Option<&str>>(1).map(parse_column).transpose()?,
        outcome: row.get::<_, Option<&str>>(2).map(parse_column).transpose()?,
    })
}

pub(crate) struct SentTable(pub(super) Arc<Pool>);

impl SentTable {
    async fn write_row(&self, statement: &str, parameters: &[Parameter<'_>]) -> Result<SentPayment> {
        let rows = self.0.run_statement(&format!("{statement} RETURNING {COLUMNS}"), parameters).await?;
        parse_row(rows.first().ok_or_else(|| describe_failure("the payment's row has disappeared, as in a restore"))?)
    }

    /// Returns the rows of those of `uetrs` that have one.
    pub(crate) async fn find_payments(&self, uetrs: &[Uetr]) -> Result<Vec<SentPayment>> {
        let statement = format!("SELECT {COLUMNS} FROM tilbury_sent_payments AS sent WHERE uetr = ANY($1::uuid[])");
        let uetrs = Vec::from_iter(uetrs.iter().map(Uetr::to_string));
        self.0.run_statement(&statement, &[(&uetrs, Type::TEXT_ARRAY)]).await?.iter().map(parse_row).collect()
    }

    /// Stores `request` unless its UETR has a row, and returns the row.
    pub(crate) async fn insert_payment(&self, request: &ProposalRequest) -> Result<SentPayment> {
        // Unlike DO NOTHING, the update also returns a row that another transaction has just committed.
        let statement = "INSERT INTO tilbury_sent_payments AS sent (uetr, order_id, proposal) VALUES ($1::uuid, $2, $3)
            ON CONFLICT (uetr) DO UPDATE SET order_id = sent.order_id";
        let proposal = &request.proposal;
        let values = [&proposal.uetr.to_string(), &proposal.order_id, request.json.get()];
        self.write_row(statement, &values.each_ref().map(|value| -> Parameter { (value, Type::TEXT) })).await
    }

    /// Stores `decision` if the row of `request` has none and still has that proposal, and returns the row.
    pub(crate) async fn store_decision(&self, request: &ProposalRequest, decision: &Decision) -> Result<SentPayment> {
        let statement = "UPDATE tilbury_sent_payments AS sent
            SET decision = CASE WHEN decision IS NULL AND order_id = $2 THEN $3 ELSE decision END WHERE uetr = $1::uuid";
        let proposal = &request.proposal;
        let values = [&proposal.uetr.to_string(), &proposal.order_id, &format_column(decision)];
        self.write_row(statement, &values.each_ref().map(|value| -> Parameter { (value, Type::TEXT) })).await
    }

    /// Replaces the proposal `request` with `earlier_request`, unless it has a decision or an outcome. Returns the row.
    pub(crate) async fn replace_proposal(
        &self,
        request: &ProposalRequest,
        earlier_request: &ProposalRequest,
    ) -> Result<SentPayment> {
        let statement = "UPDATE tilbury_sent_payments SET order_id = $3, proposal = $4
            WHERE uetr = $1::uuid AND order_id = $2 AND decision IS NULL
                AND NOT EXISTS (SELECT FROM tilbury_payment_outcomes WHERE order_id = $2)";
        let proposal = &request.proposal;
        let uetr = proposal.uetr.to_string();
        let values = [&uetr, &proposal.order_id, &earlier_request.proposal.order_id, earlier_request.json.get()];
        self.0.run_statement(statement, &values.each_ref().map(|value| -> Parameter { (value, Type::TEXT) })).await?;
        self.insert_payment(earlier_request).await
    }
}
