//! Places, captures and releases holds. Each call can be repeated, on any machine.
//!
//! A named hold has idempotency keys, as a batch does. The ledger itself places a requested hold once, and ends every
//! hold once, so those actions need no key: a repeated call finds their result under the hold's ID.

use tilbury_api::{LookupRequest, TransactionState, paths};
use tilbury_client::{ClientError, HoldRequest, HoldState, HoldStatus, QueryClient, Search, limit_response_time};
use tilbury_types::{
    Address, Amount, Capture, Height, Hold, HoldId, KeyId, Leg, MAX_HOLD_LIFETIME_S, MAX_KEY_LIFETIME_S, ResultCode,
    ShortBytes, Transaction, TransactionId, compute_hash_lock, encode,
};

use crate::chain::{Chain, FinalReceipt};
use crate::controls::Requirements;
use crate::history::History;
use crate::named_order::{NamedOrder, OrderAction, OrderResult};
use crate::order_outcome::{OrderContent, OrderOutcome};
use crate::sender::Sender;
use crate::single_action::{fetch_history, get_request_expiry_ms, send_transaction};
use crate::{PayError, Payer, Progress};

/// A hold cannot be placed or ended as requested. Nothing was sent for it, or what was sent has no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum HoldError {
    /// The hold was never placed, or has ended before the gateways' oldest receipt.
    #[error("hold {0} is not open, and no gateway serves a receipt of its end")]
    UnknownHold(HoldId),
    /// The account is not this one, the hold's recipient.
    #[error("only its recipient {0} can capture or release the hold")]
    NotRecipient(Address),
    /// The hold has ended in another way.
    #[error("hold {0} has already ended: it is {1}")]
    HoldEnded(HoldId, &'static str),
    /// The amount of a capture is out of range.
    #[error("the amount of a capture must be above zero, and at most that of the hold")]
    AmountAboveHold,
    /// The preimage is missing or wrong.
    #[error("the hold has a hash lock, and the secret is missing or is not its preimage")]
    WrongPreimage,
    /// The expiry is out of range.
    #[error("the expiry of a hold must be in the future, and at most 92 days ahead")]
    InvalidExpiry,
    /// This other account has placed the requested hold.
    #[error("account {0} has already placed the hold of this request")]
    HoldExists(Address),
    /// As [`Self::HoldExists`], at gateways that do not name the other account.
    #[error("another account has already placed the hold of this request")]
    #[strum(serialize = "hold_exists")]
    ForeignHold,
    /// The name has executed another order, whose leg has this receipt.
    #[error(
        "this name has already executed a payment, or a hold with another recipient, amount, reference or hash lock (transaction {0})"
    )]
    #[strum(serialize = "conflict")]
    OtherHold(TransactionId),
}

/// The way in which a recipient ends a hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HoldEnd {
    /// It is paid.
    Capture {
        /// The amount, or `None` for that of the hold.
        amount: Option<Amount>,
        /// The preimage of the hold's hash lock, if it has one.
        preimage: ShortBytes,
    },
    /// It frees the whole amount.
    Release,
}

impl HoldEnd {
    /// Returns the leg with which `account` ends the hold in `state`, or `None` if it has already ended in this way. An
    /// expiry counts as a release.
    ///
    /// # Errors
    /// Returns [`HoldError`] if the leg would fail.
    pub fn to_leg(&self, state: &HoldState, account: &Address) -> Result<Option<Leg>, HoldError> {
        let (hold_id, transfer) = (state.id, &state.transfer);
        let whole_amount = state.placement.map_or(transfer.amount, |(amount, _)| amount);
        let hash_lock = state.placement.and_then(|(_, terms)| terms.hash_lock);
        match (self, state.status) {
            _ if transfer.recipient != *account => Err(HoldError::NotRecipient(transfer.recipient)),
            (Self::Capture { preimage, .. }, _)
                if hash_lock.is_some_and(|it| it != compute_hash_lock(preimage.as_slice())) =>
            {
                Err(HoldError::WrongPreimage)
            }
            (Self::Release, HoldStatus::Open { .. }) => Ok(Some(Leg::Release { hold_id, asset: transfer.asset })),
            (Self::Release, HoldStatus::Released | HoldStatus::Expired) => Ok(None),
            (Self::Capture { amount, preimage }, HoldStatus::Open { .. }) => {
                let amount = amount.unwrap_or(transfer.amount);
                if !(Amount(1)..=transfer.amount).contains(&amount) {
                    return Err(HoldError::AmountAboveHold);
                }
                Ok(Some(Leg::Capture(Capture { hold_id, asset: transfer.asset, amount, preimage: preimage.clone() })))
            }
            (Self::Capture { .. }, HoldStatus::Captured) if state.placement.is_none() => Err(HoldError::HoldEnded(
                hold_id,
                "captured, and no gateway serves the terms with which to compare a secret",
            )),
            (Self::Capture { amount, .. }, HoldStatus::Captured) => {
                match amount.unwrap_or(whole_amount) == transfer.amount {
                    true => Ok(None),
                    false => Err(HoldError::HoldEnded(hold_id, "captured with another amount")),
                }
            }
            (_, status) => Err(HoldError::HoldEnded(hold_id, status.get_name())),
        }
    }

