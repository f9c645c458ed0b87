//! The sender's requests to other participants: a look-up, and the proposal and the quote that decide a payment.

use std::convert::Infallible;
use std::time::Duration;

use axum::http::StatusCode;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use serde::Serialize;
use tilbury_client::get_unix_time_ms;
use tilbury_payer::{OrderId, Quote, QuoteTerms};
use tilbury_service::{ReasonCode, Result, ServiceError};
use tilbury_types::{Address, AssetId, Lane, Transfer};
use utoipa::ToSchema;

use crate::bank::Bank;
use crate::directory::Role;
use crate::identifiers::{Bic, Uetr};
use crate::messages::{Beneficiary, Proposal, ProposalRequest, QuoteRequest, ReplyBody, Request, RequestBody};
use crate::payment::{AccountId, Exchange, Payment};
use crate::peers::{Peer, Peers, REPLY_TIMEOUT};
use crate::reference::PaymentReference;
use crate::signed::{Signable, Signed};
use crate::store::{Decision, SentPayment};

/// A bank's signed answer to a look-up. It reserves and promises nothing.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum LookupOutcome {
    /// The account exists.
    Found(Beneficiary),
    /// The account is unknown or closed, or the bank does not disclose it.
    Rejected {
        /// The bank's reason.
        reason: ReasonCode,
    },
}

/// Fails unless the account that a proposal names is still the one of `peer`.
fn check_account(peer: &Peer, account: Address) -> Result<()> {
    if peer.participant.account == account {
        return Ok(());
    }
    let message = format!("the account of {} has changed since the proposal; cancel the payment", peer.participant.bic);
    Err(ServiceError::new(StatusCode::CONFLICT, "directory_changed", message))
}

/// Returns whether `terms`, which the dealer has written, exchange `price_asset` for `payout` and do nothing else.
fn has_expected_terms(terms: &QuoteTerms, proposal: &Proposal, price_asset: AssetId, payout: &Transfer) -> bool {
    let expected_payment = Transfer {
        recipient: proposal.payer_account,
        lane: Lane(0),
        asset: price_asset,
        amount: terms.payment.amount,
        reference: PaymentReference::Price(proposal.uetr).into(),
    };
    terms.customer == proposal.sender_account
        && terms.order == proposal.order_id
        && terms.payment == expected_payment
        && terms.payout.as_ref() == Some(payout)
        && terms.commission.is_none()
}

impl Bank {
    /// Asks the bank `agent` who holds `account`.
    ///
    /// # Errors
    /// Returns [`ServiceError`] if that bank is not listed, or gives no signed answer.
    pub async fn look_up_beneficiary(&self, agent: &Bic, account: AccountId) -> Result<LookupOutcome> {
        let peers = self.get_peers_as(Role::Bank)?;
        let peer = peers.get_peer(agent, Role::Bank)?;
        let request = self.build_request(agent, RequestBody::Lookup(account)).to_json();
        match peer.send_request(&request, &self.0.message_key, REPLY_TIMEOUT).await?.0 {
            ReplyBody::Beneficiary(beneficiary) => Ok(LookupOutcome::Found(beneficiary)),
            ReplyBody::Rejected(reason) => Ok(LookupOutcome::Rejected { reason }),
            _ => Err(peer.describe_failure("its reply is not one to a look-up")),
        }
    }

    /// Returns a proposal of `payment` with a new order ID and salt, and the accounts of the current directory.
    pub(crate) fn build_proposal(&self, uetr: Uetr, payment: &Payment) -> Result<ProposalRequest> {
        if payment.creditor_agent == self.0.bic {
            return Err(ServiceError::from_invalid_input("creditor_agent is this institution"));
        }
        let peers = self.get_peers_as(Role::Bank)?;
        let sender_account = self.0.payer.get_account();
        let payer_account = match &payment.exchange {
            Some(exchange) => peers.get_peer(&exchange.dealer, Role::Dealer)?.participant.account,
            None => sender_account,
        };
        let proposal = Proposal {
            uetr,
            order_id: OrderId::generate(get_unix_time_ms(), &rand::random()).as_str().into(),
            payment: payment.clone(),
            sender_account,
            payer_account,
            receiver_account: peers.get_peer(&payment.creditor_agent, Role::Bank)?.participant.account,
        };
        let json = self.build_request(&payment.creditor_agent, RequestBody::Proposal(proposal.into())).to_json();
        // Only a caller in Rust can build a payment that its own parser refuses.
        ProposalRequest::parse(json).ok_or_else(|| ServiceError::from_invalid_input("an address has too many lines"))
    }

