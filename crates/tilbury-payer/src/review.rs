//! The checks of a batch against the journal. They wait for nothing, so they can run inside its transaction.

use std::collections::{HashMap, HashSet};

use tilbury_types::{Action, GovernanceAction, ReceiptDetail, ResultCode, StakingAction, encode, is_small_order_key};

use super::batch::Batch;
use super::deposit::find_other_mints;
use super::edits::iterate_edited_receipts;
use super::error::PayError;
use super::history::History;
use super::journal::{Attempt, BatchRecord};
use super::other_journals::check_other_journals;
use super::other_payments::OtherPayments;
use super::outcome::Fate;
use super::plan::{PayableRow, Plan};
use super::refund::{Originals, check_redemptions, check_repeated_refunds};
use super::repeats::Comparison;
use super::row::{Row, describe_action, get_refunded_id, get_transfer};
use super::sender::Sender;
use super::signer::Signer;
use super::supply_edits::{check_supply_edits, list_supply_edits};
use crate::guard::Guard;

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

/// The input of one run.
pub(super) struct Review<'a> {
    pub(super) sender: &'a Sender,
    pub(super) rows: &'a [Row],
    /// Whether the batch's name comes from a file's path.
    pub(super) is_derived: bool,
    /// Whether the journal had the batch before this run.
    pub(super) is_rerun: bool,
    /// The indices of the attempts that this run has signed.
    pub(super) signed_attempts: HashSet<usize>,
}