    /// Returns the result of an attempt of `account` that has ended with `error`, given the hold's `present_state` after it.
    pub(crate) fn explain_failure(
        &self,
        account: &Address,
        error: PayError,
        present_state: Result<Option<HoldState>, ClientError>,
    ) -> Result<HoldResult, PayError> {
        let sent_id = error.get_sent_id();
        match present_state.map_err(|cause| PayError::from(cause).mark_unresolved(sent_id))? {
            Some(state) if self.to_leg(&state, account)?.is_none() => {
                Ok(HoldResult { state, is_from_earlier_run: true })
            }
            Some(_) => Err(error),
            None => Err(sent_id.map_or(error, PayError::UnknownFate)),
        }
    }
}

/// The result of an action on a hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldResult {
    /// The hold. One that an earlier call has placed can have ended since.
    pub state: HoldState,
    /// Whether another call has executed the action.
    pub is_from_earlier_run: bool,
}

impl HoldResult {
    /// Returns the result of `leg`, a capture or release that has ended the open hold in `state` at `height`.
    pub(crate) fn from_own_end(mut state: HoldState, leg: &Leg, height: Height) -> Self {
        (state.status, state.height) = (HoldStatus::Released, height);
        if let Leg::Capture(capture) = leg {
            (state.status, state.transfer.amount) = (HoldStatus::Captured, capture.amount);
        }
        Self { state, is_from_earlier_run: false }
    }
}

/// Returns the state of the hold `id` before a capture or release. It is a recent one, unless the gateway claims that a
/// later block has ended the hold. The ledger would charge a fee for a second attempt.
///
/// # Errors
/// As [`QueryClient::fetch_hold`].
pub async fn fetch_hold_for_end(client: &mut QueryClient, id: HoldId) -> Result<Search<HoldState>, ClientError> {
    let search = client.fetch_recent_hold(id).await?;
    let Search::Found(HoldState { status: HoldStatus::Open { .. }, height, .. }) = search else { return Ok(search) };
    let gateway = client.get_pool().get_gateway(client.get_gateway_index());
    let body = encode(&LookupRequest { from_height: height, ids: vec![id.to_end_id()] });
    let request = gateway.post_binary::<Vec<TransactionState>>(paths::TRANSACTION_LOOKUP, body);
    match limit_response_time(client.get_response_timeout(), request).await.as_deref() {
        Ok([TransactionState::Pending | TransactionState::Final { .. }]) => client.fetch_hold(id).await,
        _ => Ok(search),
    }
}

/// A hold to place.
struct Placement<'a, F> {
    sender: &'a Sender,
    hold: &'a Hold,
    /// The step that must succeed before the hold is sent.
    prepare_sending: F,
}

impl<F: FnMut() -> Result<(), PayError>> OrderAction for Placement<'_, F> {
    async fn sign_transaction(
        &mut self,
        chain: &mut impl Chain,
        history: &History,
        key_id: KeyId,
    ) -> Result<Transaction, PayError> {
        let transaction = self.sender.sign_hold(chain, history, Some(key_id), self.hold).await?;
        (self.prepare_sending)().map(|()| transaction)
    }
}

/// Returns the name under which a journal has the transactions without a key that place or end the hold `id`.
fn format_action_name(id: HoldId) -> String {
    format!("tilbury:hold:{id}")
}

