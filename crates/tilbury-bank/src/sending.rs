//! The sender's states. A payment's row gets a proposal, then a decision, then an outcome, each once.
//!
//! The proposal fixes the only order ID under which any replica pays, and the ledger executes that ID once. A transfer is
//! signed only after the decision is stored, so a stored rejection excludes it. Every other outcome is the ledger's.

use std::time::Duration;

use axum::http::StatusCode;
use tilbury_client::get_unix_time_ms;
use tilbury_payer::{FinalReceipt, OrderError, OrderId, OrderOptions, PayError, Quote, QuoteError};
use tilbury_service::{Result, ServiceError};
use tilbury_types::{Leg, ReceiptDetail, ResultCode};

use crate::bank::Bank;
use crate::identifiers::Uetr;
use crate::messages::ProposalRequest;
use crate::payment::{Payment, PaymentOutcome, PaymentStatus};
use crate::peers::REPLY_TIMEOUT;
use crate::reference::PaymentReference;
use crate::store::{Decision, SentPayment};

/// The number of times that one request proposes: once, and again after it has recovered an earlier proposal.
const MAX_PROPOSAL_COUNT: usize = 2;
/// Time for which the end of an undecided payment waits for its receiver, which reports an earlier proposal without its hook.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(3);

fn describe_conflict(message: impl std::fmt::Display) -> ServiceError {
    ServiceError::new(StatusCode::CONFLICT, "conflict", message)
}

fn has_expired(request: &ProposalRequest) -> bool {
    let deadline_s = OrderId::parse(&request.proposal.order_id).get_deadline_s();
    deadline_s.is_some_and(|deadline_s| u64::from(deadline_s) < get_unix_time_ms() / 1000)
}

/// Returns whether a payment may end unpaid although `error` has prevented its decision. The receiver's silence must not
/// block it for ever, but the two other errors can follow a reply that names an earlier order.
fn permits_closing(error: &ServiceError) -> bool {
    !matches!(error.get_code(), "earlier_order" | "database_unavailable")
}

/// Returns the ledger's `outcome`, with the reason of the service's own `decision` to cancel the order.
fn add_reason(outcome: PaymentOutcome, decision: Option<&Decision>) -> PaymentOutcome {
    match decision {
        Some(Decision::Cancel { reason, .. }) if outcome.status != PaymentStatus::Paid => {
            PaymentOutcome { reason: Some(*reason), ..outcome }
        }
        _ => outcome,
    }
}

impl Bank {
    /// Fails if another account has proposed `request`. This account's ledger entries would not refuse its order ID.
    fn check_sender(&self, request: &ProposalRequest) -> Result<()> {
        let account = request.proposal.sender_account;
        if account == self.0.payer.get_account() {
            return Ok(());
        }
        let message =
            format!("the payment is one of account {account}; repeat the request at a service of that account");
        Err(ServiceError::new(StatusCode::CONFLICT, "earlier_order", message))
    }

    /// Returns what `receipt`, which the order ID of `request` has, proves about the payment.
    async fn describe_receipt(&self, request: &ProposalRequest, receipt: &FinalReceipt) -> Result<PaymentOutcome> {
        let FinalReceipt { receipt, timestamp_ms, .. } = receipt;
        let proposal = &request.proposal;
        let mut outcome = PaymentOutcome::new(proposal.uetr, PaymentStatus::Cancelled, None);
        outcome.receipt_id = Some(receipt.id);
        outcome.timestamp_ms = Some(*timestamp_ms);
        if receipt.code == ResultCode::CANCELLED {
            return Ok(outcome);
        }
        let expected_transfer = self.build_transfer(request).await?;
        let is_expected = |transfer: &tilbury_types::Transfer| match proposal.payment.exchange {
            None => *transfer == expected_transfer,
            // The service signs a price only in an atomic transaction with the expected transfer.
            Some(_) => {
                transfer.recipient == proposal.payer_account
                    && transfer.reference == PaymentReference::Price(proposal.uetr).into()
            }
        };
        match (&receipt.detail, receipt.code) {
            (ReceiptDetail::Transfer { transfer, .. }, ResultCode::SUCCESS) if is_expected(transfer) => {
                outcome.status = PaymentStatus::Paid;
                outcome.debit = Some(self.format_money(transfer.asset, transfer.amount));
            }
            (_, code) if !code.is_effective() => {
                outcome.status = PaymentStatus::Failed;
                outcome.result = Some(code.to_string());
            }
            _ => {
                return Err(describe_conflict(format_args!(
                    "another order has used the ID, with receipt {}",
                    receipt.id
                )));
            }
        }
        Ok(outcome)
    }

