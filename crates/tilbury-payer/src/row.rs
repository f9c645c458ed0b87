//! The input of a run: a batch's name and rows.

use serde::{Deserialize, Serialize};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{
    Amount, AssetId, AssetRecord, GovernanceAction, GovernanceRequest, Leg, Reference, TransactionId, Transfer,
};

/// The identity of a list of rows across runs, journals, signers and machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchName {
    /// The user chose the name. The batch can repeat the payments of earlier batches.
    Explicit(String),
    /// The name comes from the path of a file, which can be a copy of an earlier file. The batch is refused if a row
    /// matches an earlier payment.
    Derived(String),
    /// The payment of a request, with the result of [`tilbury_client::PaymentRequest::derive_batch_name`].
    Request(String),
    /// The atomic mint and transfer of the deposit with this reference.
    Deposit(String),
    /// A refund or the redemption of a payment. All those of one payment are one batch.
    Refund {
        /// The payment.
        original_id: TransactionId,
        /// The position among its refunds, starting at 1. It is 1 for a redemption.
        number: usize,
    },
    /// Every run is a new batch, except that it continues the journal's latest run if that has the same rows and
    /// stopped without a result.
    Unnamed,
}

impl BatchName {
    /// Returns whether the name is the user's own, or the path of a file.
    pub(crate) fn is_chosen(&self) -> bool {
        matches!(self, Self::Explicit(_) | Self::Derived(_))
    }

    /// Returns the text from which the batch's idempotency keys are derived. An unnamed batch has no keys.
    pub(crate) fn to_key_name(&self) -> Option<String> {
        match self {
            Self::Explicit(name) | Self::Derived(name) | Self::Request(name) => Some(name.clone()),
            Self::Deposit(reference) => Some(format!("tilbury:deposit:{reference}")),
            Self::Refund { original_id, .. } => Some(format_refund_name(original_id)),
            Self::Unnamed => None,
        }
    }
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

pub(crate) fn build_issuer_leg(fee_asset: AssetId, action: GovernanceAction) -> Leg {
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

/// Returns whether the receipt of `leg` omits its arguments.
pub(crate) fn has_opaque_receipt(leg: &Leg) -> bool {
    matches!(leg, Leg::Staking(_) | Leg::SetKeyQuota { .. } | Leg::Configure { .. })
}

/// Returns whether `leg` sets a state that another action can reset, and has no further effect if it is repeated.
pub(crate) fn is_setting(leg: &Leg) -> bool {
    use GovernanceAction::{Freeze, SetBlockLimit, SetFees, SetSigners, Unfreeze};
    matches!(
        leg,
        Leg::SetAdmission { .. } | Leg::SetRestriction { .. } | Leg::SetKeyQuota { .. } | Leg::Configure { .. }
    ) || matches!(
        get_governance_action(leg),
        Some(Freeze(..) | Unfreeze(..) | SetFees(..) | SetBlockLimit(_) | SetSigners(_))
    )
}

/// Returns `leg` as the object of a sentence.
pub(crate) fn describe_leg(assets: &[AssetRecord], leg: &Leg) -> String {
    match leg.get_transfer() {
        Some(Transfer { recipient, asset, amount, .. }) => {
            format!("{} to {recipient}", tilbury_api::describe_amount(assets, *asset, *amount))
        }
        None => format!("the action \"{}\"", tilbury_api::describe_leg(assets, leg)),
    }
}
