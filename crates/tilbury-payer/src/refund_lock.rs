//! The transaction by which a redemption excludes a refund that is in flight on another machine.
//!
//! Only an equal single-use salt stops such a transaction. A refund and a burn each need the salt that version 0.2.0
//! gives them, and those differ. So a redemption first uses up the refund's salt with a *refund lock*, and burns only
//! after that has succeeded. The lock unfreezes the address that equals the payment's ID, which is free and changes
//! nothing. Once the ledger has forgotten the salt, the lock's receipt stops a refund.

use tilbury_types::{Action, Address, AssetId, GovernanceAction, GovernanceRequest, TransactionId};

use super::row::{BatchName, Row, get_redeemed_id};

/// The index of the burn among the rows of a redemption.
pub(super) const BURN_INDEX: usize = 0;
/// The index of its refund lock.
pub(super) const LOCK_INDEX: usize = 1;

/// Returns the refund lock of the payment `id`, which is in `asset`.
pub(super) fn build_refund_lock(asset: AssetId, id: TransactionId) -> Action {
    let action = GovernanceAction::Unfreeze(asset, Address(id.0));
    Action::Governance(Box::new(GovernanceRequest { fee_asset: asset, action }))
}

/// Returns the payment whose refund lock `action` is in the batch `batch_name`.
pub(super) fn get_locked_id(batch_name: &str, action: &Action) -> Option<TransactionId> {
    get_redeemed_id(batch_name, action).filter(|id| *action == build_refund_lock(action.get_fee_asset(), *id))
}

/// Returns whether `rows` of the batch `batch_name` are a burn and its refund lock.
pub(super) fn has_refund_lock(batch_name: &str, rows: &[Row]) -> bool {
    rows.len() == 2 && get_locked_id(batch_name, &rows[LOCK_INDEX].action).is_some()
}

/// Returns `rows`, with a refund lock if the batch `batch_name` is a redemption.
pub(super) fn add_refund_lock(batch_name: &BatchName, mut rows: Vec<Row>) -> Vec<Row> {
    if let (BatchName::Explicit(name), [Row { line_number, action }]) = (batch_name, &rows[..])
        && let Action::Governance(request) = action
        && let GovernanceAction::Burn(asset, _) = request.action
        && let Some(id) = get_redeemed_id(name, action)
    {
        rows.push(Row { line_number: *line_number, action: build_refund_lock(asset, id) });
    }
    rows
}