    /// Returns the transfer that the receiver of `request` must get.
    pub(crate) async fn build_transfer(&self, request: &ProposalRequest) -> Result<Transfer> {
        let (asset, amount) = self.parse_money(&request.proposal.payment.amount).await?;
        let reference = request.to_reference().into();
        Ok(Transfer { recipient: request.proposal.receiver_account, lane: Lane(0), asset, amount, reference })
    }

    /// Returns the dealer's quote for `request`, or the reason why there is no acceptable one.
    async fn fetch_quote(
        &self,
        peers: &Peers,
        request: &ProposalRequest,
        exchange: &Exchange,
        timeout: Duration,
    ) -> Result<std::result::Result<Box<Quote>, ReasonCode>> {
        let proposal = &request.proposal;
        let dealer = peers.get_peer(&exchange.dealer, Role::Dealer)?;
        check_account(dealer, proposal.payer_account)?;
        let body = RequestBody::Quote(QuoteRequest {
            uetr: proposal.uetr,
            order_id: proposal.order_id.clone(),
            proposal_hash: request.hash,
            creditor_agent: proposal.payment.creditor_agent.clone(),
            amount: proposal.payment.amount.clone(),
            price_asset: exchange.max_price.asset.clone(),
        });
        let json = self.build_request(&exchange.dealer, body).to_json();
        let quote = match dealer.send_request(&json, &self.0.message_key, timeout).await?.0 {
            ReplyBody::Quote(quote) => quote,
            ReplyBody::Rejected(reason) => return Ok(Err(reason)),
            _ => return Err(dealer.describe_failure("its reply is not one to a request for a quote")),
        };
        let terms = quote.get_terms();
        let (price_asset, max_price) = self.parse_money(&exchange.max_price).await?;
        let is_expected = quote.verify(self.get_chain_id()).is_ok()
            && quote.get_dealer() == proposal.payer_account
            && has_expected_terms(terms, proposal, price_asset, &self.build_transfer(request).await?);
        if !is_expected {
            return Err(dealer.describe_failure("its quote has other terms than the request"));
        }
        Ok(if terms.payment.amount <= max_price { Ok(quote) } else { Err(ReasonCode::AMOUNT_NOT_ALLOWED) })
    }

    /// Replaces `request` with the proposal `signed` of the same UETR, which a restore has removed from the table. The
    /// payment then continues under its first order ID, which the ledger executes once.
    async fn recover_proposal(&self, peers: &Peers, request: &ProposalRequest, signed: Signed) -> Result<SentPayment> {
        let own_keys = &peers.get_peer(&self.0.bic, Role::Bank)?.participant.message_keys;
        let is_own = signed.is_signed_by::<Request>(own_keys);
        let earlier_request = ProposalRequest::parse(signed.content).filter(|earlier| {
            is_own
                && earlier.debtor_agent == self.0.bic
                && earlier.proposal.uetr == request.proposal.uetr
                && earlier.proposal.order_id != request.proposal.order_id
        });
        let Some(earlier_request) = earlier_request else {
            let message = "the receiver reports an earlier proposal with this UETR, whose key the directory no longer \
                lists. It may be paid; look for the UETR in the account's statement";
            return Err(ServiceError::new(StatusCode::CONFLICT, "earlier_order", message));
        };
        self.0.store.sent.replace_proposal(request, &earlier_request).await
    }

