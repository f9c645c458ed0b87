//! The checks between reconciling a batch and signing its rows.

use tilbury_types::{Action, StakingAction, is_small_order_key};

use super::batch::Batch;
use super::chain::Chain;
use super::error::PayError;
use super::history::History;
use super::journal::ForeignReceipt;
use super::plan::{PayableRow, Plan};
use super::refund::check_refunds;
use super::repeats::OtherPayments;
use super::row::{Row, describe_action};
use super::sender::Sender;

/// Refuses a `row` that gives funds or a right to an account for which anyone can sign.
pub(super) fn check_keys(row: &Row) -> Result<(), PayError> {
    let address = match &row.action {
        Action::Transfer(transfer) => transfer.recipient,
        Action::Staking(StakingAction::Admit(owner)) => *owner,
        _ => return Ok(()),
    };
    let line_number = row.line_number;
    if is_small_order_key(&address.0) { Err(PayError::SmallOrderKey { line_number, address }) } else { Ok(()) }
}

/// A reconciled batch.
pub(super) struct Review<'a> {
    pub(super) sender: &'a Sender,
    pub(super) rows: &'a [Row],
    pub(super) batch: &'a Batch<'a>,
    pub(super) history: &'a History,
    /// Whether the batch's name comes from a file's path.
    pub(super) is_derived: bool,
    /// Whether the batch is compared with all of the sender's receipts, and not only with those since it first signed.
    pub(super) needs_history: bool,
}

impl Review<'_> {
    fn describe_others<'b>(&'b self, foreign_receipts: &'b [ForeignReceipt]) -> OtherPayments<'b> {
        let (batch_name, stopped_batches) = (&self.batch.get_record().name, &self.history.stopped_batches);
        OtherPayments { journal: &self.sender.journal, batch_name, stopped_batches, foreign_receipts }
    }

    /// Refuses `payable_rows`, which are those of `plan`, if one of them could be paid twice or is an invalid refund.
    pub(super) async fn check_rows(
        &self,
        chain: &mut impl Chain,
        plan: &Plan,
        payable_rows: &[PayableRow<'_>],
    ) -> Result<(), PayError> {
        let (Sender { assets, signer, journal, config, .. }, attempts) = (self.sender, self.batch.get_attempts());
        if payable_rows.is_empty() {
            return Ok(());
        }
        if let Some((orphan, Row { line_number, .. })) = plan.find_edit(payable_rows, attempts) {
            let (batch_name, sent_payment) =
                (self.batch.get_record().name.clone(), describe_action(assets, orphan.get_action()));
            return Err(PayError::EditedRow {
                batch_name,
                sent_payment,
                sent_id: orphan.id,
                line_number: *line_number,
            });
        }
        let first_sequence =
            if self.needs_history { Some(1) } else { attempts.first().map(|first| first.first_sequence) };
        let foreign_receipts = first_sequence.map(|sequence| journal.list_foreign_receipts(sequence)).transpose()?;
        let others = self.describe_others(foreign_receipts.as_deref().unwrap_or_default());
        if !config.allows_repeats {
            if self.is_derived {
                others.check_copies(self.rows, payable_rows)?;
            }
            others.check_retries(payable_rows)?;
        }
        check_refunds(chain, assets, signer.get_address(), attempts, &others, payable_rows).await?;
        match &self.history.gap {
            Some(gap) => Err(PayError::HistoryGap { first_sequence: *gap.start(), last_sequence: *gap.end() }),
            None => Ok(()),
        }
    }

    /// Keeps the user's confirmation of `payable_rows`, so that the stopped batches which they repeat ask only once.
    pub(super) fn record_confirmation(&self, payable_rows: &[PayableRow]) -> Result<(), PayError> {
        if self.sender.config.allows_repeats {
            self.describe_others(&[]).dismiss_repeated_batches(payable_rows)
        } else {
            Ok(())
        }
    }
}
