//! The proposals that a participant has answered, and the receipts that it has matched.

use std::collections::HashMap;
use std::sync::Arc;

use tilbury_service::{ReasonCode, Result};
use tilbury_types::TransactionId;
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::pool::{Parameter, Pool, describe_damage, format_column, parse_column};
use crate::identifiers::{Bic, Uetr};
use crate::messages::ProposalRequest;
use crate::signed::Signed;

pub(crate) struct ReceivedProposal {
    pub(crate) signed: Signed,
    pub(crate) request: ProposalRequest,
    /// A proposal without one is accepted.
    pub(crate) rejection_reason: Option<ReasonCode>,
}

fn parse_row(row: &Row) -> Result<ReceivedProposal> {
    let signed: Signed = parse_column(row.get("proposal"))?;
    let reason = row.get::<_, Option<&str>>("rejection_reason").map(str::parse).transpose();
    Ok(ReceivedProposal {
        request: ProposalRequest::parse(signed.content.clone()).ok_or_else(describe_damage)?,
        rejection_reason: reason.map_err(|_| describe_damage())?,
        signed,
    })
}

pub(crate) struct ReceivedTable(pub(super) Arc<Pool>);

impl ReceivedTable {
    pub(crate) async fn find_proposal(&self, debtor_agent: &Bic, uetr: Uetr) -> Result<Option<ReceivedProposal>> {
        let statement = "SELECT proposal, rejection_reason FROM tilbury_received_proposals
            WHERE uetr = $1::uuid AND debtor_agent = $2";
        let parameters: [Parameter; _] = [(&uetr.to_string(), Type::TEXT), (&debtor_agent.as_str(), Type::TEXT)];
        self.0.run_statement(statement, &parameters).await?.first().map(parse_row).transpose()
    }

    /// Returns the accepted proposals with one of `uetrs`, from any sender.
    pub(crate) async fn find_acceptances(&self, uetrs: &[Uetr]) -> Result<Vec<ReceivedProposal>> {
        let statement = "SELECT proposal, rejection_reason FROM tilbury_received_proposals
            WHERE uetr = ANY($1::uuid[]) AND rejection_reason IS NULL";
        let uetrs = Vec::from_iter(uetrs.iter().map(Uetr::to_string));
        self.0.run_statement(statement, &[(&uetrs, Type::TEXT_ARRAY)]).await?.iter().map(parse_row).collect()
    }

    /// Stores `proposal` unless its sender's UETR has a row, and returns the row.
    pub(crate) async fn insert_proposal(&self, proposal: &ReceivedProposal) -> Result<ReceivedProposal> {
        let statement =
            "INSERT INTO tilbury_received_proposals AS stored (uetr, debtor_agent, proposal, rejection_reason)
            VALUES ($1::uuid, $2, $3, $4) ON CONFLICT (uetr, debtor_agent)
            DO UPDATE SET rejection_reason = stored.rejection_reason RETURNING proposal, rejection_reason";
        let parameters: [Parameter; _] = [
            (&proposal.request.proposal.uetr.to_string(), Type::TEXT),
            (&proposal.request.debtor_agent.as_str(), Type::TEXT),
            (&format_column(&proposal.signed), Type::TEXT),
            (&proposal.rejection_reason.map(String::from), Type::TEXT),
        ];
        parse_row(self.0.run_statement(statement, &parameters).await?.first().ok_or_else(describe_damage)?)
    }

    /// Gives each receipt of `candidates` its match, unless the receipt has a row or another receipt has that match. Returns
    /// the stored matches of those receipts.
    pub(crate) async fn store_matches(
        &self,
        candidates: &[(TransactionId, Option<String>)],
    ) -> Result<HashMap<TransactionId, String>> {
        let receipt_ids = Vec::from_iter(candidates.iter().map(|(id, _)| id.to_string()));
        let matches = Vec::from_iter(candidates.iter().map(|(_, name)| name.as_deref()));
        // A receipt that loses its match to another one gets no row, and can never get that match.
        let statement = "INSERT INTO tilbury_receipt_matches SELECT * FROM unnest($1, $2) AS batch (receipt_id, match)
            ORDER BY match, receipt_id ON CONFLICT DO NOTHING";
        self.0.run_statement(statement, &[(&receipt_ids, Type::TEXT_ARRAY), (&matches, Type::TEXT_ARRAY)]).await?;
        // Only a second statement sees the rows for whose commit the first has waited.
        let statement =
            "SELECT receipt_id, match FROM tilbury_receipt_matches WHERE receipt_id = ANY($1) AND match IS NOT NULL";
        let rows = self.0.run_statement(statement, &[(&receipt_ids, Type::TEXT_ARRAY)]).await?;
        rows.iter().map(|row| Ok((parse_receipt_id(row)?, row.get(1)))).collect()
    }

    /// Returns the receipt that has the match `name`.
    pub(crate) async fn find_matched_receipt(&self, name: &str) -> Result<Option<TransactionId>> {
        let statement = "SELECT receipt_id FROM tilbury_receipt_matches WHERE match = $1";
        self.0.run_statement(statement, &[(&name, Type::TEXT)]).await?.first().map(parse_receipt_id).transpose()
    }
}

fn parse_receipt_id(row: &Row) -> Result<TransactionId> {
    row.get::<_, &str>(0).parse().map_err(|_| describe_damage())
}
