//! The input of a run.

use tilbury_api::AmountView;
use tilbury_types::{Action, Address, Amount, AssetId, AssetRecord, Reference, TransactionId, Transfer};

/// The identity of a list of rows across runs, journals and machines.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchName {
    /// The user chose the name. The batch can repeat the payments of earlier batches.
    Explicit(String),
    /// The name comes from the path of a file, which can be a copy of an earlier file. The batch is refused if it
    /// resembles earlier payments.
    Derived(String),
    /// Every run is a new batch, except that it continues the journal's latest run if that has the same rows and
    /// stopped without a result.
    Unnamed,
}

const DEPOSIT_PREFIXES: [&str; 2] = ["mint for deposit ", "transfer of deposit "];
const REDEMPTION_PREFIX: &str = "redemption ";

impl BatchName {
    /// Returns the names of the mint and of the transfer of the deposit with `reference`.
    pub fn from_deposit(reference: &[u8]) -> [Self; 2] {
        DEPOSIT_PREFIXES.map(|prefix| Self::Explicit(format!("{prefix}{}", String::from_utf8_lossy(reference))))
    }

    /// Returns the name of the burn that redeems the payment `id`. It excludes a refund of that payment.
    pub fn from_redemption(id: TransactionId) -> Self {
        Self::Explicit(format_redemption_name(id))
    }
}

pub(super) fn format_redemption_name(id: TransactionId) -> String {
    format!("{REDEMPTION_PREFIX}{id}")
}

/// Returns the payment that the batch `batch_name` redeems with `action`.
pub(super) fn get_redeemed_id(batch_name: &str, action: &Action) -> Option<TransactionId> {
    batch_name.strip_prefix(REDEMPTION_PREFIX)?.parse().ok().filter(|_| matches!(action, Action::Governance(_)))
}

/// Returns whether `batch_name` identifies what is owed: a deposit, a redemption or a payment request. Two such batches
/// are never retries of each other.
pub(super) fn is_obligation_name(batch_name: &str) -> bool {
    DEPOSIT_PREFIXES.into_iter().chain([REDEMPTION_PREFIX, "tilbury:til1"]).any(|prefix| batch_name.starts_with(prefix))
}

/// Returns whether `payment` settles the deposit or the payment request that the batch `batch_name` pays with `action`.
pub(super) fn is_same_obligation(batch_name: &str, action: &Action, payment: &Action) -> bool {
    let Some((row, payment)) = get_transfer(action).zip(get_transfer(payment)) else { return false };
    if batch_name.starts_with(DEPOSIT_PREFIXES[1]) {
        (row.recipient, row.asset, &row.reference) == (payment.recipient, payment.asset, &payment.reference)
    } else {
        is_obligation_name(batch_name) && row == payment
    }
}

/// One transaction to execute once.
#[derive(Clone, Debug)]
pub(super) struct Row {
    pub(super) line_number: u64,
    pub(super) action: Action,
}

/// The part of a transfer that a spreadsheet does not rewrite.
pub(super) type PaymentKey = (Address, AssetId, Amount);

pub(super) fn get_transfer(action: &Action) -> Option<&Transfer> {
    if let Action::Transfer(transfer) = action { Some(transfer) } else { None }
}

pub(super) fn get_payment_key(action: &Action) -> Option<PaymentKey> {
    get_transfer(action).map(|transfer| (transfer.recipient, transfer.asset, transfer.amount))
}

pub(super) fn get_refunded_id(action: &Action) -> Option<TransactionId> {
    if let Reference::Refund(id) = get_transfer(action)?.reference { Some(id) } else { None }
}

pub(super) fn describe_amount(assets: &[AssetRecord], transfer: &Transfer) -> String {
    let amount = AmountView::new(assets, transfer.asset, transfer.amount);
    format!("{} {}", amount.value, amount.asset)
}

pub(super) fn describe_action(assets: &[AssetRecord], action: &Action) -> String {
    let describe_transfer = |transfer| format!("{} to {}", describe_amount(assets, transfer), transfer.recipient);
    get_transfer(action)
        .map_or_else(|| format!("the action \"{}\"", tilbury_api::describe_action(assets, action)), describe_transfer)
}
