//! Places, captures and releases holds. Each call can be repeated, on any machine.
//!
//! A named hold has idempotency keys, as a batch does. The ledger itself places a requested hold once, and ends every
//! hold once, so those actions need no key: a repeated call finds their result under the hold's ID.

use tilbury_client::{HoldRequest, HoldState, HoldStatus, Search};
use tilbury_types::{
    Address, Amount, Capture, Height, Hold, HoldId, KeyId, KeyedReceiptId, Leg, MAX_HOLD_LIFETIME_S, ResultCode,
    ShortBytes, TransactionId, compute_hash_lock,
};

use crate::chain::{Chain, FinalReceipt};
use crate::controls::Requirements;
use crate::history::History;
use crate::journal::StoredReceipt;
use crate::single_action::fetch_history;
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

impl Payer {
    /// Places `hold` unless `name` has placed one. A repeated call can have another expiry, and that of the first stands.
    /// A failed hold is sent again, unless [`crate::PayerConfig::is_failure_final`] is set.
    ///
    /// # Errors
    /// Returns [`PayError`] if the hold has failed or has no proven fate, or if `name` has placed a different one.
    pub async fn place_hold(
        &mut self,
        name: &str,
        hold: &Hold,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<HoldResult, PayError> {
        let (history, config, mut part_index) = (self.read_history().await?, self.sender.config, 0);
        let select_receipt =
            |receipts: Vec<StoredReceipt>| receipts.into_iter().max_by_key(|it| it.code.is_effective());
        loop {
            let key_id = KeyId::derive(name.as_bytes(), part_index);
            let receipt = match select_receipt(self.list_key_receipts(key_id, config.deadline_s.is_some()).await?) {
                Some(receipt) => receipt,
                None => {
                    history.check_gap(&self.sender, name, 0)?;
                    match self.send_hold(&history, Some(key_id), hold, &mut report_progress).await? {
                        Some(result) => return Ok(result),
                        None => select_receipt(self.list_key_receipts(key_id, true).await?).ok_or(PayError::KeyUsed)?,
                    }
                }
            };
            if config.deadline_s.is_some_and(|it| it != KeyedReceiptId::from_id(&receipt.id).deadline_s) {
                return Err(PayError::OtherDeadline(receipt.id));
            }
            if receipt.code.is_effective() {
                return self.report_earlier_hold(hold, receipt).await;
            }
            if receipt.code == ResultCode::CANCELLED {
                return Err(PayError::Cancelled(receipt.id));
            }
            if config.is_failure_final {
                return Err(PayError::Failed(receipt.id, receipt.code));
            }
            part_index += 1;
        }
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
        let (id, mut client) = (request.compute_hold_id(), self.chain.end_settlement().clone_without_store());
        let terms_id = id.to_terms_id();
        let (history, terms) =
            tokio::join!(fetch_history(&mut self.chain), client.find_receipt(&terms_id, client.get_retained_scope()));
        // The ledger places a requested hold once, so a failed search prevents no submission.
        if !matches!(terms?, Search::Found(_))
            && let Some(result) = self.send_hold(&history?, None, request.get_hold(), &mut report_progress).await?
        {
            return Ok(result);
        }
        match self.fetch_hold(id).await? {
            state if state.holder == self.sender.journal.sender => Ok(HoldResult { state, is_from_earlier_run: true }),
            state => Err(HoldError::HoldExists(state.holder).into()),
        }
    }

    /// Returns the state of the hold `id`.
    ///
    /// # Errors
    /// Returns [`PayError`] if no gateway proves it.
    pub async fn fetch_hold(&mut self, id: HoldId) -> Result<HoldState, PayError> {
        Ok(self.chain.end_settlement().fetch_hold(id).await?.into_result()?.ok_or(HoldError::UnknownHold(id))?)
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
        let account = self.sender.journal.sender;
        let Some(leg) = end.to_leg(&state, &account)? else {
            return Ok(HoldResult { state, is_from_earlier_run: true });
        };
        let (history, mut requirements) = (fetch_history(&mut self.chain).await?, Requirements::default());
        if let Leg::Capture(capture) = &leg {
            requirements.add_debit(state.holder, capture.asset, Amount(0));
        }
        let sent = self.send_leg(&history, None, leg.clone(), requirements, &mut report_progress).await?;
        let FinalReceipt { receipt, height, .. } = sent.ok_or(PayError::KeyUsed)?;
        if receipt.code.is_effective() {
            return Ok(HoldResult::from_own_end(state, &leg, height));
        }
        let state = self.fetch_hold(state.id).await?;
        match end.to_leg(&state, &account)? {
            None => Ok(HoldResult { state, is_from_earlier_run: true }),
            Some(_) => Err(PayError::Failed(receipt.id, receipt.code)),
        }
    }

    /// Returns the hold that `receipt` has placed, if that is `hold`.
    async fn report_earlier_hold(&mut self, hold: &Hold, receipt: StoredReceipt) -> Result<HoldResult, PayError> {
        if receipt.code != ResultCode::HELD || receipt.leg.as_ref().and_then(Leg::get_transfer) != Some(&hold.transfer)
        {
            return Err(HoldError::OtherHold(receipt.id).into());
        }
        let state = self.fetch_hold(hold.compute_id(&receipt.id)).await?;
        match state.placement {
            Some((_, terms)) if terms.hash_lock != hold.hash_lock => Err(HoldError::OtherHold(receipt.id).into()),
            _ => Ok(HoldResult { state, is_from_earlier_run: true }),
        }
    }

    /// Sends `hold`. Returns `None` if another transaction has used `key_id`, or has placed the requested hold.
    async fn send_hold(
        &mut self,
        history: &History,
        key_id: Option<KeyId>,
        hold: &Hold,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<Option<HoldResult>, PayError> {
        let (account, mut requirements) = (self.sender.journal.sender, Requirements::default());
        let lifetime_s = u64::from(hold.expiry_s).checked_sub((self.chain.get_time_ms() + history.clock_lag_ms) / 1000);
        lifetime_s.filter(|it| *it <= MAX_HOLD_LIFETIME_S.into()).ok_or(HoldError::InvalidExpiry)?;
        requirements.add_transfer(account, &hold.transfer);
        let sent = self.send_leg(history, key_id, hold.clone().into(), requirements, report_progress).await?;
        let Some(FinalReceipt { receipt, height, .. }) = sent else { return Ok(None) };
        match receipt.code {
            ResultCode::HELD => {}
            ResultCode::KEY_USED | ResultCode::HOLD_EXISTS => return Ok(None),
            code => return Err(PayError::Failed(receipt.id, code)),
        }
        let state = HoldState::from_open_hold(hold.compute_id(&receipt.id), account, hold, height);
        // A concurrent call with the same key and deadline has the same receipt ID, whatever its hold is.
        if key_id.is_some() {
            let result = self.chain.fetch_receipt(&state.id.to_terms_id()).await;
            let terms = result.map_err(|error| PayError::Unresolved(Box::new(error.into()), receipt.id))?;
            if terms.receipt.detail != Leg::Transfer(hold.to_terms_transfer()).to_receipt_detail(&account, 0) {
                return Ok(None);
            }
        }
        Ok(Some(HoldResult { state, is_from_earlier_run: false }))
    }
}