impl Sender {
    async fn sign_hold(
        &self,
        chain: &mut impl Chain,
        history: &History,
        key_id: Option<KeyId>,
        hold: &Hold,
    ) -> Result<Transaction, PayError> {
        let mut requirements = Requirements::default();
        let lifetime_s = u64::from(hold.expiry_s).checked_sub((chain.get_time_ms() + history.clock_lag_ms) / 1000);
        lifetime_s.filter(|it| *it <= MAX_HOLD_LIFETIME_S.into()).ok_or(HoldError::InvalidExpiry)?;
        requirements.add_transfer(self.journal.sender, &hold.transfer);
        self.sign_leg(chain, history, key_id, hold.clone().into(), requirements).await
    }

    /// Implements [`Payer::place_prepared_hold`].
    pub(crate) async fn place_hold(
        &self,
        chain: &mut impl Chain,
        (name, hold): (&str, &Hold),
        prepare_sending: impl FnMut() -> Result<(), PayError>,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        let (account, legs, deadline_s) = (&self.journal.sender, [hold.clone().into()], self.config.deadline_s);
        let content = OrderContent { account, legs: Some(&legs), deadline_s, expiry_s: deadline_s.unwrap_or(0) };
        let order =
            NamedOrder { chain_id: self.journal.chain_id, name, content, limit_ms: self.config.get_time_limit_ms() };
        let mut action = Placement { sender: self, hold, prepare_sending };
        let OrderResult { outcome, receipt, sent_id } =
            self.execute_order(chain, &order, &mut action, report_progress).await?;
        let id = match outcome {
            OrderOutcome::Executed => Ok(hold.compute_id(&receipt.id)),
            OrderOutcome::Failed => Err(PayError::Failed(receipt.id, receipt.code)),
            OrderOutcome::Cancelled => Err(PayError::Cancelled(receipt.id)),
            OrderOutcome::OtherDeadline => Err(PayError::OtherDeadline(receipt.id)),
            OrderOutcome::OtherContent => Err(HoldError::OtherHold(receipt.id).into()),
        }?;
        // The name has placed a hold, so no failure to read its terms is a refusal.
        let mark_unresolved = |error: ClientError| PayError::from(error).mark_unresolved(Some(receipt.id));
        if sent_id.is_some() {
            let terms = chain.fetch_receipt(&id.to_terms_id()).await.map_err(mark_unresolved)?;
            if has_terms(hold, &terms) {
                return Ok(HoldResult {
                    state: HoldState::from_open_hold(id, *account, hold, receipt.height),
                    is_from_earlier_run: false,
                });
            }
        }
        let state = chain.fetch_hold(id).await.map_err(mark_unresolved)?.ok_or(HoldError::HoldEnded(id, "not open"))?;
        match state.placement {
            Some((_, terms)) if terms.hash_lock != hold.hash_lock => Err(HoldError::OtherHold(receipt.id).into()),
            _ => Ok(HoldResult { state, is_from_earlier_run: true }),
        }
    }

