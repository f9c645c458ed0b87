//! Turns the due rows of an order into its next transaction.

use tilbury_orders::{IdError, OrderError, PartBuilder, PartPlan, ReceiptSource, Submission};
use tilbury_types::{
    Action, Compound, IdempotencyKey, KeyId, Leg, MAX_COMPOUND_SIZE, MAX_HOLD_LIFETIME_S, ProtocolRules, Transaction,
    TransactionBody, decode, encode,
};

use super::request::choose_invoice_expiry;
use crate::controls::Requirements;
use crate::error::{HoldError, PayError};
use crate::funds::DueRow;
use crate::gateways::Payer;

/// Upper bound of the encoded size of an instruction without its legs.
const INSTRUCTION_SIZE: usize = 32;
/// Upper bound of the encoded size of a compound transaction without its instructions.
const HEADER_SIZE: usize = 16 * 1024;

/// Returns the number of the first of `legs` that fit in a transaction with the weight of `max_leg_count` transfers, even
/// if each has an instruction of its own. It is at least one.
pub(super) fn count_fitting_legs<'a>(legs: impl Iterator<Item = &'a Leg>, max_leg_count: usize) -> usize {
    let mut weight = 0;
    let mut size = HEADER_SIZE;
    let is_fitting = |leg: &&Leg| {
        weight += leg.get_weight();
        size += INSTRUCTION_SIZE + borsh::object_length(leg).expect("a leg's size fits in usize");
        weight <= max_leg_count && size <= MAX_COMPOUND_SIZE
    };
    legs.take_while(is_fitting).count().max(1)
}

/// Returns a random salt, which is not single-use, and which the account's changeover does not revoke.
pub(crate) fn generate_salt() -> u64 {
    tilbury_types::to_changeover_salt(rand::random())
}

/// Returns the number of account prices that a part pays for `key`.
pub(super) fn count_key_prices(key: Option<IdempotencyKey>) -> u64 {
    u64::from(key.is_some_and(|key| key.is_permanent()))
}

impl Payer {
    /// Returns `compound` as a valid transaction. One action without a key gets the encoding that every version executes.
    pub(super) fn build_body(
        &self,
        compound: Compound,
        salt: u64,
        valid_until_ms: u64,
    ) -> Result<TransactionBody, PayError> {
        let tilbury_orders::Account { chain_id, address, .. } = &self.0.account;
        let first_instruction = &compound.instructions[0];
        let is_plain = compound.count_legs() == 1 && first_instruction.key.is_none() && compound.unless_key.is_none();
        // A leg has the encoding of its action.
        let action = is_plain.then(|| decode::<Action>(&encode(&first_instruction.legs[0])).ok()).flatten();
        let version = self.get_protocol_version();
        if matches!(first_instruction.legs[0], Leg::SetLimitedKey(_))
            && !ProtocolRules::for_version(version).has_limited_keys
        {
            return Err(PayError::Refused(format!(
                "limited keys need protocol version 6, and the chain has version {version}"
            )));
        }
        let body = match action {
            Some(action @ (Action::Transfer(_) | Action::Staking(_) | Action::Governance(_))) => TransactionBody {
                offline_max_fee: compound.max_fees.first().map(|(_, max_fee)| *max_fee),
                ..TransactionBody::new(chain_id, *address, salt, valid_until_ms, action)
            },
            _ if !ProtocolRules::for_version(version).has_compound_transactions => {
                return Err(IdError::NeedsKeys(version).into());
            }
            _ => TransactionBody::new(chain_id, *address, salt, valid_until_ms, compound.into()),
        };
        body.check_structure(chain_id).and(body.check_keys()).map_err(|error| PayError::Refused(error.to_string()))?;
        Ok(body)
    }
}

/// Builds the parts that the payer's own signer signs.
pub(super) struct RowBuilder<'a> {
    payer: &'a Payer,
    /// Whether all legs take effect or none.
    pub(super) is_atomic: bool,
    /// Set if the row pays a request, with that request's expiry if it has one.
    pub(super) request_expiry_ms: Option<Option<u64>>,
    /// The key whose use revokes the part.
    pub(super) unless_key: Option<KeyId>,
    /// Whether a part has only the rows whose fees the balance covers, because the ledger would skip all of them.
    pub(super) is_limited_by_balance: bool,
    /// What the order needs of its accounts apart from the fee, if the gateways are to check that.
    pub(super) requirements: Option<Requirements>,
    /// The step that must succeed before the first part is sent.
    pub(super) prepare_sending: Option<&'a (dyn Fn() -> Result<(), PayError> + Sync)>,
}

impl<'a> RowBuilder<'a> {
    pub(super) fn new(payer: &'a Payer) -> Self {
        Self {
            payer,
            is_atomic: false,
            request_expiry_ms: None,
            unless_key: None,
            is_limited_by_balance: false,
            requirements: None,
            prepare_sending: None,
        }
    }

