//! Everything that the sender has sent outside one batch, whichever signer, name or journal sent it.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use tilbury_types::{Action, Address, GovernanceAction, ResultCode, TransactionId, Transfer, encode};

use super::journal::{BatchRecord, ForeignReceipt, Journal};
use super::row::{get_transfer, is_obligation_name};
use crate::guard::Guard;
use tilbury_client::StorageError;

/// An attempt of another batch, or a successful receipt that the journal cannot attribute.
#[derive(Clone)]
pub(super) struct OtherPayment {
    pub(super) id: TransactionId,
    pub(super) action: Action,
    /// Its receipt's sequence number. Of an online attempt, it is the lowest possible one.
    pub(super) sequence: u64,
    /// Whether it has succeeded, or still can.
    pub(super) is_live: bool,
    /// It is `None` for a foreign receipt.
    pub(super) batch: Option<BatchRecord>,
}

/// Returns the bytes by which [`OtherPayments`] groups `action`: the recipient of a transfer, or the whole action.
pub(super) fn encode_group_key(action: &Action) -> Vec<u8> {
    get_transfer(action).map_or_else(|| encode(action), |transfer| transfer.recipient.0.into())
}

pub(super) struct OtherPayments<'a> {
    pub(super) journal: &'a Journal,
    pub(super) batch_name: &'a str,
    /// The successful foreign receipts, in ascending order.
    pub(super) foreign_receipts: Vec<ForeignReceipt>,
    /// The other foreign receipts.
    pub(super) failed_receipts: Vec<ForeignReceipt>,
    foreign_groups: HashMap<Vec<u8>, Vec<OtherPayment>>,
    sequences: OnceCell<HashMap<TransactionId, u64>>,
    signer_batch_names: OnceCell<HashMap<TransactionId, String>>,
    /// The results of [`Self::is_single_payment`], by batch name.
    single_payments: RefCell<HashMap<String, bool>>,
}

impl<'a> OtherPayments<'a> {
    /// Loads the payments outside the batch `batch_name`, with the foreign receipts from `first_sequence` on.
    pub(super) fn load(
        journal: &'a Journal,
        batch_name: &'a str,
        first_sequence: Option<u64>,
    ) -> Result<Self, StorageError> {
        let receipts = first_sequence.map_or(Ok(Vec::new()), |it| journal.list_foreign_receipts(it))?;
        let (foreign_receipts, failed_receipts): (Vec<_>, _) =
            receipts.into_iter().partition(|receipt| receipt.summary.code == ResultCode::SUCCESS);
        let mut foreign_groups = HashMap::<_, Vec<_>>::new();
        for receipt @ ForeignReceipt { summary, .. } in foreign_receipts.iter().rev() {
            if let Some(action) = receipt.to_action() {
                let group = foreign_groups.entry(encode_group_key(&action)).or_default();
                group.push(OtherPayment {
                    id: summary.id,
                    action,
                    sequence: summary.sequence,
                    is_live: true,

                    batch: None,
                });
            }
        }
        Ok(Self {
            journal,
            batch_name,
            foreign_receipts,
            failed_receipts,
            foreign_groups,
            sequences: OnceCell::new(),
            signer_batch_names: OnceCell::new(),
            single_payments: RefCell::default(),
        })
    }

    /// Returns the foreign receipts below `end_sequence`.
    pub(super) fn get_receipts_before(&self, end_sequence: u64) -> &[ForeignReceipt] {
        &self.foreign_receipts[..self.foreign_receipts.partition_point(|it| it.summary.sequence < end_sequence)]
    }

    /// Returns the name of the reported batch that has sent `id`, if the journal of another signer has it.
    pub(super) fn find_signer_batch(&self, id: &TransactionId) -> Result<Option<&String>, StorageError> {
        let names = match self.signer_batch_names.get() {
            Some(names) => names,
            None => {
                let names = self.journal.read_signer_journals(Journal::list_reported_ids)?;
                self.signer_batch_names.get_or_init(|| names.into_iter().collect())
            }
        };
        Ok(names.get(id))
    }