    /// Sends `transaction`, which places or ends the hold `id` without a key, and returns the height at which it took effect.
    async fn send_hold_action(
        &self,
        chain: &mut impl Chain,
        history: &History,
        (id, transaction): (HoldId, Transaction),
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<Height, PayError> {
        let (journal, name, valid_until_ms) = (&self.journal, format_action_name(id), transaction.body.valid_until_ms);
        journal.insert_sent_action(&name, &transaction.body.compute_id(&journal.chain_id), valid_until_ms)?;
        let result =
            send_transaction(chain, history, (&journal.chain_id, &journal.sender), transaction, report_progress).await;
        if !result.as_ref().is_err_and(PayError::is_unresolved) {
            // An entry that remains only makes a later error more cautious.
            let _ = journal.delete_sent_actions(&name, result.is_err().then_some(valid_until_ms + 1));
        }
        let FinalReceipt { receipt, height, .. } = result?.pop().ok_or(PayError::KeyUsed)?;
        if receipt.code.is_effective() { Ok(height) } else { Err(PayError::Failed(receipt.id, receipt.code)) }
    }

    /// Places the requested `hold`, whose ID is `id`. After any error that another attempt can have caused, it reads the hold.
    async fn place_requested_hold(
        &self,
        chain: &mut impl Chain,
        mut history: History,
        (id, hold): (HoldId, &Hold),
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        let (journal, limit_ms) = (&self.journal, get_request_expiry_ms(&hold.clone().into()));
        let mut signed = self.sign_hold(chain, &history, None, hold).await;
        if signed.as_ref().is_err_and(PayError::depends_on_state) {
            history = History::fetch_settled_audit(chain, limit_ms).await?;
            signed = self
                .sign_hold(chain, &history, None, hold)
                .await
                .map_err(|error| history.verify_expiry(error, limit_ms));
        }
        let error = match async { self.send_hold_action(chain, &history, (id, signed?), report_progress).await }.await {
            Ok(height) => {
                return Ok(HoldResult {
                    state: HoldState::from_open_hold(id, journal.sender, hold, height),
                    is_from_earlier_run: false,
                });
            }
            Err(error) if !error.can_follow_other_attempt() => return Err(error),
            Err(error) => error,
        };
        match (chain.fetch_hold(id).await, error) {
            (Ok(Some(state)), _) => self.report_requested_hold(state),
            (Err(cause), PayError::Failed(_, ResultCode::HOLD_EXISTS)) if cause.is_forbidden() => {
                Err(HoldError::ForeignHold.into())
            }
            (Err(cause), error) => Err(PayError::from(cause).mark_unresolved(error.get_sent_id())),
            (Ok(None), error) if error.is_expiry() => {
                // The hold can have been placed and have ended.
                history.complete_journal(chain, journal).await?;
                if journal.find_receipt(&id.to_terms_id())?.is_some() {
                    return Err(HoldError::HoldEnded(id, "not open").into());
                }
                let start_time_ms = limit_ms.unwrap_or(0).saturating_sub(u64::from(MAX_KEY_LIFETIME_S + 1) * 1000);
                history.check_gap(self, &format_action_name(id), start_time_ms)?;
                journal.delete_sent_actions(&format_action_name(id), None)?;
                Err(error)
            }
            (Ok(None), error) => Err(error),
        }
    }

    fn report_requested_hold(&self, state: HoldState) -> Result<HoldResult, PayError> {
        match state.holder == self.journal.sender {
            true => Ok(HoldResult { state, is_from_earlier_run: true }),
            false => Err(HoldError::HoldExists(state.holder).into()),
        }
    }

    /// Returns `result` of an action on the hold `id`. An error leaves it open while a transaction has no result, unless it
    /// follows from a state of the hold that no transaction changes.
    fn finish_hold_action(&self, id: HoldId, result: Result<HoldResult, PayError>) -> Result<HoldResult, PayError> {
        match result {
            Ok(_)
            | Err(PayError::Hold(HoldError::HoldEnded(..) | HoldError::HoldExists(_) | HoldError::ForeignHold)) => {
                let _ = self.journal.delete_sent_actions(&format_action_name(id), None);
                result
            }
            Err(error) => Err(self.journal.mark_unresolved(&format_action_name(id), error)),
        }
    }
}

/// Returns whether `terms`, the terms receipt of a hold, has the expiry and the hash lock of `hold`.
pub(crate) fn has_terms(hold: &Hold, FinalReceipt { receipt, .. }: &FinalReceipt) -> bool {
    receipt.detail == Leg::Transfer(hold.to_terms_transfer()).to_receipt_detail(&receipt.sender, 0)
}

impl Payer {
    /// Places `hold` unless `name` has placed one. A repeated call can have another expiry, and that of the first stands.
    /// A failed hold is sent again, unless it had a deadline or [`crate::PayerConfig::is_failure_final`] is set.
    ///
    /// # Errors
    /// Returns [`PayError`] if the hold has failed or has no proven fate, or if `name` has placed a different one.
    pub async fn place_hold(
        &mut self,
        name: &str,
        hold: &Hold,
        report_progress: impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        self.place_prepared_hold(name, hold, || Ok(()), report_progress).await
    }

