//! Records which signatures a process has checked, independently of what its mempool believes.

use std::cell::RefCell;
use std::collections::HashSet;

use tilbury_mempool::{EntryList, ListVerdict, Verifier};
use tilbury_types::{Batch, Operation, OperationError, TransactionId};

/// The first and the last ID of a list of transactions, and its length. Every ID would take too much memory.
type ListKey = (TransactionId, TransactionId, usize);

#[derive(Default)]
pub(super) struct VerifiedLists(RefCell<HashSet<ListKey>>);

impl VerifiedLists {
    /// Returns a verifier that records the lists which `verifier` finds valid.
    pub(super) fn record_calls<'a>(&'a self, verifier: &'a dyn Verifier) -> impl Verifier + 'a {
        RecordingVerifier { verifier, lists: self }
    }

    pub(super) fn contains(&self, batch: &Batch) -> bool {
        let entries = batch.get_entries();
        self.0.borrow().contains(&(*entries[0].get_id(), *entries[entries.len() - 1].get_id(), entries.len()))
    }
}

struct RecordingVerifier<'a> {
    verifier: &'a dyn Verifier,
    lists: &'a VerifiedLists,
}

impl Verifier for RecordingVerifier<'_> {
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        let verdicts = self.verifier.verify_lists(lists);
        for (list, _) in lists.iter().zip(&verdicts).filter(|(_, verdict)| verdict.invalid_indices.is_empty()) {
            if let Some((first, last)) = list.entries.first().zip(list.entries.last()) {
                self.lists.0.borrow_mut().insert((*first.get_id(), *last.get_id(), list.entries.len()));
            }
        }
        verdicts
    }

    fn verify_operation(&self, operation: &Operation) -> Result<(), OperationError> {
        self.verifier.verify_operation(operation)
    }
}