impl Review<'_> {
    /// Returns whether the rows are a file's, and not a single payment.
    pub(super) fn is_file(&self) -> bool {
        self.rows.len() > 1 || self.is_derived || self.sender.config.is_payment_file
    }

    /// Returns whether `batch` must be compared with everything that the sender has paid. A batch without a name has no
    /// earlier payments, unless it is a refund.
    pub(super) fn needs_history(&self, batch: &Batch) -> bool {
        batch.get_record().is_named || self.rows.iter().any(|row| get_refunded_id(&row.action).is_some())
    }

    /// Refuses `payable_rows`, which are those of the `plan` for `batch`, if one of them could be paid twice.
    pub(super) fn compare_rows(
        &self,
        (batch, history, originals): (&Batch, &History, &Originals),
        plan: &Plan,
        payable_rows: &[PayableRow<'_>],
    ) -> Result<(), PayError> {
        let (Sender { assets, journal, config, .. }, record, attempts) =
            (self.sender, batch.get_record(), batch.get_attempts());
        if let Some((orphan, &Row { line_number, .. })) = plan.find_edit(payable_rows, attempts) {
            let (batch_name, sent_payment) = (record.name.clone(), describe_action(assets, orphan.get_action()));
            return Err(PayError::EditedRow { batch_name, sent_payment, sent_id: orphan.id, line_number });
        }
        let first_sequence =
            if self.needs_history(batch) { Some(1) } else { attempts.first().map(|first| first.first_sequence) };
        let others = OtherPayments::load(journal, &record.name, first_sequence)?;
        check_repeated_refunds(attempts, &others, payable_rows)?;
        let recognizable_sequence = self.find_recognizable_sequence(&others)?;
        check_redemptions((self.sender, recognizable_sequence), originals, &others, payable_rows)?;
        if !config.allows_repeats {
            let earlier_attempts = (0..)
                .zip(attempts)
                .filter(|(index, it)| !self.signed_attempts.contains(index) && !it.is_start_marker());
            let recognizable_sequence = if record.has_chosen_name() { recognizable_sequence } else { 0 };
            let signer_attempts = journal.read_signer_journals(|it| it.load_attempts(&record.name))?;
            let failed_sequence = self.find_failed_row(&others, recognizable_sequence)?;
            // The start of the batch's runs with other journals.
            let other_sequence = signer_attempts
                .iter()
                .filter(|it| !it.is_start_marker())
                .map(|it| it.first_sequence)
                .chain(failed_sequence)
                .min();
            let start_sequence =
                earlier_attempts.map(|(_, attempt)| attempt.first_sequence).chain(other_sequence).min();
            let comparison = Comparison {
                others: &others,
                stopped_batches: &history.stopped_batches,
                is_derived: self.is_derived,
                is_file: self.is_file(),
                start_sequence,
                order_sequence: self.find_order_sequence(attempts.iter().chain(&signer_attempts)),
                other_mints: find_other_mints(self.sender, &others, self.rows, start_sequence.unwrap_or(u64::MAX)),
                has_unknown_rows: record.is_adopted || !record.is_reported || other_sequence.is_some(),
                unattributed_receipts: others
                    .select_unattributed_receipts(&others.foreign_receipts, recognizable_sequence)?,
            };
            check_other_journals(self, &others, history, payable_rows)?;
            comparison.check_rows(self.rows, payable_rows)?;
            check_supply_edits(self.sender, &others, &comparison.unattributed_receipts, payable_rows)?;
            payable_rows.iter().try_for_each(|payable| check_hidden_execution(record, &others, payable))?;
        } else if !record.is_named && Guard::InterruptedRepeat.is_enabled() {
            // The confirmation of a stopped run is part of its command, so its rerun confirms nothing new.
            let is_rerun = |stopped: &&BatchRecord| stopped.allows_repeats && !stopped.is_named && attempts.is_empty();
            for BatchRecord { name, .. } in history.stopped_batches.iter().filter(is_rerun) {
                if let Some((line_number, Attempt { id, .. })) = self.find_repeated_attempt(name, payable_rows)? {
                    return Err(PayError::UnreportedPayment { line_number, id, batch_name: name.clone() });
                }
            }
        }
        check_gap(history)?;
        config.pruned_deposits.filter(|_| !config.accepts_history_gap).map_or(Ok(()), |it| it.check_issuers(&others))
    }

    /// Returns the sequence number at which the offline file that this run submits was built.
    pub(super) fn get_build_sequence(&self) -> Option<u64> {
        match &self.sender.signer {
            Signer::Offline(file) if !file.rows.is_empty() => Some(file.first_sequence),
            _ => None,
        }
    }

    /// Returns the sequence number at which the batch of `attempts` was first refused or built, if it has transfers.
    fn find_order_sequence<'b>(&self, attempts: impl Iterator<Item = &'b Attempt>) -> Option<u64> {
        let sequences =
            attempts.filter(|it| it.is_start_marker()).map(|it| it.first_sequence).chain(self.get_build_sequence());
        sequences.min().filter(|_| self.rows.iter().any(|row| get_transfer(&row.action).is_some()))
    }

    /// Returns the first failed receipt below `recognizable_sequence` that equals a row. It can be the batch's attempt.
    fn find_failed_row(&self, others: &OtherPayments, recognizable_sequence: u64) -> Result<Option<u64>, PayError> {
        let receipts = others.select_unattributed_receipts(&others.failed_receipts, recognizable_sequence)?;
        if receipts.is_empty() {
            return Ok(None);
        }
        let actions: HashSet<_> = self.rows.iter().map(|row| encode(&row.action)).collect();
        let receipt =
            receipts.iter().find(|it| it.to_action().is_some_and(|action| actions.contains(&encode(&action))));
        Ok(receipt.map(|it| it.summary.sequence))
    }

    /// Returns the sequence number from which on no receipt can have a salt that the signer cannot test. Only a key
    /// file that signs alone uses such salts.
    pub(super) fn find_recognizable_sequence(&self, others: &OtherPayments) -> Result<u64, PayError> {
        if matches!(self.sender.signer, Signer::Key(_))
            || (others.foreign_receipts.is_empty() && others.failed_receipts.is_empty())
            || !Guard::SecretSalt.is_enabled()
        {
            return Ok(0);
        }
        let address = self.sender.signer.get_address();
        let last_change = others.find_last_action(|action| match action {
            GovernanceAction::SetSigners(set) => Some(set.threshold > 1 || !set.keys.contains(&address)),
            _ => None,
        })?;
        Ok(if let Some((sequence, true)) = last_change { sequence + 1 } else { u64::MAX })
    }

    /// Returns a live attempt of the batch `name` that equals one of `payable_rows`, with that row's line number.
    fn find_repeated_attempt(
        &self,
        name: &str,
        payable_rows: &[PayableRow],
    ) -> Result<Option<(u64, Attempt)>, PayError> {
        let live_attempts = self.sender.journal.load_attempts(name)?.into_iter().filter(Attempt::is_live);
        let mut attempts: HashMap<_, _> =
            live_attempts.map(|attempt| (encode(attempt.get_action()), attempt)).collect();
        Ok(payable_rows.iter().find_map(|it| Some((it.row.line_number, attempts.remove(&encode(&it.row.action))?))))
    }

    /// Keeps what the user's confirmations of `payable_rows` say of receipts, so that next month's rows need none.
    pub(super) fn confirm_receipts(&self, record: &BatchRecord, payable_rows: &[PayableRow]) -> Result<(), PayError> {
        let Sender { journal, config, .. } = self.sender;
        let pruned_deposits = config.pruned_deposits.filter(|_| config.accepts_history_gap);
        if !record.has_chosen_name() || !(config.allows_repeats || pruned_deposits.is_some()) {
            return Ok(());
        }
        let others = OtherPayments::load(journal, &record.name, Some(1))?;
        let end_sequence = if config.allows_repeats { self.find_recognizable_sequence(&others)? } else { 0 };
        let receipts = others.select_unattributed_receipts(&others.foreign_receipts, end_sequence)?;
        iterate_edited_receipts(&record.name, &receipts, payable_rows)
            .map(|(_, receipt)| receipt)
            .chain(list_supply_edits(&record.name, &receipts, payable_rows).into_iter().map(|it| it.summary))
            .try_for_each(|receipt| journal.confirm_receipt(receipt.sequence))?;
        pruned_deposits.map_or(Ok(()), |it| it.record_confirmation(&others))
    }

    /// Keeps the user's confirmation of `payable_rows`, so that the stopped batches which they repeat ask only once.
    pub(super) fn record_confirmation(&self, history: &History, payable_rows: &[PayableRow]) -> Result<(), PayError> {
        for BatchRecord { name, .. } in history.stopped_batches.iter().filter(|_| self.sender.config.allows_repeats) {
            if self.find_repeated_attempt(name, payable_rows)?.is_some() {
                self.sender.journal.mark_reported(name)?;
            }
        }
        Ok(())
    }
}

