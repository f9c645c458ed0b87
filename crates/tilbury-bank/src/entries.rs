//! What each received transfer means, and its return.
//!
//! A receipt is matched when a replica first reads it, and that result is stored. So every replica and every later read
//! agree, no task follows the account, and the back end's position in the feed is the only cursor.

use std::collections::HashMap;

use axum::http::StatusCode;
use tilbury_payer::{FinalReceipt, OrderId};
use tilbury_service::{
    ReasonCode, Result, ReturnOutcome, ReturnRequest, ServiceError, load_asset, require_receipt, resolve_customer,
    return_receipt, send_return,
};
use tilbury_types::{TransactionId, Transfer};

use crate::bank::Bank;
use crate::directory::Role;
use crate::identifiers::{Bic, Uetr};
use crate::messages::ProposalRequest;
use crate::payment::Entry;
use crate::reference::{PaymentReference, decrypt_reason};
use crate::store::{ReceivedProposal, SentPayment};

fn format_credit_match(debtor_agent: &Bic, uetr: Uetr) -> String {
    format!("credit {debtor_agent} {uetr}")
}

/// The rows that the references of some receipts name.
#[derive(Default)]
struct NamedRows {
    acceptances: HashMap<Uetr, Vec<ReceivedProposal>>,
    sent_payments: HashMap<Uetr, SentPayment>,
}

impl NamedRows {
    /// Returns the accepted proposal whose hash is in `reference`, if `receipt` comes from its payer.
    fn find_acceptance(&self, receipt: &FinalReceipt, reference: PaymentReference) -> Option<&ProposalRequest> {
        let mut requests = self.acceptances.get(&reference.get_uetr())?.iter().map(|stored| &stored.request);
        requests.find(|it| it.to_reference() == reference && it.proposal.payer_account == receipt.receipt.sender)
    }
}