    /// Returns those of `receipts` below `end_sequence` that no journal attributes to another reported batch.
    pub(super) fn select_unattributed_receipts<'b>(
        &self,
        receipts: &'b [ForeignReceipt],
        end_sequence: u64,
    ) -> Result<Vec<&'b ForeignReceipt>, StorageError> {
        let mut unattributed_receipts = Vec::new();
        for receipt in receipts.iter().take_while(|it| it.summary.sequence < end_sequence) {
            if self.find_signer_batch(&receipt.summary.id)?.is_none_or(|name| name == self.batch_name) {
                unattributed_receipts.push(receipt);
            }
        }
        Ok(unattributed_receipts)
    }

    /// Returns whether the batch `name` has sent only one payment, which can have equal rows.
    pub(super) fn is_single_payment(&self, name: &str) -> Result<bool, StorageError> {
        let mut results = self.single_payments.borrow_mut();
        if !results.contains_key(name) {
            results.insert(name.into(), self.journal.has_single_action(name)?);
        }
        Ok(results[name])
    }

    /// Returns whether a file with `row_count` different rows, of which the batch `name` has `match_count`, is its copy.
    ///
    /// Most of the smaller batch must match. One row does not make a file the copy of a single payment, unless that has a
    /// name and the file is new: one that `is_extended` has sent rows of its own. Of foreign
    /// receipts, which have no `name`, and of a batch that has run elsewhere, the expired rows are unknown, so one
    /// match counts.
    pub(super) fn is_similar_batch(
        &self,
        name: Option<&str>,
        match_count: usize,
        row_count: usize,
        is_extended: bool,
    ) -> Result<bool, StorageError> {
        let Some(name) = name else { return Ok(true) };
        let can_be_file =
            self.journal.find_batch(Some(name))?.is_some_and(|it| it.has_chosen_name()) && !is_obligation_name(name);
        let min_count = if Path::new(name).is_absolute() || (can_be_file && !is_extended) { 1 } else { 2 };
        let is_majority = |action_count: usize| 2 * match_count > row_count.min(action_count.max(min_count));
        Ok(Guard::SimilarBatch.is_enabled() && self.journal.count_actions(name)?.is_none_or(is_majority))
    }

    /// Returns the sequence number of the latest successful governance action for which `select` has a value, with it.
    pub(super) fn find_last_action<T: Ord>(
        &self,
        select: impl Fn(&GovernanceAction) -> Option<T>,
    ) -> Result<Option<(u64, T)>, StorageError> {
        let select_action = |(sequence, action)| match action {
            Action::Governance(request) => Some((sequence, select(&request.action)?)),
            _ => None,
        };
        let foreign_actions =
            self.foreign_receipts.iter().filter_map(|it| Some((it.summary.sequence, it.to_action()?)));
        Ok(foreign_actions.chain(self.journal.list_governance_actions()?).filter_map(select_action).max())
    }

    /// Returns the recipients of the sender's transfers that satisfy `is_match`.
    pub(super) fn list_recipients(
        &self,
        is_match: impl Fn(&Transfer) -> bool,
    ) -> Result<BTreeSet<Address>, StorageError> {
        let mut recipients = BTreeSet::new();
        let mut add_transfer =
            |transfer: &Transfer| recipients.extend(is_match(transfer).then_some(transfer.recipient));
        self.foreign_groups.values().flatten().filter_map(|it| get_transfer(&it.action)).for_each(&mut add_transfer);
        self.journal.visit_transfers(add_transfer)?;
        Ok(recipients)
    }

    /// Returns the payments with `group_key`: the journal's attempts and then the foreign receipts, each newest first.
    pub(super) fn list_payments(&self, group_key: &[u8]) -> Result<Vec<OtherPayment>, StorageError> {
        let attempts = self.journal.list_other_attempts(Some(self.batch_name), group_key)?.into_iter();
        let mut payments = Vec::new();
        for (batch, attempt) in attempts {
            payments.push(OtherPayment {
                id: attempt.id,
                // An offline transaction is built days before it executes.
                sequence: if attempt.is_offline() { self.find_sequence(&attempt.id)? } else { attempt.first_sequence },
                is_live: attempt.is_live(),
                action: attempt.transaction.body.action,
                batch: Some(batch),
            });
        }
        payments.extend(self.foreign_groups.get(group_key).into_iter().flatten().cloned());
        Ok(payments)
    }

    /// Returns the sequence number of the receipt `id`, or the highest possible one if it is not stored.
    fn find_sequence(&self, id: &TransactionId) -> Result<u64, StorageError> {
        let sequences = match self.sequences.get() {
            Some(sequences) => sequences,
            None => {
                let receipts = self.journal.list_receipts(1, u64::MAX)?;
                self.sequences.get_or_init(|| receipts.iter().map(|receipt| (receipt.id, receipt.sequence)).collect())
            }
        };
        Ok(sequences.get(id).copied().unwrap_or(u64::MAX))
    }
}
