//! The input of a run: a batch's name and rows.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tilbury_orders::{build_refund_record, is_refund_record};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{
    Address, Amount, AssetId, GovernanceAction, GovernanceRequest, Leg, Reference, StakingAction, TransactionId,
    Transfer, is_small_order_key,
};

use crate::error::PayError;

/// The identity of a list of rows across runs, signers and machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchName {
    /// The user's ID: a UUIDv7, or a name. In the signed files of releases up to 0.5.0, it can be the path of a file.
    #[serde(alias = "derived")]
    Explicit(String),
    /// The payment of a request, with the result of [`tilbury_client::PaymentRequest::derive_batch_name`].
    Request(String),
    /// The atomic mint and transfer of the deposit with this reference.
    Deposit(String),
    /// A refund or the redemption of a payment. All those of one payment are parts of one name.
    Refund {
        /// The payment.
        original_id: TransactionId,
        /// The position among its refunds, starting at 1. It is 1 for a redemption.
        number: u32,
    },
    /// The refund of what remains of a payment. It takes the first number after the successful refunds that no failure has used.
    RemainingRefund {
        /// The payment.
        original_id: TransactionId,
        /// The number of successful refunds from which the caller has computed the remainder.
        success_count: u32,
    },
    /// Every run is a new order.
    Unnamed,
}

impl BatchName {
    /// Returns whether the batch has the name of a payment's refunds.
    pub(crate) fn is_refund(&self) -> bool {
        matches!(self, Self::Refund { .. } | Self::RemainingRefund { .. })
    }

    /// Returns the text from which the batch's idempotency keys are derived.
    pub(crate) fn to_key_name(&self) -> Option<String> {
        match self {
            Self::Explicit(name) | Self::Request(name) => Some(name.clone()),
            Self::Deposit(reference) => Some(format_deposit_name(reference)),
            Self::Refund { original_id, .. } | Self::RemainingRefund { original_id, .. } => {
                Some(format_refund_name(original_id))
            }
            Self::Unnamed => None,
        }
    }
}

pub(crate) fn format_deposit_name(reference: &str) -> String {
    format!("tilbury:deposit:{reference}")
}

/// Returns the name from which the keys of the refunds of the payment `original_id` are derived.
pub(crate) fn format_refund_name(original_id: &TransactionId) -> String {
    format!("tilbury:refund:{original_id}")
}

/// What the results of `format_revocation_name` start with.
pub const REVOCATION_NAME_PREFIX: &str = "tilbury:file:";

/// Returns the name whose cancellation revokes the offline transactions without a batch that have `salt`.
pub(crate) fn format_revocation_name(salt: u64) -> String {
    format!("{REVOCATION_NAME_PREFIX}{salt:016x}")
}

/// One action to execute once. Equal rows are separate actions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    /// The line that errors and results name.
    pub line_number: u64,
    /// The action.
    #[serde(with = "tilbury_offer::hex_encoding")]
    pub leg: Leg,
}

impl Row {
    /// Returns whether the row only [records](tilbury_orders::build_refund_record) that its file has a refund.
    pub(crate) fn is_refund_record(&self) -> bool {
        self.leg.get_transfer().is_some_and(is_refund_record)
    }
}

/// Returns `rows` of `account`, followed by the record of each that is a refund with a name of its own.
pub(crate) fn append_refund_records<'a>(account: Address, name: &BatchName, rows: &'a [Row]) -> Cow<'a, [Row]> {
    let build_record = |Row { line_number, leg }: &Row| {
        let record = build_refund_record(account, leg.get_fee_asset(), &get_refunded_id(leg)?);
        Some(Row { line_number: *line_number, leg: Leg::Transfer(record) })
    };
    let records = Vec::from_iter(rows.iter().filter_map(build_record));
    match records.is_empty() || name.is_refund() {
        true => rows.into(),
        false => [rows, &records].concat().into(),
    }
}

impl From<&PaymentRow> for Row {
    fn from(row: &PaymentRow) -> Self {
        Self { line_number: row.line_number, leg: Leg::Transfer(row.transfer.clone()) }
    }
}

impl From<Leg> for Row {
    fn from(leg: Leg) -> Self {
        Self { line_number: 1, leg }
    }
}

/// Returns the rows of the [`BatchName::Deposit`] that mints and pays `transfer`.
pub fn build_deposit_rows(transfer: Transfer) -> Vec<Row> {
    let mint = build_issuer_leg(transfer.asset, GovernanceAction::Mint(transfer.asset, transfer.amount));
    vec![mint.into(), Leg::Transfer(transfer).into()]
}

fn build_issuer_leg(fee_asset: AssetId, action: GovernanceAction) -> Leg {
    Leg::Governance(Box::new(GovernanceRequest { fee_asset, action }))
}

pub(crate) fn get_governance_action(leg: &Leg) -> Option<&GovernanceAction> {
    if let Leg::Governance(request) = leg { Some(&request.action) } else { None }
}

/// Returns the amount that `leg` pays or burns, in its fee asset.
pub(crate) fn get_debit(leg: &Leg) -> Amount {
    match get_governance_action(leg) {
        Some(GovernanceAction::Burn(_, amount)) => *amount,
        _ => leg.get_transfer().map_or(Amount(0), |transfer| transfer.amount),
    }
}

pub(crate) fn get_refunded_id(leg: &Leg) -> Option<TransactionId> {
    let reference = &leg.get_transfer()?.reference;
    match reference {
        // A lane assignment only borrows the variant.
        Reference::Refund(id) if tilbury_types::StoreId::from_reference(reference).is_none() => Some(*id),
        _ => None,
    }
}

/// Returns whether a repetition of `leg` moves funds again. Other actions set a state, or fail the second time.
pub fn changes_balance(leg: &Leg) -> bool {
    use GovernanceAction::{Burn, Mint};
    matches!(get_governance_action(leg), Some(Mint(..) | Burn(..)))
        || matches!(leg, Leg::Transfer(_) | Leg::Staking(StakingAction::Bond(_) | StakingAction::Unbond(_)))
}

/// Refuses `leg`, the row at `line_number`, if it pays nothing, or gives funds or a right to an account for which anyone
/// can sign.
pub(crate) fn check_leg(line_number: u64, leg: &Leg) -> Result<(), PayError> {
    use GovernanceAction::{AddAsset, SetAuthority, SetIssuer};
    let transfer = if let Leg::Hold(hold) = leg { Some(&hold.transfer) } else { leg.get_transfer() };
    let address = match (leg, transfer, get_governance_action(leg)) {
        (_, Some(transfer), _) if transfer.amount.0 == 0 && !is_refund_record(transfer) => {
            return Err(PayError::Refused(format!("line {line_number}: amount is 0")));
        }
        (_, Some(transfer), _) => transfer.recipient,
        (Leg::Staking(StakingAction::Admit(owner)), ..) => *owner,
        (.., Some(SetIssuer(_, address) | SetAuthority(address) | AddAsset { issuer: address, .. })) => *address,
        _ => return Ok(()),
    };
    if is_small_order_key(&address.0) { Err(PayError::SmallOrderKey(line_number, address)) } else { Ok(()) }
}
