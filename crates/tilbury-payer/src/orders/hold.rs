//! Places, captures and releases holds. Each call can be repeated, on any machine.
//!
//! A named hold has idempotency keys, as a batch does. The ledger itself places a requested hold once, and ends every
//! hold once, so those actions need no key: a repeated call finds their result under the hold's ID.

use tilbury_api::{LookupRequest, TransactionState, paths};
use tilbury_client::{ClientError, HoldRequest, HoldState, HoldStatus, QueryClient, Search, limit_response_time};
use tilbury_orders::{FinalReceipt, Order, OrderError, OrderId, ReceiptScan, ReceiptSource, RunError, TimeRange};
use tilbury_types::{
    Address, Amount, Capture, Height, Hold, HoldId, Leg, MAX_KEY_LIFETIME_S, ResultCode, ShortBytes, compute_hash_lock,
    encode,
};

use super::OrderOptions;
use super::builder::RowBuilder;
use crate::controls::Requirements;
use crate::error::{HoldError, PayError};
use crate::gateways::Payer;

/// Number of ended holds that a payer remembers. They must cover the seconds by which a state proof can be old.
const MAX_ENDED_HOLD_COUNT: usize = 4096;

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
    fn from_own_end(mut state: HoldState, leg: &Leg, height: Height) -> Self {
        state.status = HoldStatus::Released;
        state.height = height;
        if let Leg::Capture(capture) = leg {
            state.status = HoldStatus::Captured;
            state.transfer.amount = capture.amount;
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

/// Returns whether `terms`, the terms receipt of a hold, has the expiry and the hash lock of `hold`.
fn has_terms(hold: &Hold, FinalReceipt { receipt, .. }: &FinalReceipt) -> bool {
    receipt.detail == Leg::Transfer(hold.to_terms_transfer()).to_receipt_detail(&receipt.sender, 0)
}

impl Payer {
    /// Returns what placing `hold` needs of the accounts.
    fn list_hold_requirements(&self, hold: &Hold) -> Requirements {
        let mut requirements = Requirements::default();
        requirements.add_transfer(self.get_account(), &hold.transfer);
        requirements
    }

    /// Places `hold` unless the order `id` has executed, and returns the order's receipt. If that has placed a hold, it also
    /// returns its present state. A repeated call can have another expiry, and that of the first stands.
    ///
    /// It calls `prepare_sending` only if the hold is to be sent, and before that, as to store its secret.
    ///
    /// # Errors
    /// As [`Self::execute_order`], and those of `prepare_sending`.
    pub async fn place_hold(
        &self,
        id: &str,
        hold: &Hold,
        options: OrderOptions,
        prepare_sending: &(dyn Fn() -> Result<(), PayError> + Sync),
    ) -> Result<(FinalReceipt, Option<HoldResult>), PayError> {
        let id = OrderId::parse(id);
        let legs = [Leg::from(hold.clone())];
        let mut builder = RowBuilder::new(self);
        builder.requirements = options.checks_accounts.then(|| self.list_hold_requirements(hold));
        builder.prepare_sending = Some(prepare_sending);
        let (part, is_from_earlier_run) = self.run_order(options.build_order(&id, &legs), &mut builder).await?;
        let receipt = part[0].clone();
        if receipt.receipt.code != ResultCode::HELD {
            return Ok((receipt, None));
        }
        let hold_id = hold.compute_id(&receipt.receipt.id);
        // The ID has placed a hold, so no failure to read its terms is a refusal.
        let mark_unresolved = |error: PayError| match error {
            PayError::Client(_) => error.mark_unresolved(Some(receipt.receipt.id)),
            error => error,
        };
        // The order's receipt omits the expiry and the hash lock, and another call can have used its key.
        if !is_from_earlier_run {
            let terms = self.fetch_receipt(&hold_id.to_terms_id()).await.map_err(|it| mark_unresolved(it.into()))?;
            if has_terms(hold, &terms) {
                let state = HoldState::from_open_hold(hold_id, self.get_account(), hold, receipt.height);
                return Ok((receipt, Some(HoldResult { state, is_from_earlier_run })));
            }
        }
        let state = self.fetch_placed_hold(hold_id).await.map_err(mark_unresolved)?;
        if state.placement.is_some_and(|(_, terms)| terms.hash_lock != hold.hash_lock) {
            return Err(HoldError::OtherHold(receipt.receipt.id).into());
        }
        Ok((receipt, Some(HoldResult { state, is_from_earlier_run: true })))
    }

    /// Sends `leg` without a key, and returns the height at which it took effect.
    async fn send_hold_leg(
        &self,
        leg: &Leg,
        limit_ms: Option<u64>,
        requirements: Option<Requirements>,
    ) -> Result<Height, PayError> {
        let order = Order { limit_ms, ..Order::from_legs(None, std::slice::from_ref(leg)) };
        let mut builder = RowBuilder::new(self);
        builder.requirements = requirements;
        let (part, _) = self.run_order(order, &mut builder).await?;
        let FinalReceipt { receipt, height, .. } = &part[0];
        if receipt.code.is_effective() { Ok(*height) } else { Err(PayError::Failed(receipt.id, receipt.code)) }
    }

    /// Places the hold of a merchant's `request`, unless this account has placed it.
    ///
    /// # Errors
    /// Returns [`PayError`] if the request has expired, another account has placed its hold, or the hold has failed or
    /// has no proven outcome.
    pub async fn place_requested_hold(&self, request: &HoldRequest) -> Result<HoldResult, PayError> {
        let id = request.compute_hold_id();
        let hold = request.get_hold();
        let report_hold = |state: HoldState| match state.holder == self.get_account() {
            true => Ok(HoldResult { state, is_from_earlier_run: true }),
            false => Err(HoldError::HoldExists(state.holder).into()),
        };
        match self.search_receipt(&id.to_terms_id()).await {
            Ok(Some(terms)) if terms.receipt.sender != self.get_account() => {
                return Err(HoldError::HoldExists(terms.receipt.sender).into());
            }
            Ok(Some(_)) => return report_hold(self.fetch_placed_hold(id).await?),
            // The token may read the account, so the receipt exists and is another's.
            Err(error) if error.is_forbidden() => return Err(HoldError::ForeignHold.into()),
            // The ledger places a requested hold once, so a failed search prevents no submission.
            Ok(None) | Err(_) => {}
        }
        let end_ms = hold.request_expiry_s.map_or(u64::MAX, |expiry_s| u64::from(expiry_s) * 1000 + 999);
        let requirements = self.list_hold_requirements(hold);
        let error = match self.send_hold_leg(&hold.clone().into(), Some(end_ms), Some(requirements)).await {
            Ok(height) => {
                let state = HoldState::from_open_hold(id, self.get_account(), hold, height);
                return Ok(HoldResult { state, is_from_earlier_run: false });
            }
            Err(error @ (PayError::Unresolved(..) | PayError::Order(OrderError::TimedOut))) => return Err(error),
            Err(error) => error,
        };
        // Another attempt can be the cause of any failure or refusal.
        match (self.find_hold(id).await, error) {
            (Ok(Some(state)), _) => report_hold(state),
            (Err(PayError::Client(cause)), PayError::Failed(_, ResultCode::HOLD_EXISTS)) if cause.is_forbidden() => {
                Err(HoldError::ForeignHold.into())
            }
            (Err(cause), PayError::Failed(id, _)) => Err(cause.mark_unresolved(Some(id))),
            (Err(cause), _) => Err(cause),
            (Ok(None), PayError::Order(OrderError::DeadlinePassed)) => {
                let start_ms = end_ms.saturating_sub(u64::from(MAX_KEY_LIFETIME_S + 1) * 1000);
                let mut scan =
                    ReceiptScan::start(self, TimeRange { start_ms, end_ms, is_offline: false }, None).await?;
                match scan.find_part(|it| (it.receipt.id == id.to_terms_id()).then_some(1)).await? {
                    Some(_) => Err(HoldError::HoldEnded(id, "not open").into()),
                    None => Err(PayError::Order(OrderError::Expired(scan.get_height()))),
                }
            }
            (Ok(None), error) => Err(error),
        }
    }

    /// Returns the present state of any hold.
    ///
    /// # Errors
    /// Returns [`PayError`] if no gateway proves it.
    pub async fn fetch_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        Ok(self.find_hold(id).await?.ok_or(HoldError::UnknownHold(id))?)
    }

    /// As [`Self::fetch_hold`], for a hold that is known to have been placed.
    ///
    /// # Errors
    /// Returns [`HoldError::HoldEnded`] if no gateway serves the receipt of its end.
    pub async fn fetch_placed_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        Ok(self.find_hold(id).await?.ok_or(HoldError::HoldEnded(id, "not open"))?)
    }

    /// As [`Self::fetch_hold`], but an open hold can have ended since. That suffices for [`Self::end_hold`].
    ///
    /// # Errors
    /// As [`Self::fetch_hold`].
    pub async fn fetch_recent_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        // The gateway that answers can lag behind the one that has proven this payer's capture or release.
        if self.0.holds.ended_ids.lock().contains(&id) {
            return self.fetch_hold(id).await;
        }
        let query = |mut client: QueryClient| async move { (fetch_hold_for_end(&mut client, id).await, client) };
        Ok(self.run_order_query(query).await?.into_result()?.ok_or(HoldError::UnknownHold(id))?)
    }

    async fn find_hold(&self, id: HoldId) -> Result<Option<HoldState>, PayError> {
        let permits = Some(&self.0.holds.permits);
        let recent_query = |mut client: QueryClient| async move { (client.fetch_recent_hold(id).await, client) };
        let is_open = |state: &HoldState| matches!(state.status, HoldStatus::Open { .. });
        let state = self.run_limited_query(permits, recent_query).await?.into_result()?;
        if !state.as_ref().is_some_and(is_open) {
            return Ok(state);
        }
        // Concurrent calls share this wait, which the last query would make for each.
        if let Ok(audit) = self.fetch_settled_audit().await
            && let Some(state) = self.run_limited_query(permits, recent_query).await?.into_result()?
            && (!is_open(&state) || state.height.next() >= audit.height)
        {
            return Ok(Some(state));
        }
        let query = |mut client: QueryClient| async move { (client.fetch_hold(id).await, client) };
        Ok(self.run_limited_query(permits, query).await?.into_result()?)
    }

    /// Captures or releases the hold in `state`, a result of [`Self::fetch_hold`], unless it has ended in that way.
    ///
    /// # Errors
    /// Returns [`PayError`] if the hold has ended in another way, or the leg has failed or has no proven outcome.
    pub async fn end_hold(&self, state: HoldState, end: &HoldEnd) -> Result<HoldResult, PayError> {
        let account = self.get_account();
        let Some(leg) = end.to_leg(&state, &account)? else {
            return Ok(HoldResult { state, is_from_earlier_run: true });
        };
        let mut requirements = Requirements::default();
        if let Leg::Capture(capture) = &leg {
            requirements.add_debit(state.holder, capture.asset, Amount(0));
        }
        let error = match self.send_hold_leg(&leg, None, Some(requirements)).await {
            Ok(height) => {
                let mut ended_ids = self.0.holds.ended_ids.lock();
                ended_ids.truncate(MAX_ENDED_HOLD_COUNT - 1);
                ended_ids.push_front(state.id);
                return Ok(HoldResult::from_own_end(state, &leg, height));
            }
            Err(error) if error.is_unresolved() => return Err(error),
            Err(error) => error,
        };
        // Another attempt can be the cause of any failure or refusal.
        let failed_id = if let PayError::Failed(id, _) = error { Some(id) } else { None };
        match self.find_hold(state.id).await.map_err(|cause| cause.mark_unresolved(failed_id))? {
            Some(state) if end.to_leg(&state, &account)?.is_none() => {
                Ok(HoldResult { state, is_from_earlier_run: true })
            }
            Some(_) => Err(error),
            None => Err(PayError::from(HoldError::UnknownHold(state.id)).mark_unresolved(failed_id)),
        }
    }
}