    /// As [`Self::place_hold`]. It calls `prepare_sending` only if the hold is to be sent, and before that, as to store its secret.
    ///
    /// # Errors
    /// As [`Self::place_hold`], and those of `prepare_sending`.
    pub async fn place_prepared_hold(
        &mut self,
        name: &str,
        hold: &Hold,
        prepare_sending: impl FnMut() -> Result<(), PayError>,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        let placement = self.sender.place_hold(&mut self.chain, (name, hold), prepare_sending, &mut report_progress);
        let result = self.sender.track_order(name, Box::pin(placement)).await;
        self.finish_order(result)
    }

    /// Places the hold of a merchant's `request`, unless this account has placed it.
    ///
    /// # Errors
    /// Returns [`PayError`] if the request has expired, another account has placed its hold, or the hold has failed or
    /// has no proven fate.
    pub async fn place_requested_hold(
        &mut self,
        request: &HoldRequest,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        let (Self { sender, chain, .. }, id) = (self, request.compute_hold_id());
        let (terms_id, mut client) = (id.to_terms_id(), chain.end_settlement().clone_without_store());
        let result = async {
            let (history, terms) =
                tokio::join!(fetch_history(chain), client.find_receipt(&terms_id, client.get_retained_scope()));
            match (history?, terms?.into_result()) {
                (_, Ok(Some(terms))) if terms.get_receipts()[0].sender != sender.journal.sender => {
                    Err(HoldError::HoldExists(terms.get_receipts()[0].sender).into())
                }
                (_, Ok(Some(_))) => {
                    let state = chain
                        .fetch_hold(id)
                        .await
                        .map_err(|error| PayError::from(error).mark_unresolved(Some(terms_id)))?;
                    sender.report_requested_hold(state.ok_or(HoldError::HoldEnded(id, "not open"))?)
                }
                // The token may read the account, so the receipt exists and is another's.
                (_, Err(error)) if error.is_forbidden() => Err(HoldError::ForeignHold.into()),
                // The ledger places a requested hold once, so a failed search prevents no submission.
                (history, _) => {
                    sender.place_requested_hold(chain, history, (id, request.get_hold()), &mut report_progress).await
                }
            }
        }
        .await;
        chain.end_settlement();
        sender.finish_hold_action(id, result)
    }

    /// Returns the present state of the hold `id`.
    ///
    /// # Errors
    /// Returns [`PayError`] if no gateway proves it.
    pub async fn fetch_hold(&mut self, id: HoldId) -> Result<HoldState, PayError> {
        Ok(self.chain.fetch_hold(id).await?.ok_or(HoldError::UnknownHold(id))?)
    }

    /// Returns a transaction without a result that ends the hold `id`, according to the journal.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal is not readable.
    pub fn find_pending_hold_end(&self, id: HoldId) -> Result<Option<TransactionId>, PayError> {
        Ok(self.sender.journal.find_sent_action(&format_action_name(id))?)
    }

    /// Captures or releases the hold in `state`, a result of [`Self::fetch_hold`], unless it has ended in that way.
    ///
    /// # Errors
    /// Returns [`PayError`] if the hold has ended in another way, or the leg has failed or has no proven fate.
    pub async fn end_hold(
        &mut self,
        state: HoldState,
        end: &HoldEnd,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        let (Self { sender, chain, .. }, id) = (self, state.id);
        let Some(leg) = end.to_leg(&state, &sender.journal.sender)? else {
            return sender.finish_hold_action(id, Ok(HoldResult { state, is_from_earlier_run: true }));
        };
        let mut send_leg = async |is_settled| {
            let (history, mut requirements) = (History::fetch_audit(chain, is_settled).await?, Requirements::default());
            if let Leg::Capture(capture) = &leg {
                requirements.add_debit(state.holder, capture.asset, Amount(0));
            }
            let transaction = sender.sign_leg(chain, &history, None, leg.clone(), requirements).await?;
            sender.send_hold_action(chain, &history, (id, transaction), &mut report_progress).await
        };
        let sent = match send_leg(false).await {
            Err(error) if error.depends_on_state() => send_leg(true).await,
            result => result,
        };
        let result = match sent {
            Ok(height) => Ok(HoldResult::from_own_end(state, &leg, height)),
            Err(error) if error.can_follow_other_attempt() => {
                end.explain_failure(&sender.journal.sender, error, chain.fetch_hold(id).await)
            }
            Err(error) => Err(error),
        };
        chain.end_settlement();
        sender.finish_hold_action(id, result)
    }
}
