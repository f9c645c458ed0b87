//! A deposit is made once, also across a change of the issuer. The chain does not list former issuers, so only the
//! depositor's receipts show their deposits.

use std::collections::{HashMap, HashSet};

use tilbury_types::{Action, AssetId, GovernanceAction, Reference, TransactionId, Transfer};

use super::error::PayError;
use super::identity::BatchSigner;
use super::other_payments::OtherPayments;
use super::plan::PayableRow;
use super::row::{BatchName, Row, get_transfer};
use super::sender::Sender;

/// Says that some receipts of a depositor are pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrunedDeposits {
    /// The deposit's asset.
    pub asset: AssetId,
    /// Whether the genesis document names the sender as its issuer.
    pub is_first_issuer: bool,
}

impl PrunedDeposits {
    /// Returns the sequence number of the sender's latest hand-over of the asset, or zero.
    fn find_hand_over(self, others: &OtherPayments) -> Result<u64, PayError> {
        let is_hand_over = |action: &_| matches!(action, GovernanceAction::SetIssuer(asset, _) if *asset == self.asset);
        Ok(others.find_last_action(|action| is_hand_over(action).then_some(()))?.map_or(0, |(sequence, ())| sequence))
    }

    /// Fails if the asset can have had another issuer, unless the journal has the user's confirmation.
    pub(super) fn check_issuers(self, others: &OtherPayments) -> Result<(), PayError> {
        let sequence = self.find_hand_over(others)?;
        let is_known =
            (self.is_first_issuer && sequence == 0) || others.journal.has_accepted_asset(self.asset, sequence)?;
        if is_known { Ok(()) } else { Err(PayError::PrunedDeposit) }
    }

    /// Keeps the user's confirmation until the sender hands the asset over.
    pub(super) fn record_confirmation(self, others: &OtherPayments) -> Result<(), PayError> {
        Ok(others.journal.accept_asset(self.asset, self.find_hand_over(others)?)?)
    }
}

/// Refuses the transfer of a deposit in `payable_rows` if another batch has paid its reference with its amount or recipient,
/// on any chain. That is the same deposit before a correction. An unsuccessful transfer counts too,
/// because its mint has preceded it.
pub(super) fn check_other_recipients(others: &OtherPayments, payable_rows: &[PayableRow]) -> Result<(), PayError> {
    let [PayableRow { row: Row { line_number, action: Action::Transfer(row) }, .. }] = payable_rows else {
        return Ok(());
    };
    let Reference::Invoice(reference) = &row.reference else { return Ok(()) };
    if BatchName::from_deposit(reference.as_slice())[1] != BatchName::Explicit(others.batch_name.into()) {
        return Ok(());
    }
    let is_same_deposit = |it: &Transfer| {
        (it.asset, &it.reference) == (row.asset, &row.reference)
            && (it.amount == row.amount || it.recipient == row.recipient)
    };
    let check_payments = |payments: &OtherPayments| {
        let is_deposit = |action: &Action| get_transfer(action).is_some_and(is_same_deposit);
        let failed_receipt = payments.failed_receipts.iter().find(|it| it.to_action().as_ref().is_some_and(is_deposit));
        let mut unpaid_id = failed_receipt.map(|receipt| receipt.summary.id);
        for recipient in payments.list_recipients(is_same_deposit)? {
            for payment in payments.list_payments(&recipient.0)?.into_iter().filter(|it| is_deposit(&it.action)) {
                if payment.is_live {
                    return Err(PayError::EditedPayment { line_number: *line_number, id: payment.id });
                }
                unpaid_id = Some(payment.id);
            }
        }
        // A deposit that has attempted its own transfer mints nothing more.
        unpaid_id.filter(|_| payable_rows[0].unpaid_attempt.is_none()).map_or(Ok(()), |id| {
            Err(PayError::Refused(format!(
                "transaction {id} failed to pay this reference, so the deposit may already be minted. Send \
                 that transfer again, or pass --allow-repeat to continue with this deposit"
            )))
        })
    };
    check_payments(others)?;
    others.journal.visit_other_journals(|it| check_payments(&OtherPayments::load(it, others.batch_name, Some(1))?))
}

/// Returns the foreign receipts from `first_sequence` on that equal the mint of `rows`, and belong to other deposits.
/// The transfer of a deposit has the reference that names its mint.
pub(super) fn find_other_mints(
    sender: &Sender,
    others: &OtherPayments,
    rows: &[Row],
    first_sequence: u64,
) -> HashSet<TransactionId> {
    let [Row { action: mint @ Action::Governance(request), .. }] = rows else { return HashSet::new() };
    let (mut timestamps_ms, mut ids) = (HashMap::new(), HashSet::new());
    for receipt in &others.foreign_receipts[others.get_receipts_before(first_sequence).len()..] {
        match receipt.to_action() {
            Some(action) if action == *mint => {
                _ = timestamps_ms.insert(receipt.summary.id, receipt.summary.timestamp_ms)
            }
            Some(Action::Transfer(Transfer { asset, amount, reference: Reference::Invoice(reference), .. }))
                if request.action == GovernanceAction::Mint(asset, amount) =>
            {
                let [BatchName::Explicit(name), _] = BatchName::from_deposit(reference.as_slice()) else { continue };
                let signer = BatchSigner::new(&sender.chain_id, &sender.signer, &name);
                ids.extend(signer.recognize_receipts(mint, 0, timestamps_ms.clone()).iter().map(|it| it.id));
                timestamps_ms.retain(|id, _| !ids.contains(id));
            }
            _ => {}
        }
    }
    ids
}