/// Refuses a row of the batch `record` that a transaction can have executed which no comparison of actions finds.
fn check_hidden_execution(record: &BatchRecord, others: &OtherPayments, payable: &PayableRow) -> Result<(), PayError> {
    let line_number = payable.row.line_number;
    if let Some(attempt) = payable.unpaid_attempt
        && attempt.fate.and_then(Fate::get_code) == Some(ResultCode::SALT_USED)
    {
        return Err(PayError::SaltUsed { line_number, id: attempt.id });
    }
    // A staking receipt does not have its action, so it can be this batch's with another argument.
    // The effects of the other staking actions do not accumulate.
    if record.has_chosen_name()
        && matches!(
            payable.row.action,
            Action::Staking(StakingAction::Admit(_) | StakingAction::Bond(_) | StakingAction::Unbond(_))
        )
        && let Some(receipt) = others.foreign_receipts.iter().rfind(|receipt| receipt.detail == ReceiptDetail::Staking)
    {
        return Err(PayError::UnrecognizedReceipt { line_number, id: receipt.summary.id });
    }
    Ok(())
}

/// Fails if `history` lacks receipts that the user has not accepted as pruned.
pub(super) fn check_gap(history: &History) -> Result<(), PayError> {
    match &history.gap {
        Some(gap) => Err(PayError::HistoryGap { first_sequence: *gap.start(), last_sequence: *gap.end() }),
        None => Ok(()),
    }
}
