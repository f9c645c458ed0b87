//! The checks that precede each signature, commit and repeated submission of a run.

use std::cell::LazyCell;
use std::collections::HashSet;

use super::{Run, is_open};
use crate::chain::Chain;
use crate::error::PayError;
use crate::expiry::choose_expiry;
use crate::funds::check_funds;
use crate::guard::Guard;
use crate::history::History;
use crate::journal::Attempt;
use crate::other_journals::check_pending_attempts;
use crate::outcome::Progress;
use crate::plan::{PayableRow, Plan};
use crate::refund::fetch_originals;
use crate::review::check_gap;
use crate::sender::Sender;
use crate::signing::list_signable_rows;

impl Run<'_> {
    pub(super) fn check_refusal(&self) -> Result<(), PayError> {
        self.sender.refusal.clone().map_or(Ok(()), |reason| Err(PayError::Refused(reason)))
    }

    /// Returns whether the open attempts of earlier runs may be sent again. Another batch can have paid their rows since.
    /// The run then lets them expire, or stops if that takes days.
    pub(super) async fn check_open_rows(
        &mut self,
        chain: &mut impl Chain,
        history: &History,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<bool, PayError> {
        let plan = self.create_plan();
        let rows = plan.list_open_rows(self.rows, self.batch.get_attempts(), |attempt| is_open(attempt, history));
        if rows.is_empty() {
            return Ok(false);
        }
        let result =
            fetch_originals(chain, (self.sender, &self.batch.get_record().name), &rows, &mut self.originals).await;
        let result =
            result.and_then(|()| self.review.compare_rows((&self.batch, history, &self.originals), &plan, &rows));
        match (result, rows.iter().filter_map(|row| row.unpaid_attempt).find(|attempt| attempt.is_offline())) {
            (Err(error), Some(Attempt { id, .. })) => {
                report_progress(Progress::Warning(format!(
                    "transaction {id} is not sent again, but an earlier run has sent it, so it can execute until it expires"
                )));
                Err(error)
            }
            (result, _) => Ok(result.is_ok()),
        }
    }

    /// Returns whether a row is to be signed, or the reason against one. The funds are checked once, for all chunks.
    pub(super) async fn check_payable_rows(
        &mut self,
        chain: &mut impl Chain,
        history: &History,
    ) -> Result<bool, PayError> {
        let (Sender { journal, config, .. }, plan) = (self.sender, self.create_plan());
        if plan.iterate_matched_attempts().count() < self.rows.len() {
            self.check_refusal()?;
        }
        let rows = list_signable_rows((&self.review, &self.signer), &self.batch, &plan);
        if rows.is_empty() {
            return Ok(false);
        }
        fetch_originals(chain, (self.sender, &self.batch.get_record().name), &rows, &mut self.originals).await?;
        self.review.compare_rows((&self.batch, history, &self.originals), &plan, &rows)?;
        if self.review.signed_attempts.is_empty() {
            choose_expiry(config, self.batch.get_attempts(), chain.get_time_ms() + history.clock_lag_ms)?;
            // An audit lacks the receipts of its own block, of which a run that has just ended is one.
            let record = &history.audit.record;
            let is_outdated = config.is_balance_checked
                && self.review.needs_history(&self.batch)
                && journal.read_last_sequence()? > record.outgoing_sequence;
            check_funds(chain, self.sender, (!is_outdated).then_some(record), &rows).await?;
        }
        Ok(true)
    }

    /// Stores `attempts`, whose rows were compared with the journal at `revision`, if that comparison still holds.
    pub(super) fn commit_attempts(
        &mut self,
        history: &History,
        attempts: Vec<Attempt>,
        revision: (u64, u64),
    ) -> Result<(), PayError> {
        let Self { sender, rows, batch, signer, review, originals, .. } = self;
        let first_index = batch.get_attempts().len();
        let ids: HashSet<_> = attempts.iter().map(|attempt| attempt.id).collect();
        batch.commit_signed_attempts(attempts, |batch| {
            check_gap(history)?;
            let has_changed = sender.journal.read_revision()? != revision && Guard::AtomicComparison.is_enabled();
            if has_changed || sender.config.allows_repeats || sender.config.pruned_deposits.is_some() {
                let plan = Plan::new(rows, batch.get_attempts());
                let rows = list_signable_rows((review, signer), batch, &plan);
                review.compare_rows((batch, history, originals), &plan, &rows)?;
                review.record_confirmation(history, &rows)?;
                review.confirm_receipts(batch.get_record(), &rows)?;
            }
            Ok(())
        })?;
        review.signed_attempts.extend(first_index..batch.get_attempts().len());
        // No transaction spans two journals. Of two signers that each read the other's after their commit, one stops.
        if !sender.config.allows_repeats {
            let signed_rows = LazyCell::new(|| -> Vec<PayableRow> {
                Plan::new(rows, batch.get_attempts())
                    .list_open_rows(rows, batch.get_attempts(), |it| ids.contains(&it.id))
            });
            sender.journal.visit_other_journals(|journal| {
                check_pending_attempts(review, (journal, &batch.get_record().name), history, &signed_rows)
            })?;
        }
        // They can have expired during a pause, and another batch can have sent an identical refund.
        Ok(batch.resolve_attempts(&history.audit)?)
    }
}
