//! The listener for other participants. It answers look-ups, proposals and requests for quotes, and moves no money.

use std::io;
use std::num::NonZeroU32;
use std::sync::LazyLock;
use std::time::Instant;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use tilbury_client::get_unix_time_ms;
use tilbury_payer::{OrderId, QuoteTerms};
use tilbury_service::{Result, ServiceError, parse_amount, resolve_asset};
use tilbury_types::{Hash, Lane, Transfer};
use tokio::net::TcpListener;

use crate::bank::Bank;
use crate::directory::{Participant, Role};
use crate::hook::{self, Acceptance, Answer, Price, Question, ask_hook};
use crate::messages::{MAX_REQUEST_SIZE, ProposalRequest, QuoteRequest, Reply, ReplyBody, Request, RequestBody};
use crate::payment::AccountId;
use crate::reference::PaymentReference;
use crate::signed::{Signable, Signed};
use crate::store::ReceivedProposal;

/// The time for which a dealer's quote is firm.
const QUOTE_LIFETIME_MS: u64 = 120_000;
/// The longest time for which an acceptance can last: an order ID's ten minutes, and five for the sender's clock.
const MAX_ACCEPTANCE_LIFETIME_S: u64 = 15 * 60;

/// A failed hook or database fails every request, and one line per second says so.
static WARNING_LIMITER: LazyLock<DefaultDirectRateLimiter> =
    LazyLock::new(|| RateLimiter::direct(Quota::per_second(NonZeroU32::MIN)));

fn check_condition(is_valid: bool, message: &str) -> Result<()> {
    if is_valid { Ok(()) } else { Err(ServiceError::from_invalid_input(message)) }
}

/// Fails unless `order_id` is a UUIDv7 that can execute now, and not for much longer.
fn check_order_id(order_id: &str) -> Result<()> {
    let now_s = get_unix_time_ms() / 1000;
    let deadline_s = OrderId::parse(order_id).get_deadline_s().map(u64::from);
    let is_current = deadline_s.is_some_and(|it| (now_s..=now_s + MAX_ACCEPTANCE_LIFETIME_S).contains(&it));
    check_condition(is_current, "order_id has expired, or is no UUIDv7 of the present time")
}

/// Logs a failure of this participant, and returns an error that tells another one nothing about its internals.
fn hide_own_failure(error: ServiceError) -> ServiceError {
    if error.get_status().is_client_error() {
        return error;
    }
    if WARNING_LIMITER.check().is_ok() {
        tracing::warn!("cannot answer a participant: {error}");
    }
    ServiceError::new(error.get_status(), error.get_code(), error.get_code())
}

impl Bank {
    async fn answer_lookup(&self, sender: &Participant, hash: &Hash, account: &AccountId) -> Result<ReplyBody> {
        self.get_peers_as(Role::Bank)?;
        let question = Question::Lookup { debtor_agent: &sender.bic, account };
        Ok(match ask_hook(&self.0.hook, hash, &question).await? {
            Answer::Accepted(beneficiary) => ReplyBody::Beneficiary(beneficiary),
            Answer::Rejected { reason } => ReplyBody::Rejected(reason),
        })
    }

    /// Checks every field of `request` on which a credit or a return relies.
    async fn check_proposal(&self, sender: &Participant, request: &ProposalRequest) -> Result<()> {
        let proposal = &request.proposal;
        let payment = &proposal.payment;
        let peers = self.get_peers_as(Role::Bank)?;
        let payer_account = match &payment.exchange {
            Some(exchange) => peers.get_peer(&exchange.dealer, Role::Dealer)?.participant.account,
            None => sender.account,
        };
        let accounts = [proposal.sender_account, proposal.payer_account, proposal.receiver_account];
        let expected_accounts = [sender.account, payer_account, self.0.payer.get_account()];
        check_condition(accounts == expected_accounts, "the accounts are not those of the receiver's directory")?;
        check_condition(payment.creditor_agent == self.0.bic, "creditor_agent is another institution")?;
        check_condition(self.normalize_money(&payment.amount).await? == payment.amount, "amount is not canonical")?;
        check_order_id(&proposal.order_id)
    }

    /// Returns the first answer that any replica has stored for the sender's UETR. An acceptance is durable before it is sent.
    async fn answer_proposal(&self, sender: &Participant, signed: Signed) -> Result<ReplyBody> {
        let request = ProposalRequest::parse(signed.content.clone()).expect("the caller has parsed the proposal");
        let (hash, uetr) = (request.hash, request.proposal.uetr);
        let table = &self.0.store.received;
        let stored = match table.find_proposal(&sender.bic, uetr).await? {
            Some(stored) => stored,
            None => {
                self.check_proposal(sender, &request).await?;
                let question =
                    Question::Payment { debtor_agent: &sender.bic, uetr, payment: &request.proposal.payment };
                let rejection_reason = match ask_hook(&self.0.hook, &hash, &question).await? {
                    Answer::Accepted(Acceptance {}) => None,
                    Answer::Rejected { reason } => Some(reason),
                };
                table.insert_proposal(&ReceivedProposal { signed, request, rejection_reason }).await?
            }
        };
        Ok(match stored.rejection_reason {
            // A rejection would tell the sender that the UETR is unpaid.
            _ if stored.request.hash != hash => ReplyBody::EarlierProposal(stored.signed),
            Some(reason) => ReplyBody::Rejected(reason),
            None => ReplyBody::Accepted,
        })
    }