    /// Asks the receiver and any dealer at the same time, stores the first decision that any replica reaches, and returns the
    /// payment's row. That row has another proposal if the receiver knows an earlier one.
    pub(crate) async fn decide_payment(&self, request: &ProposalRequest, timeout: Duration) -> Result<SentPayment> {
        let peers = self.get_peers_as(Role::Bank)?;
        let payment = &request.proposal.payment;
        let receiver = peers.get_peer(&payment.creditor_agent, Role::Bank)?;
        check_account(receiver, request.proposal.receiver_account)?;
        let quote =
            payment.exchange.as_ref().map(|exchange| self.fetch_quote(&peers, request, exchange, timeout).boxed());
        let quote = OptionFuture::from(quote).shared();
        // Only an acceptance waits for the dealer.
        let reply = tokio::select! {
            reply = receiver.send_request(&request.json, &self.0.message_key, timeout) => reply,
            never = quote.clone().then(|_| std::future::pending::<Infallible>()) => match never {},
        };
        let decision = match reply? {
            (ReplyBody::Rejected(reason), reply) => Decision::Reject { reply, reason },
            (ReplyBody::Accepted, reply) => match quote.await.transpose()? {
                None => Decision::Transfer { reply },
                Some(Ok(quote)) => Decision::Exchange { reply, quote },
                Some(Err(reason)) => Decision::Cancel { reply, reason },
            },
            (ReplyBody::EarlierProposal(signed), _) => return self.recover_proposal(&peers, request, signed).await,
            _ => return Err(receiver.describe_failure("its reply is not one to a proposal")),
        };
        self.0.store.sent.store_decision(request, &decision).await
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tilbury_types::{Amount, Hash, Reference};

    use super::*;

    #[test]
    fn quote_with_any_other_term_is_refused() {
        let [sender, dealer, receiver] = [1, 2, 3].map(|byte| Address([byte; 32]));
        let party = json!({ "name": "A", "account": { "other": "1" } });
        let proposal: Proposal = serde_json::from_value(json!({
            "uetr": "eb6305c9-1f7f-49de-aed0-16487c27b42d", "order_id": "order",
            "sender_account": sender, "payer_account": dealer, "receiver_account": receiver,
            "payment": {
                "debtor": party, "creditor": party, "creditor_agent": "BETADEFF",
                "amount": { "asset": "EUR", "value": "0.90" },
            },
        }))
        .unwrap();
        let reference = PaymentReference::for_payment(proposal.uetr, &Hash([4; 32])).into();
        let payout = Transfer { recipient: receiver, lane: Lane(0), asset: AssetId(2), amount: Amount(90), reference };
        let reference = PaymentReference::Price(proposal.uetr).into();
        let valid_terms = QuoteTerms {
            customer: sender,
            order: "order".into(),
            payment: Transfer { recipient: dealer, lane: Lane(0), asset: AssetId(1), amount: Amount(99), reference },
            payout: Some(payout.clone()),
            commission: None,
            expiry_ms: 0,
            deadline_s: None,
        };
        assert!(has_expected_terms(&valid_terms, &proposal, AssetId(1), &payout));
        let edits: [fn(&mut QuoteTerms); _] = [
            |terms| terms.customer = Address([9; 32]),
            |terms| terms.order = "another order".into(),
            |terms| terms.payment.asset = AssetId(3),
            |terms| terms.payment.recipient = Address([9; 32]),
            |terms| terms.payment.reference = Reference::None,
            |terms| terms.payout = None,
            |terms| terms.payout.as_mut().unwrap().amount = Amount(89),
            |terms| terms.payout.as_mut().unwrap().recipient = Address([9; 32]),
            |terms| terms.payout.as_mut().unwrap().reference = Reference::None,
            |terms| terms.commission = Some(terms.payment.clone()),
        ];
        for (index, edit_terms) in edits.into_iter().enumerate() {
            let mut terms = valid_terms.clone();
            edit_terms(&mut terms);
            assert!(!has_expected_terms(&terms, &proposal, AssetId(1), &payout), "edit {index}");
        }
    }
}
