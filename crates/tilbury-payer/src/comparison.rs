//! The comparison of due rows with the payments of other batches, which no key connects to them. It can only refuse.
//!
//! | a row is refused if a payment | and that payment |
//! |---|---|
//! | [matches](list_match_keys) it | followed the run that left the row or its batch unpaid |
//! | matches it | belongs to a run that stopped without a result |
//! | matches it | is anywhere in the history, and the batch is a file without a name |
//! | has its [payee](find_payee_key) | the same, while the file has paid no row |
//! | equals it | followed the batch's first receipt, or the row pays a request |
//! | has its invoice | is anywhere in the history, and the row is a deposit |

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use tilbury_client::StorageError;
use tilbury_types::{KeyedReceiptId, Leg, ReceiptPrefix, TransactionId};

use crate::batch::{Batch, BatchState, MAX_ABSENT_PART_COUNT};
use crate::decision::{Conflict, Decision, Policy, decide_rows};
use crate::error::PayError;
use crate::guard::Guard;
use crate::journal::{Journal, StoredReceipt};
use crate::match_key::{Fields, MatchKey, find_payee_key, list_invoice_keys, list_match_keys};
use crate::repeats::Repeats;
use crate::row::{BatchName, Row, get_refunded_id};

/// The earlier runs of a batch, which determine the payments that can have replaced its rows.
#[derive(Default)]
pub(crate) struct Scope {
    /// The sequence number since which the batch has unpaid rows.
    due_sequence: Option<u64>,
    /// The same for single rows, by the key of all their fields.
    due_rows: HashMap<MatchKey, u64>,
    /// The sequence number of the batch's first receipt.
    first_sequence: Option<u64>,
    has_paid_row: bool,
    /// Whether the batch is a refund row of a file without `--batch`.
    pub(crate) is_in_unnamed_file: bool,
}

fn find_minimum(first: Option<u64>, second: Option<u64>) -> Option<u64> {
    first.into_iter().chain(second).min()
}

impl Scope {
    /// Reads the scope of `batch`, which has `state`, from `journal` and its other journals of the same chain.
    pub(crate) fn load(journal: &Journal, batch: &Batch, state: &BatchState) -> Result<Self, StorageError> {
        let (mut scope, mut finished_sequence) = (Self::default(), 0);
        for journal in iterate_signer_journals(journal) {
            if let Some(run) = journal.find_run(&batch.record.name)? {
                finished_sequence = finished_sequence.max(run.finished_sequence);
                let due_sequence = run.due_sequence.filter(|sequence| *sequence >= finished_sequence);
                scope.due_sequence = find_minimum(scope.due_sequence, due_sequence);
                journal.load_due_rows(&run.name)?.into_iter().for_each(|(key, sequence)| scope.add_row(key, sequence));
            }
        }
        // A run with another journal can have stopped after any receipt.
        let mut sequences = state.receipts.iter().map(|receipt| receipt.sequence);
        scope.first_sequence = sequences.clone().next();
        scope.due_sequence = find_minimum(scope.due_sequence, sequences.find(|it| *it >= finished_sequence));
        scope.has_paid_row = state.receipts.iter().any(StoredReceipt::is_success);
        let failures = state.receipts.iter().filter(|it| !it.is_success());
        let attempts = state.attempts.iter().flat_map(|it| it.legs.iter().map(|leg| (leg, it.first_sequence)));
        for (leg, sequence) in failures.filter_map(|it| Some((it.leg.as_ref()?, it.sequence))).chain(attempts) {
            scope.add_row(Fields::All(leg).compute_key(), sequence);
        }
        Ok(scope)
    }

    /// Records that the batch had unpaid rows at `sequence`, as when it was built for offline signers.
    pub(crate) fn add_due_sequence(&mut self, sequence: u64) {
        self.due_sequence = find_minimum(self.due_sequence, Some(sequence));
    }

    fn add_row(&mut self, key: MatchKey, sequence: u64) {
        self.due_rows.entry(key).and_modify(|it| *it = sequence.min(*it)).or_insert(sequence);
    }