impl Bank {
    /// Returns the transfer of `receipt` if that has paid this participant's account.
    fn find_received_transfer<'a>(&self, receipt: &'a FinalReceipt) -> Option<&'a Transfer> {
        let (transfer, _) = receipt.receipt.get_payment()?;
        (transfer.recipient == self.0.payer.get_account()).then_some(transfer)
    }

    fn find_reference(&self, receipt: &FinalReceipt) -> Option<PaymentReference> {
        PaymentReference::parse(&self.find_received_transfer(receipt)?.reference)
    }

    async fn fetch_named_rows(&self, receipts: &[FinalReceipt]) -> Result<NamedRows> {
        let mut credit_uetrs = Vec::new();
        let mut return_uetrs = Vec::new();
        for receipt in receipts {
            match self.find_reference(receipt) {
                Some(PaymentReference::Payment(uetr, _)) => credit_uetrs.push(uetr),
                Some(PaymentReference::Return(uetr, _)) => return_uetrs.push(uetr),
                Some(PaymentReference::Price(_)) | None => continue,
            }
            load_asset(&self.0.payer, receipt.receipt.get_fee_asset()).await?;
        }
        let mut rows = NamedRows::default();
        if !credit_uetrs.is_empty() {
            for stored in self.0.store.received.find_acceptances(&credit_uetrs).await? {
                rows.acceptances.entry(stored.request.proposal.uetr).or_default().push(stored);
            }
        }
        if !return_uetrs.is_empty() {
            let payments = self.0.store.sent.find_payments(&return_uetrs).await?;
            rows.sent_payments.extend(payments.into_iter().map(|row| (row.request.proposal.uetr, row)));
        }
        Ok(rows)
    }

    /// Returns the entry that `receipt` is unless another receipt has come first, with the name of that match.
    fn find_candidate(&self, rows: &NamedRows, receipt: &FinalReceipt) -> Option<(String, Entry)> {
        let transfer = self.find_received_transfer(receipt)?;
        let amount = self.format_money(transfer.asset, transfer.amount);
        match PaymentReference::parse(&transfer.reference)? {
            reference @ PaymentReference::Payment(uetr, _) => {
                let ProposalRequest { proposal, debtor_agent, .. } = rows.find_acceptance(receipt, reference)?;
                let deadline_s = OrderId::parse(&proposal.order_id).get_deadline_s()?;
                let is_match = transfer.recipient == proposal.receiver_account
                    && amount == proposal.payment.amount
                    && receipt.timestamp_ms / 1000 <= deadline_s.into();
                let entry =
                    Entry::Credit { uetr, debtor_agent: debtor_agent.clone(), payment: proposal.payment.clone() };
                is_match.then(|| (format_credit_match(debtor_agent, uetr), entry))
            }
            PaymentReference::Return(uetr, encrypted_reason) => {
                // The row's decision does not matter: after a restore, that of a paid exchange can be to cancel.
                let request = &rows.sent_payments.get(&uetr)?.request;
                let is_match = receipt.receipt.sender == request.proposal.receiver_account
                    && amount == request.proposal.payment.amount;
                let reason = decrypt_reason(encrypted_reason, &request.salt)?;
                let entry = Entry::Return { uetr, reason, payment: request.proposal.payment.clone() };
                is_match.then(|| (format!("return {uetr}"), entry))
            }
            PaymentReference::Price(_) => None,
        }
    }

    async fn match_receipts(&self, rows: &NamedRows, receipts: &[FinalReceipt]) -> Result<Vec<Option<Entry>>> {
        let candidates = Vec::from_iter(receipts.iter().map(|receipt| self.find_candidate(rows, receipt)));
        // An unmatched receipt is stored too. Otherwise a later acceptance could credit it after it has been returned.
        let named_receipts = receipts.iter().zip(&candidates).filter(|(it, _)| self.find_reference(it).is_some());
        let proposed_matches = Vec::from_iter(
            named_receipts.map(|(it, candidate)| (it.receipt.id, candidate.as_ref().map(|(name, _)| name.clone()))),
        );
        let stored_matches = match proposed_matches.is_empty() {
            true => HashMap::new(),
            false => self.0.store.received.store_matches(&proposed_matches).await?,
        };
        let select_entry = |(receipt, candidate): (&FinalReceipt, Option<(String, Entry)>)| {
            self.find_received_transfer(receipt)?;
            let candidate = candidate.filter(|(name, _)| stored_matches.get(&receipt.receipt.id) == Some(name));
            Some(candidate.map_or(Entry::Unmatched, |(_, entry)| entry))
        };
        Ok(receipts.iter().zip(candidates).map(select_entry).collect())
    }

    /// Returns the entry of each of the verified `receipts`, or `None` for one that has not paid this bank's account. A dealer
    /// has no entries.
    ///
    /// # Errors
    /// Returns [`ServiceError`] if the database fails.
    pub async fn classify_receipts(&self, receipts: &[FinalReceipt]) -> Result<Vec<Option<Entry>>> {
        match self.0.role {
            Role::Bank => self.match_receipts(&self.fetch_named_rows(receipts).await?, receipts).await,
            Role::Dealer => Ok(vec![None; receipts.len()]),
        }
    }

    /// Returns the received transfer `id`, matched or not, to the account that it was made for. That happens at most once.
    ///
    /// # Errors
    /// Returns [`ServiceError`]. Repeating the call is safe.
    pub async fn return_transfer(&self, id: &TransactionId, request: ReturnRequest) -> Result<ReturnOutcome> {
        let payer = &self.0.payer;
        let receipts = [require_receipt(payer, id).await?];
        let rows = self.fetch_named_rows(&receipts).await?;
        let entry = self.match_receipts(&rows, &receipts).await?.pop().flatten();
        let [receipt] = &receipts;
        let Some(reference @ PaymentReference::Payment(uetr, _)) = self.find_reference(receipt) else {
            return return_receipt(payer, receipt, request).await;
        };
        let (to, reason, reference) = match (entry, rows.find_acceptance(receipt, reference)) {
            (Some(Entry::Credit { .. }), Some(ProposalRequest { proposal, salt, .. })) => {
                let to = proposal.sender_account;
                if request.to.is_some_and(|requested_account| requested_account != to) {
                    let message = format!("`to` must be {to}, the account of the debtor's institution");
                    return Err(ServiceError::from_invalid_input(message));
                }
                (to, request.reason, PaymentReference::for_return(uetr, request.reason, salt))
            }
            // A restore has lost the acceptance. The sender's row can still name the debtor.
            _ if !rows.acceptances.contains_key(&uetr) => {
                let to = resolve_customer(payer, receipt, &request).await?;
                (to, ReasonCode::NOT_SPECIFIED, PaymentReference::Return(uetr, None))
            }
            // It is a second or an inexact transfer, whose return must not look like that of the payment.
            _ => return return_receipt(payer, receipt, request).await,
        };
        send_return(payer, receipt, to, reason, reference.to_bytes()).await
    }

    /// Returns the receipt that has credited the payment `uetr` of `debtor_agent`.
    ///
    /// # Errors
    /// Returns [`ServiceError`], with the code `not_found` if no replica has reported such a credit.
    pub async fn find_credit(&self, debtor_agent: &Bic, uetr: Uetr) -> Result<FinalReceipt> {
        let id = self.0.store.received.find_matched_receipt(&format_credit_match(debtor_agent, uetr)).await?;
        let id = id.ok_or_else(|| {
            let message = format!("the feed has reported no credit of {debtor_agent} with this UETR");
            ServiceError::new(StatusCode::NOT_FOUND, "not_found", message)
        })?;
        require_receipt(&self.0.payer, &id).await
    }
}