    /// Returns what the engine's `result` for the order of `request` proves.
    async fn describe_result(
        &self,
        request: &ProposalRequest,
        result: std::result::Result<FinalReceipt, PayError>,
    ) -> Result<PaymentOutcome> {
        match result {
            Ok(receipt) => self.describe_receipt(request, &receipt).await,
            Err(PayError::Order(OrderError::Cancelled(id))) => {
                self.describe_receipt(request, &self.0.payer.fetch_receipt(&id).await?).await
            }
            Err(PayError::Order(OrderError::Expired(_))) => {
                Ok(PaymentOutcome::new(request.proposal.uetr, PaymentStatus::Expired, None))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the outcome that the order of `request` has, after cancelling it if it has none. It never pays.
    async fn close_order(&self, request: &ProposalRequest) -> Result<PaymentOutcome> {
        let payment = &request.proposal.payment;
        let paid_amount = payment.exchange.as_ref().map_or(&payment.amount, |exchange| &exchange.max_price);
        let (fee_asset, _) = self.parse_money(paid_amount).await?;
        let result = Box::pin(self.0.payer.cancel_order(&request.proposal.order_id, fee_asset)).await;
        self.describe_result(request, result).await
    }

    async fn execute_exchange(&self, request: &ProposalRequest, quote: &Quote) -> Result<PaymentOutcome> {
        match self.0.payer.accept_quote(quote, None, None).await {
            // In each of these cases the quote has executed, or never can. The order's own receipt has the outcome.
            Ok(_)
            | Err(
                PayError::Failed(..)
                | PayError::Order(OrderError::Cancelled(_) | OrderError::Expired(_) | OrderError::OtherContent(_))
                | PayError::Quote(QuoteError::QuoteExpired(_) | QuoteError::QuoteRefused(_) | QuoteError::OtherQuote(..)),
            ) => self.close_order(request).await,
            Err(error) => Err(error.into()),
        }
    }

    async fn execute_decision(&self, request: &ProposalRequest, decision: &Decision) -> Result<PaymentOutcome> {
        match decision {
            Decision::Transfer { .. } => {
                let leg = Leg::Transfer(self.build_transfer(request).await?);
                let result = self.0.payer.execute_order(&request.proposal.order_id, leg, OrderOptions::default()).await;
                self.describe_result(request, result).await
            }
            Decision::Exchange { quote, .. } => Box::pin(self.execute_exchange(request, quote)).await,
            // Before a restore of the table, the same order can have had a quote. Only the ledger knows.
            Decision::Cancel { .. } => Ok(add_reason(self.close_order(request).await?, Some(decision))),
            Decision::Reject { reason, .. } => {
                Ok(PaymentOutcome::new(request.proposal.uetr, PaymentStatus::Rejected, Some(*reason)))
            }
        }
    }

    async fn store_outcome(&self, request: &ProposalRequest, outcome: PaymentOutcome) -> Result<PaymentOutcome> {
        self.0.store.outcomes.store_outcome(&request.proposal.order_id, &outcome).await
    }

    async fn find_row(&self, uetr: Uetr) -> Result<Option<SentPayment>> {
        Ok(self.0.store.sent.find_payments(&[uetr]).await?.pop())
    }

    /// Pays `payment` unless `uetr` has an outcome, and returns the outcome. If the call is dropped, it can still be paid.
    ///
    /// # Errors
    /// Returns [`ServiceError`], with the code `conflict` if `uetr` has other content. No error proves that it is unpaid.
    pub async fn send_payment(&self, uetr: Uetr, mut payment: Payment) -> Result<PaymentOutcome> {
        payment.amount = self.normalize_money(&payment.amount).await?;
        if let Some(exchange) = &mut payment.exchange {
            exchange.max_price = self.normalize_money(&exchange.max_price).await?;
        }
        let mut row = match self.build_proposal(uetr, &payment) {
            Ok(request) => self.0.store.sent.insert_payment(&request).await?,
            // A payment keeps its answer when the directory expires, or drops its receiver.
            Err(error) => self.find_row(uetr).await?.ok_or(error)?,
        };
        for _ in 0..=MAX_PROPOSAL_COUNT {
            let SentPayment { request, decision, outcome } = row;
            if request.proposal.payment != payment {
                return Err(describe_conflict("the UETR belongs to a payment with other content"));
            }
            if let Some(outcome) = outcome {
                return Ok(outcome);
            }
            self.check_sender(&request)?;
            if let Some(decision) = decision {
                return self.store_outcome(&request, self.execute_decision(&request, &decision).await?).await;
            }
            let is_expired = has_expired(&request);
            row = match self.decide_payment(&request, if is_expired { CLOSING_TIMEOUT } else { REPLY_TIMEOUT }).await {
                Ok(row) => row,
                Err(error) if is_expired && permits_closing(&error) => {
                    return self.store_outcome(&request, self.close_order(&request).await?).await;
                }
                Err(error) => return Err(error),
            };
        }
        Err(describe_conflict("the receiver keeps reporting another proposal with this UETR"))
    }

    async fn require_row(&self, uetr: Uetr) -> Result<SentPayment> {
        self.find_row(uetr).await?.ok_or_else(|| {
            let message = "the database has no payment with this UETR, but a request for it can still arrive";
            ServiceError::new(StatusCode::NOT_FOUND, "not_found", message)
        })
    }

    /// Returns the outcome of the payment `uetr`, or `None` if none is known yet. It sends nothing.
    ///
    /// # Errors
    /// Returns [`ServiceError`], with the code `not_found` if the database lacks `uetr`.
    pub async fn find_payment(&self, uetr: Uetr) -> Result<Option<PaymentOutcome>> {
        let SentPayment { request, decision, outcome } = self.require_row(uetr).await?;
        if outcome.is_some() {
            return Ok(outcome);
        }
        self.check_sender(&request)?;
        // A replica can have been killed before it stored the outcome.
        let outcome = match &decision {
            Some(decision @ Decision::Reject { .. }) => self.execute_decision(&request, decision).await?,
            _ => match self.0.payer.find_order(&request.proposal.order_id).await? {
                Some(receipt) => add_reason(self.describe_receipt(&request, &receipt).await?, decision.as_ref()),
                None => return Ok(None),
            },
        };
        self.store_outcome(&request, outcome).await.map(Some)
    }

    /// Makes sure that the payment `uetr` pays nothing from now on, and returns its outcome, which can be `paid`.
    ///
    /// # Errors
    /// As [`Self::find_payment`].
    pub async fn cancel_payment(&self, uetr: Uetr) -> Result<PaymentOutcome> {
        let mut row = self.require_row(uetr).await?;
        if row.decision.is_none() && row.outcome.is_none() {
            self.check_sender(&row.request)?;
            // After a restore, only the receiver knows that an earlier order ID has paid the UETR.
            match self.decide_payment(&row.request, CLOSING_TIMEOUT).await {
                Ok(decided_row) => row = decided_row,
                Err(error) if !permits_closing(&error) => return Err(error),
                Err(_) => {}
            }
        }
        let SentPayment { request, decision, outcome } = row;
        if let Some(outcome) = outcome {
            return Ok(outcome);
        }
        self.check_sender(&request)?;
        let outcome = match decision {
            Some(decision @ (Decision::Reject { .. } | Decision::Cancel { .. })) => {
                self.execute_decision(&request, &decision).await?
            }
            _ => self.close_order(&request).await?,
        };
        self.store_outcome(&request, outcome).await
    }
}