    /// Returns the keys of the payments that stop `leg` of the batch `name`, each with the sequence number from which
    /// they do. Without one, only those of stopped runs do. `was_due` says that the batch was due on an earlier chain.
    fn list_conditions(&self, name: &BatchName, leg: &Leg, was_due: bool) -> Vec<(MatchKey, Option<u64>)> {
        let own_key = Fields::All(leg).compute_key();
        let is_copy =
            (matches!(name, BatchName::Derived(_)) || self.is_in_unnamed_file) && Guard::CopiedFile.is_enabled();
        let due_sequence = find_minimum(self.due_sequence, self.due_rows.get(&own_key).copied());
        let select_later = |sequence: Option<u64>| sequence.filter(|_| Guard::LaterPayment.is_enabled());
        let sequence = if is_copy || was_due { Some(0) } else { select_later(due_sequence) };
        let (keys, sequence) = match (name, leg.get_transfer()) {
            (BatchName::Deposit(_) | BatchName::Refund { .. }, None) => return Vec::new(),
            (BatchName::Deposit(_), Some(transfer)) => {
                ([list_invoice_keys(transfer), vec![Fields::FailedReference(transfer).compute_key()]].concat(), Some(0))
            }
            (BatchName::Request(_), _) => (vec![own_key], Some(0)),
            _ => (list_match_keys(leg), sequence),
        };
        let payee_key = (is_copy && !self.has_paid_row).then(|| find_payee_key(leg)).flatten();
        let equal_condition = select_later(self.first_sequence).map(|sequence| (own_key, Some(sequence)));
        keys.into_iter().chain(payee_key).map(|key| (key, sequence)).chain(equal_condition).collect()
    }
}

pub(crate) fn iterate_signer_journals(journal: &Journal) -> impl Iterator<Item = &Journal> {
    [journal].into_iter().chain(&journal.other_journals).filter(|it| has_same_stream(it, journal))
}

/// Iterates over the journals of other chains and of former issuers that `journal` has attached.
pub(crate) fn iterate_former_journals(journal: &Journal) -> impl Iterator<Item = &Journal> {
    journal.other_journals.iter().filter(|it| !has_same_stream(it, journal))
}

pub(crate) fn has_same_stream(journal: &Journal, other: &Journal) -> bool {
    (journal.chain_id, journal.sender) == (other.chain_id, other.sender)
}

/// A payment of a run whose result the user has not got.
#[derive(Clone, Copy)]
struct UnreportedPayment {
    id: TransactionId,
    /// The index in [`OtherPayments::stopped_names`], unless the batch is running.
    stopped_index: Option<usize>,
}

/// The payments in a journal, other than those of one run's batches.
pub(crate) struct OtherPayments<'a> {
    journal: &'a Journal,
    /// What the IDs of the batches' receipts start with, also of those that another run has stored since.
    own_prefixes: HashSet<ReceiptPrefix>,
    unreported_payments: HashMap<(MatchKey, bool), UnreportedPayment>,
    stopped_names: Vec<String>,
    /// The results of [`Self::find_latest_payment`].
    latest_payments: HashMap<(MatchKey, bool), Option<(u64, TransactionId)>>,
}

fn is_refund(leg: &Leg) -> bool {
    get_refunded_id(leg).is_some()
}