    /// Returns the indices of the due rows that the next part has.
    async fn select_rows(&self, plan: &PartPlan<'_>) -> Result<Vec<usize>, PayError> {
        let fees = self.payer.get_fees();
        let due_legs = plan.state.iterate_due_rows().map(|index| &plan.legs[index]);
        let row_count = match self.is_atomic {
            true => plan.legs.len(),
            false => count_fitting_legs(due_legs, plan.max_leg_count.min(fees.max_leg_count)),
        };
        let mut indices = Vec::from_iter(plan.state.iterate_due_rows().take(row_count));
        if self.is_limited_by_balance && !self.is_atomic {
            // The previous part has spent an amount that the latest audit does not show.
            let is_current = plan.is_settled || plan.parts.is_empty();
            let audit = if is_current { self.payer.get_audit() } else { self.payer.fetch_settled_audit().await? };
            let mut rows = Vec::from_iter(indices.iter().map(|it| DueRow {
                line_number: 1,
                leg: &plan.legs[*it],
                price_count: 0,
            }));
            rows[0].price_count = count_key_prices(plan.key);
            indices.truncate(fees.count_payable_rows(&self.payer.get_account(), &audit.record, &rows)?);
        }
        Ok(indices)
    }

    /// Checks what can change between two attempts of a part that starts with `leg`.
    async fn check_first_leg(&self, plan: &PartPlan<'_>, leg: &Leg) -> Result<(), PayError> {
        let account = self.payer.get_account();
        if let Leg::Hold(hold) = leg {
            match u64::from(hold.expiry_s).checked_sub(plan.time_ms / 1000) {
                Some(lifetime_s) if lifetime_s <= MAX_HOLD_LIFETIME_S.into() => {}
                // An earlier attempt can have placed it, and its recipient can have captured it.
                None if plan.key.is_some() => return Err(PayError::Order(OrderError::DeadlinePassed)),
                _ => return Err(HoldError::InvalidExpiry.into()),
            }
        }
        let row = DueRow { line_number: 1, leg, price_count: count_key_prices(plan.key) };
        let check_fees = |fees: &crate::funds::Fees| {
            if row.price_count > 0 {
                fees.approve_key_price(&account, leg)?;
            }
            fees.approve_fee(&account, row)
        };
        let fees = self.payer.check_present_fees(plan.is_settled, check_fees).await?;
        let Some(mut requirements) = self.requirements.clone() else { return Ok(()) };
        let fee = fees.fee.0.saturating_add(fees.account_price.0.saturating_mul(row.price_count));
        requirements.add_debit(account, leg.get_fee_asset(), tilbury_types::Amount(fee));
        let has_free_releases = ProtocolRules::for_version(self.payer.get_protocol_version()).has_free_releases;
        match Box::pin(requirements.check_accounts(self.payer, false)).await {
            Err(error) if has_free_releases && error.permits_leg(leg) => Ok(()),
            result => Ok(result?),
        }
    }
}

impl PartBuilder<PayError> for RowBuilder<'_> {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        let PartPlan { key, valid_until_ms, .. } = *plan;
        let indices = self.select_rows(plan).await?;
        self.check_first_leg(plan, &plan.legs[indices[0]]).await?;
        let build_leg = |index: &usize| match (plan.legs[*index].clone(), self.request_expiry_ms) {
            (Leg::Transfer(transfer), Some(request_expiry_ms)) => {
                let block_time_ms = self.payer.get_audit().timestamp_ms;
                let expiry_s = choose_invoice_expiry(&transfer, request_expiry_ms, valid_until_ms, block_time_ms);
                Leg::PayInvoice { transfer, expiry_s }
            }
            (leg, _) => leg,
        };
        let legs = Vec::from_iter(indices.iter().map(build_leg));
        let compound = Compound { is_atomic: self.is_atomic, ..Compound::new(key, legs.clone()) };
        // An invalid leg would make a shared transaction invalid, so each is checked in one of its own.
        let body = self.payer.build_body(compound, generate_salt(), valid_until_ms)?;
        self.prepare_sending.map_or(Ok(()), |prepare_sending| prepare_sending())?;
        self.prepare_sending = None;
        // A payer without a timeout serves concurrent orders, and so do the refund rows of a file.
        let has_concurrent_orders = self.payer.0.config.timeout.is_none() || self.unless_key.is_some();
        let submission = match (key, &legs[..]) {
            (Some(key), [leg]) if leg.is_combinable() && has_concurrent_orders => {
                Submission::Packed { key, leg: leg.clone(), valid_until_ms, unless_key: self.unless_key }
            }
            _ => {
                let authorization = self.payer.sign_id(body.compute_id(&self.payer.0.account.chain_id)).await?;
                let transaction = Box::new(Transaction { body, authorization });
                Submission::Signed { transaction, key, position: 0, leg_count: legs.len() }
            }
        };
        Ok(Some((submission, indices)))
    }
}