    async fn answer_quote_request(
        &self,
        sender: &Participant,
        hash: &Hash,
        request: QuoteRequest,
    ) -> Result<ReplyBody> {
        let QuoteRequest { uetr, order_id, proposal_hash, creditor_agent, amount, price_asset } = request;
        let payer = &self.0.payer;
        let recipient = self.get_peers_as(Role::Dealer)?.get_peer(&creditor_agent, Role::Bank)?.participant.account;
        check_order_id(&order_id)?;
        let (asset, units) = self.parse_money(&amount).await?;
        let price_asset = resolve_asset(payer, &price_asset).await?;
        let question = Question::Quote {
            debtor_agent: &sender.bic,
            uetr,
            creditor_agent: &creditor_agent,
            amount: &self.format_money(asset, units),
            price_asset: &self.format_money(price_asset, units).asset,
        };
        let price = match ask_hook(&self.0.hook, hash, &question).await? {
            Answer::Accepted(Price { price }) => parse_amount(payer, price_asset, &price)
                .map_err(|_| hook::describe_failure("its `price` is no decimal amount of `price_asset`"))?,
            Answer::Rejected { reason } => return Ok(ReplyBody::Rejected(reason)),
        };
        let build_transfer = |recipient, asset, amount, reference: PaymentReference| Transfer {
            recipient,
            lane: Lane(0),
            asset,
            amount,
            reference: reference.into(),
        };
        let terms = QuoteTerms {
            customer: sender.account,
            order: order_id,
            payment: build_transfer(payer.get_account(), price_asset, price, PaymentReference::Price(uetr)),
            payout: Some(build_transfer(recipient, asset, units, PaymentReference::for_payment(uetr, &proposal_hash))),
            commission: None,
            expiry_ms: get_unix_time_ms() + QUOTE_LIFETIME_MS,
            deadline_s: None,
        };
        // The cause can name the dealer's balance.
        let (quote, _) = payer.create_quote(terms).await.map_err(|error| {
            ServiceError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "quote_unavailable",
                format_args!("cannot quote: {error}"),
            )
        })?;
        Ok(ReplyBody::Quote(quote.into()))
    }

    async fn answer_request(&self, body: &[u8]) -> Result<Signed> {
        let malformed = |_| ServiceError::from_invalid_input("the body is no signed request of this release");
        let signed: Signed = serde_json::from_slice(body).map_err(malformed)?;
        let request: Request = signed.parse_content().map_err(malformed)?;
        let peers = self.get_peers();
        let sender = peers.get_peer(&request.from, Role::Bank)?;
        if !signed.is_signed_by::<Request>(&sender.participant.message_keys) {
            let message = "the request lacks the signature of a key that the receiver's directory lists";
            return Err(ServiceError::new(StatusCode::FORBIDDEN, "invalid_signature", message));
        }
        let is_for_self = request.to == self.0.bic && request.chain_id == self.get_chain_id();
        check_condition(is_for_self, "the request is for another participant or chain")?;
        let _permit = sender.incoming_permits.try_acquire().map_err(|_| {
            ServiceError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", "too many requests are unanswered")
        })?;
        let request_hash = Request::hash_json(&signed.content);
        let sender = &sender.participant;
        let body = match request.body {
            RequestBody::Lookup(account) => self.answer_lookup(sender, &request_hash, &account).await?,
            RequestBody::Proposal(_) => self.answer_proposal(sender, signed).await?,
            RequestBody::Quote(request) => Box::pin(self.answer_quote_request(sender, &request_hash, request)).await?,
        };
        Ok(Signed::new::<Reply>(Reply { request_hash, body }.to_json(), &self.0.message_key))
    }

    /// Answers other participants on `listener`, and keeps the directory current, until the future is dropped. Requests have
    /// personal data, so `listener` must be on loopback, behind a proxy with TLS.
    ///
    /// # Errors
    /// Returns the error of `listener`.
    pub async fn serve_participants(self, listener: TcpListener) -> io::Result<()> {
        let handle_request = async |State(bank): State<Bank>, body: Bytes| {
            let start_time = Instant::now();
            let result = bank.answer_request(&body).await;
            let code = result.as_ref().map_or_else(ServiceError::get_code, |_| "answered");
            bank.0.recorder.record_metrics(|| {
                metrics::histogram!("tilbury_participant_request_seconds", "code" => code).record(start_time.elapsed());
            });
            result.map(Json).map_err(hide_own_failure)
        };
        // A proxy need not remove the path of the directory's URL.
        let router = Router::new().fallback(post(handle_request)).layer(DefaultBodyLimit::max(MAX_REQUEST_SIZE));
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        tokio::select! {
            result = axum::serve(listener, router.with_state(self.clone())) => result,
            never = self.follow_directory() => match never {},
        }
    }
}