impl<'a> OtherPayments<'a> {
    /// Loads the payments of `journal` outside `batches`, each of which comes with its state.
    pub(crate) fn load(journal: &'a Journal, batches: &[(&Batch, &BatchState)]) -> Result<Self, StorageError> {
        let mut own_prefixes = HashSet::new();
        for (batch, state) in batches {
            let key_ids =
                (state.part_count..state.part_count + MAX_ABSENT_PART_COUNT).filter_map(|it| batch.derive_key_id(it));
            own_prefixes.extend(key_ids.map(|id| journal.compute_receipt_prefix(id)));
            own_prefixes.extend(state.receipts.iter().map(|receipt| KeyedReceiptId::from_id(&receipt.id).prefix));
        }
        let own_names: HashSet<_> = batches.iter().flat_map(|(batch, _)| batch.list_run_names()).collect();
        let (mut unreported_payments, mut stopped_names) = (HashMap::new(), Vec::new());
        for source in iterate_signer_journals(journal) {
            for (run, is_running) in source.list_unreported_runs()?.iter().filter(|it| !own_names.contains(&it.0.name))
            {
                let state = match is_running {
                    true => BatchState { attempts: source.load_attempts(&run.name)?, ..BatchState::default() },
                    false => BatchState::load(source, run)?,
                };
                let receipts = state.receipts.iter().filter(|receipt| receipt.is_executed_order());
                let attempts = state.attempts.iter().filter(|it| it.is_pending()).flat_map(|it| it.iterate_legs());
                let stopped_index = (!is_running).then_some(stopped_names.len());
                stopped_names.extend(stopped_index.map(|_| run.name.clone()));
                for (id, leg) in receipts.filter_map(|it| Some((it.id, it.leg.as_ref()?))).chain(attempts) {
                    let payment = UnreportedPayment { id, stopped_index };
                    for key in list_match_keys(leg).into_iter().chain([Fields::All(leg).compute_key()]) {
                        let entry = unreported_payments.entry((key, is_refund(leg))).or_insert(payment);
                        *entry = std::cmp::max_by_key(*entry, payment, |it| it.stopped_index);
                    }
                }
            }
        }
        Ok(Self { journal, own_prefixes, unreported_payments, stopped_names, latest_payments: HashMap::new() })
    }

