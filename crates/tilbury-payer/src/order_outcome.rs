//! Whether an order has executed, as a pure function of its content and the receipts of all keys of its name.
//!
//! The ID of a keyed receipt omits its content, so an ID alone never answers that.

use tilbury_types::{Address, KeyedReceiptId, Leg, ResultCode};

use crate::failures::MAX_QUOTE_LEG_COUNT;
use crate::journal::{StoredReceipt, convert_detail};

/// What the caller knows of an order.
#[derive(Clone, Copy)]
pub(crate) struct OrderContent<'a> {
    pub(crate) account: &'a Address,
    /// The account's legs, or `None` for any single order, as in a look-up or a cancellation.
    pub(crate) legs: Option<&'a [Leg]>,
    /// The deadline of its key, or `None` for any.
    pub(crate) deadline_s: Option<u32>,
    /// The last second in which it can execute. A key with an earlier deadline does not exclude it.
    pub(crate) expiry_s: u32,
}

/// What a receipt means for an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OrderOutcome {
    /// Every leg has taken effect.
    Executed,
    /// No leg has, and the receipt has the cause.
    Failed,
    Cancelled,
    /// The name has executed with another deadline.
    OtherDeadline,
    /// The name has executed other legs, or a batch of rows.
    OtherContent,
}

/// Returns the outcome of `order`, and the receipt that decides it, or `None` if its name has no `receipts`. They are in the
/// order of execution, and have every leg of each.
pub(crate) fn decide_order<'a>(
    order: OrderContent,
    receipts: &'a [StoredReceipt],
) -> Option<(OrderOutcome, &'a StoredReceipt)> {
    let executions = || receipts.chunk_by(StoredReceipt::has_same_instruction);
    let count_effects = |legs: &[StoredReceipt]| legs.iter().filter(|it| it.code.is_effective()).count();
    // Nothing later undoes an effect.
    let legs = executions().find(|legs| count_effects(legs) > 0).or_else(|| executions().next_back())?;
    let (deadline_s, effect_count) = (KeyedReceiptId::from_id(&legs[0].id).deadline_s, count_effects(legs));
    let is_leg = |(leg, receipt): (&Leg, &StoredReceipt)| {
        // A hold's receipt shows its transfer.
        let has_kind =
            !receipt.code.is_effective() || (receipt.code == ResultCode::HELD) == matches!(leg, Leg::Hold(_));
        has_kind && receipt.leg == convert_detail(&leg.to_receipt_detail(order.account, 0))
    };
    let has_content = match order.legs {
        Some(own_legs) => own_legs.len() == legs.len() && own_legs.iter().zip(legs).all(is_leg),
        None => legs.len() <= MAX_QUOTE_LEG_COUNT.into(),
    };
    let outcome = match legs[0].code {
        ResultCode::CANCELLED if deadline_s >= order.expiry_s => OrderOutcome::Cancelled,
        ResultCode::CANCELLED => OrderOutcome::OtherDeadline,
        _ if !has_content || (1..legs.len()).contains(&effect_count) => OrderOutcome::OtherContent,
        _ if deadline_s < order.expiry_s || order.deadline_s.is_some_and(|it| it != deadline_s) => {
            OrderOutcome::OtherDeadline
        }
        _ if effect_count > 0 => OrderOutcome::Executed,
        _ => OrderOutcome::Failed,
    };
    Some((outcome, legs.iter().find(|it| it.code != ResultCode::ABORTED).unwrap_or(&legs[0])))
}

/// Returns whether a command can have continued a name with its next key, after an execution with `codes`.
pub(crate) fn is_retryable(mut codes: impl Iterator<Item = ResultCode>) -> bool {
    codes.all(|code| !code.is_effective() && code != ResultCode::CANCELLED)
}
