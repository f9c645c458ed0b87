//! The comparison of a named mint or burn with the receipts that can be the same batch with another amount.
//!
//! Such a receipt has no reference, and only a key file can test its own salts. For another signer, each foreign mint or
//! burn of the asset therefore counts, unless its salt proves that it belongs to another batch.

use std::collections::HashMap;

use tilbury_types::{Action, Address, GovernanceAction, Reference, TransactionId, Transfer};

use super::deposit::check_other_recipients;
use super::error::PayError;
use super::identity::BatchSigner;
use super::journal::ForeignReceipt;
use super::other_payments::OtherPayments;
use super::plan::PayableRow;
use super::row::{BatchName, format_redemption_name, is_obligation_name};
use super::sender::Sender;
use super::signer::Signer;

/// The recipient of every start marker.
const MARKER_RECIPIENT: Address = Address([0; 32]);

/// Returns whether both actions mint, or both burn, the same asset.
fn is_same_supply_change(action: &Action, other_action: &Action) -> bool {
    use GovernanceAction::{Burn, Mint};
    let (Action::Governance(request), Action::Governance(other_request)) = (action, other_action) else { return false };
    matches!(
        (&request.action, &other_request.action),
        (Mint(asset, _), Mint(other_asset, _)) | (Burn(asset, _), Burn(other_asset, _)) if asset == other_asset
    )
}

/// Returns the unconfirmed `receipts` of which the only row of the batch `batch_name` can be an edit.
pub(super) fn list_supply_edits<'a>(
    batch_name: &str,
    receipts: &[&'a ForeignReceipt],
    payable_rows: &[PayableRow],
) -> Vec<&'a ForeignReceipt> {
    let [PayableRow { row, .. }] = payable_rows else { return Vec::new() };
    // The transfer of a deposit reveals an edit, and a redemption has none.
    if is_obligation_name(batch_name) {
        return Vec::new();
    }
    let is_edit = |receipt: &&ForeignReceipt| {
        !receipt.is_confirmed && receipt.to_action().is_some_and(|action| is_same_supply_change(&row.action, &action))
    };
    receipts.iter().copied().filter(is_edit).collect()
}

/// Refuses the mint or burn in `payable_rows` if one of the unattributed `receipts` can belong to its batch, and a
/// deposit that another account has received.
pub(super) fn check_supply_edits(
    sender: &Sender,
    others: &OtherPayments,
    receipts: &[&ForeignReceipt],
    payable_rows: &[PayableRow],
) -> Result<(), PayError> {
    check_other_recipients(others, payable_rows)?;
    let mut receipts = list_supply_edits(others.batch_name, receipts, payable_rows);
    if let Signer::Offline(file) = &sender.signer
        && !file.rows.is_empty()
    {
        // The build of the file has compared the earlier receipts.
        receipts.retain(|receipt| receipt.summary.sequence >= file.first_sequence);
    }
    if receipts.is_empty() {
        return Ok(());
    }
    // Each named offline build leaves a start marker, whichever machine submits its file.
    let markers = others.journal.list_other_attempts(Some(others.batch_name), &MARKER_RECIPIENT.0)?;
    for receipt @ ForeignReceipt { summary, .. } in receipts.into_iter().rev() {
        let Some(action) = receipt.to_action() else { continue };
        let is_batch_of_receipt = |name: String| {
            let timestamps_ms = HashMap::from([(summary.id, summary.timestamp_ms)]);
            let signer = BatchSigner::new(&sender.chain_id, &sender.signer, &name);
            !signer.recognize_receipts(&action, 0, timestamps_ms).is_empty()
        };
        let earlier_markers = markers.iter().filter(|(_, marker)| marker.first_sequence <= summary.sequence);
        let built_names = earlier_markers.map(|(batch, _)| batch.name.clone());
        let obligation_names = iterate_obligation_names(others, summary.sequence, &action);
        if !interleave_names(built_names, obligation_names).any(is_batch_of_receipt) {
            return Err(PayError::UnrecognizedReceipt { line_number: payable_rows[0].row.line_number, id: summary.id });
        }
    }
    Ok(())
}

/// Alternates between `names` and `other_names`, each of which starts with its most probable name.
fn interleave_names(
    names: impl Iterator<Item = String>,
    other_names: impl Iterator<Item = String>,
) -> impl Iterator<Item = String> {
    let (mut names, mut other_names) = (names.fuse(), other_names.fuse());
    std::iter::repeat_with(move || [names.next(), other_names.next()])
        .take_while(|pair| *pair != [None, None])
        .flatten()
        .flatten()
}

/// Iterates over the deposits or redemptions to which the receipt `sequence` with `action` can belong, nearest first. The
/// transfer after a mint has the deposit's reference, and the refund lock before a burn has the payment's ID.
fn iterate_obligation_names(others: &OtherPayments, sequence: u64, action: &Action) -> impl Iterator<Item = String> {
    let change = if let Action::Governance(request) = action { Some(&request.action) } else { None };
    let is_burn = matches!(change, Some(GovernanceAction::Burn(..)));
    let (earlier_receipts, later_receipts) =
        others.foreign_receipts.split_at(others.get_receipts_before(sequence).len());
    let receipts = (earlier_receipts.iter().rev().take_while(move |_| is_burn))
        .chain(later_receipts.iter().chain(&others.failed_receipts).take_while(move |_| !is_burn));
    receipts.filter_map(move |receipt| match receipt.to_action()? {
        Action::Transfer(Transfer { asset, amount, reference: Reference::Invoice(reference), .. })
            if change == Some(&GovernanceAction::Mint(asset, amount)) =>
        {
            let [BatchName::Explicit(name), _] = BatchName::from_deposit(reference.as_slice()) else { return None };
            Some(name)
        }
        Action::Governance(request) if is_burn => {
            let GovernanceAction::Unfreeze(_, address) = request.action else { return None };
            Some(format_redemption_name(TransactionId(address.0)))
        }
        _ => None,
    })
}