    /// Returns the sequence number and the ID of the latest receipt with `key`. The refunds of two payments never
    /// replace each other, so a row that `is_refund_row` is compared with no refund.
    fn find_latest_payment(
        &mut self,
        key: MatchKey,
        is_refund_row: bool,
    ) -> Result<Option<(u64, TransactionId)>, StorageError> {
        let is_other = |it: &StoredReceipt| {
            !(self.own_prefixes.contains(&KeyedReceiptId::from_id(&it.id).prefix)
                || (is_refund_row && it.leg.as_ref().is_some_and(is_refund)))
        };
        Ok(match self.latest_payments.entry((key, is_refund_row)) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                *entry.insert(self.journal.find_latest_match(key, is_other)?.map(|it| (it.sequence, it.id)))
            }
        })
    }

    /// As [`Self::find_latest_payment`], for the payments of unreported runs.
    fn find_unreported_payment(&self, key: MatchKey, is_refund_row: bool) -> Option<UnreportedPayment> {
        let find_refund = || self.unreported_payments.get(&(key, true)).filter(|_| !is_refund_row);
        self.unreported_payments.get(&(key, false)).or_else(find_refund).copied()
    }

    /// Adds those `rows` of the batch `name`, which has `scope`, to `repeats` that a payment stops.
    pub(crate) fn check_rows(
        &mut self,
        (name, scope): (&BatchName, &Scope),
        rows: &[&Row],
        was_due: bool,
        repeats: &mut Repeats,
    ) -> Result<(), StorageError> {
        for &&Row { line_number, ref leg } in rows {
            for (key, first_sequence) in scope.list_conditions(name, leg, was_due) {
                let unreported_payment = self.find_unreported_payment(key, is_refund(leg));
                if let Some(UnreportedPayment { id, stopped_index: Some(index) }) = unreported_payment
                    && Guard::UnreportedPayment.is_enabled()
                {
                    let batch_name = self.stopped_names[index].clone();
                    repeats.add_row(line_number, id, PayError::UnreportedPayment { line_number, id, batch_name });
                    break;
                }
                let Some(first_sequence) = first_sequence else { continue };
                let payment = self.find_latest_payment(key, is_refund(leg))?.filter(|it| it.0 >= first_sequence);
                if let Some(id) = payment.map(|(_, id)| id).or(unreported_payment.map(|it| it.id)) {
                    let batch_name = self.journal.find_receipt_run(&id)?.filter(|it| it.is_named).map(|it| it.name);
                    let error = match name {
                        BatchName::Derived(_) if !scope.has_paid_row => {
                            PayError::CopiedFile { line_number, id, batch_name }
                        }
                        _ => PayError::PaidElsewhere { line_number, id, batch_name },
                    };
                    repeats.add_row(line_number, id, error);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Adds those `rows` of `batch`, which has `scope`, to `repeats` that a payment on this or another chain can have paid.
    pub(crate) fn compare_rows(
        &mut self,
        batch: &Batch,
        scope: &Scope,
        rows: &[&Row],
        repeats: &mut Repeats,
    ) -> Result<(), StorageError> {
        let mut journals = Vec::new();
        for journal in iterate_former_journals(self.journal) {
            journals.push((journal.find_last_receipt()?.map(|receipt| receipt.timestamp_ms), journal));
        }
        journals.sort_by_key(|(timestamp_ms, _)| *timestamp_ms);
        // Once the batch was due on a chain, every payment of a later one follows that.
        let mut was_due = false;
        for (_, journal) in journals {
            let state = compare_with_former_runs(journal, batch, rows, repeats)?;
            let mut scope = Scope::load(journal, batch, &state)?;
            journal
                .list_run_starts(&batch.record.name)?
                .iter()
                .for_each(|start| scope.add_due_sequence(start.sequence));
            OtherPayments::load(journal, &[(batch, &state)])?.check_rows(
                (&batch.name, &scope),
                rows,
                was_due,
                repeats,
            )?;
            was_due |= scope.due_sequence.is_some();
        }
        self.check_rows((&batch.name, scope), rows, was_due, repeats)
    }

    /// Keeps the user's confirmation of `rows`, so that the stopped runs which they match ask only once.
    pub(crate) fn confirm_rows(&self, rows: &[&Row]) -> Result<(), StorageError> {
        let keys = rows.iter().flat_map(|row| list_match_keys(&row.leg));
        let indices: HashSet<_> =
            keys.filter_map(|key| self.find_unreported_payment(key, false)?.stopped_index).collect();
        iterate_signer_journals(self.journal).try_for_each(|journal| {
            indices.iter().try_for_each(|index| journal.mark_reported(&self.stopped_names[*index]))
        })
    }

    /// Refuses the `rows` of an unnamed run with the user's confirmation if they match a stopped run that had it too. The
    /// confirmation is part of that command, so its rerun confirms nothing new.
    pub(crate) fn check_interrupted_repetition(&self, rows: &[&Row]) -> Result<(), PayError> {
        for &&Row { line_number, ref leg } in rows {
            if let Some(UnreportedPayment { id, stopped_index: Some(index) }) =
                self.find_unreported_payment(Fields::All(leg).compute_key(), false)
                && let Some(run) = self.journal.find_run(&self.stopped_names[index])?
                && run.allows_repeats
                && !run.is_named
            {
                return Err(PayError::UnreportedPayment { line_number, id, batch_name: run.name });
            }
        }
        Ok(())
    }
}

/// Adds those of `rows` to `repeats` that `batch` has paid according to the former `journal`, or that a run with it would
/// refuse. Returns the batch's state in it.
pub(crate) fn compare_with_former_runs(
    journal: &Journal,
    batch: &Batch,
    rows: &[&Row],
    repeats: &mut Repeats,
) -> Result<BatchState, StorageError> {
    let state = batch.load_state(journal)?;
    let policy =
        Policy { time_ms: u64::MAX, start_sequence: u64::MAX, history_end_sequence: u64::MAX, ..Policy::default() };
    let due_rows: Vec<_> = rows.iter().copied().cloned().collect();
    let Decision { results, due_rows, .. } = decide_rows(&batch.name, &due_rows, &state, &policy);
    let decision = decide_rows(&batch.name, &batch.rows, &state, &policy);
    let conflict_id = match decision.conflict {
        Some(Conflict::MissingRow(id, _) | Conflict::Cancelled(id) | Conflict::IncompletePart(id)) => Some(id),
        _ => None,
    };
    for (index, (&&Row { line_number, .. }, result)) in rows.iter().zip(results).enumerate() {
        let is_sent = result.fate.is_none() || due_rows.binary_search(&index).is_err();
        if let Some(id) = result.id.filter(|_| is_sent).or(conflict_id) {
            repeats.add_row(line_number, id, PayError::PaidOnOtherChain { line_number, id });
        }
    }
    Ok(state)
}
