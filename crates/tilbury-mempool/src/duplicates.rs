//! Verifies a transaction once if it is in several batches, as it is after a client has sent it to a second gateway.
//!
//! A transaction is skipped only if all its bytes, with its signatures, equal those of a transaction in a batch that this
//! node has verified. The ID excludes the signatures, so it only locates that candidate. No content of the index can thus
//! change a verdict, and the index needs neither a collision-resistant hash nor consistency between threads.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tilbury_signatures::Hint;
use tilbury_types::{Batch, BatchEntry, Operation, OperationError};

use crate::signatures::{EntryList, ListVerdict};
use crate::verification::Verifier;

/// Number of slots of the index, which takes 8 MiB. At 200,000 transactions/s, four of five slots survive a second.
const SLOT_COUNT: usize = 1 << 20;
/// Number of verified batches that a slot can refer to.
const BATCH_COUNT: usize = 1 << 14;

/// The position of a verified transaction, with 32 bits of its ID.
#[derive(Clone, Copy)]
struct Slot {
    tag: u32,
    batch_index: u16,
    entry_index: u16,
}

impl Slot {
    fn from_word(word: u64) -> Self {
        Self { tag: (word >> 32) as u32, batch_index: (word >> 16) as u16, entry_index: word as u16 }
    }

    fn to_word(self) -> u64 {
        u64::from(self.tag) << 32 | u64::from(self.batch_index) << 16 | u64::from(self.entry_index)
    }
}

/// Returns the index of the slot of `entry`, and its tag.
fn locate_slot(entry: &BatchEntry) -> (usize, u32) {
    let [index, tag] = [0, 1].map(|position| u32::from_le_bytes(entry.get_id().0.as_chunks().0[position]));
    (index as usize % SLOT_COUNT, tag)
}

/// A [`Verifier`] for one chain that passes only new transactions to the verifier `V`. All threads of a node share one.
pub struct DeduplicatingVerifier<V> {
    inner: V,
    slots: Box<[AtomicU64]>,
    /// A ring of batches whose signatures are all valid. It keeps none of them in memory.
    batches: Mutex<Vec<Weak<Batch>>>,
    next_batch_number: AtomicU16,
}

/// What remains of an [`EntryList`] that has duplicates.
struct Remainder {
    entry_indices: Vec<usize>,
    hints: Vec<Hint>,
}

impl<V> DeduplicatingVerifier<V> {
    /// Returns a verifier that knows no transaction.
    pub fn new(inner: V) -> Self {
        let slots = (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect();
        let batches = Mutex::new((0..BATCH_COUNT).map(|_| Weak::new()).collect());
        Self { inner, slots, batches, next_batch_number: AtomicU16::new(0) }
    }

    fn lock_batches(&self) -> MutexGuard<'_, Vec<Weak<Batch>>> {
        self.batches.lock().expect("no thread panics with this lock")
    }

    /// Records `batch`, whose signatures are all valid.
    fn insert_batch(&self, batch: &Arc<Batch>) {
        let batch_index = self.next_batch_number.fetch_add(1, Relaxed) % BATCH_COUNT as u16;
        self.lock_batches()[usize::from(batch_index)] = Arc::downgrade(batch);
        for (entry, entry_index) in batch.get_entries().iter().zip(0..) {
            let (slot_index, tag) = locate_slot(entry);
            self.slots[slot_index].store(Slot { tag, batch_index, entry_index }.to_word(), Relaxed);
        }
    }

    /// Returns whether `slot` refers to a verified transaction with the bytes of `entry`.
    fn is_duplicate(&self, entry: &BatchEntry, slot: Slot) -> bool {
        if slot.tag != locate_slot(entry).1 {
            return false;
        }
        let Some(batch) = self.lock_batches()[usize::from(slot.batch_index)].upgrade() else { return false };
        let candidate = batch.get_entries().get(usize::from(slot.entry_index));
        candidate.is_some_and(|candidate| candidate.as_bytes() == entry.as_bytes())
    }

    /// Returns the new transactions of `list`, or `None` if all must be verified.
    fn remove_duplicates(&self, list: &EntryList) -> Option<Remainder> {
        // Only the verification of a signature yields its hint.
        if list.batch.is_none() || list.creates_hints {
            return None;
        }
        // The loads have a loop of their own, so that their cache misses overlap.
        let words = Vec::from_iter(list.entries.iter().map(|entry| self.slots[locate_slot(entry).0].load(Relaxed)));
        let is_new = |index: &usize| !self.is_duplicate(list.entries[*index], Slot::from_word(words[*index]));
        let entry_indices = Vec::from_iter((0..words.len()).filter(is_new));
        if entry_indices.len() == words.len() {
            return None;
        }
        let mut remaining_indices = entry_indices.iter().peekable();
        let (mut all_hints, mut hints) = (list.hints.iter(), Vec::with_capacity(list.hints.len()));
        for (index, entry) in list.entries.iter().enumerate() {
            let is_kept = remaining_indices.next_if_eq(&&index).is_some();
            hints.extend(all_hints.by_ref().take(entry.count_signatures()).filter(|_| is_kept));
        }
        Some(Remainder { entry_indices, hints })
    }
}

impl<V: Verifier> Verifier for DeduplicatingVerifier<V> {
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        let remainders = Vec::from_iter(lists.iter().map(|list| self.remove_duplicates(list)));
        let new_lists = lists.iter().zip(&remainders).map(|(list, remainder)| match remainder {
            Some(Remainder { entry_indices, hints }) => {
                let entries = entry_indices.iter().map(|index| list.entries[*index]);
                EntryList { hints, ..EntryList::new(entries, list.max_invalid_count) }
            }
            None => list.clone(),
        });
        let mut verdicts = self.inner.verify_lists(&Vec::from_iter(new_lists));
        for ((list, remainder), verdict) in lists.iter().zip(&remainders).zip(&mut verdicts) {
            if let Some(Remainder { entry_indices, .. }) = remainder {
                verdict.invalid_indices.iter_mut().for_each(|index| *index = entry_indices[*index]);
            }
            if let Some(batch) = list.batch.filter(|_| verdict.invalid_indices.is_empty()) {
                self.insert_batch(batch);
            }
        }
        verdicts
    }

    fn verify_operation(&self, operation: &Operation) -> Result<(), OperationError> {
        self.inner.verify_operation(operation)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tilbury_types::ChainId;

    use super::*;
    use crate::signatures::tests::build_entry;
    use crate::signatures::verify_lists;

    /// Verifies lists, and records the salts and the hints of the last one.
    #[derive(Default)]
    struct RecordingVerifier(RefCell<(Vec<u64>, Vec<Hint>)>);

    impl Verifier for RecordingVerifier {
        fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
            self.0.replace((lists[0].entries.iter().map(|entry| entry.get_salt()).collect(), lists[0].hints.to_vec()));
            verify_lists(lists)
        }

        fn verify_operation(&self, operation: &Operation) -> Result<(), OperationError> {
            operation.verify(&ChainId::ZERO)
        }
    }

    type TestVerifier = DeduplicatingVerifier<RecordingVerifier>;

    /// Returns a batch of transactions, each from its salt and the validity of its signatures.
    fn build_batch(patterns: &[(u64, &[bool])]) -> Arc<Batch> {
        Arc::new(Batch::new(patterns.iter().map(|(salt, validity)| build_entry(*salt, validity)).collect()).unwrap())
    }

    /// Returns the invalid indices of `list`, and the salts of the transactions that were verified for it.
    fn verify_list(verifier: &TestVerifier, list: EntryList) -> (Vec<usize>, Vec<u64>) {
        let verdict = verifier.verify_lists(&[list]).remove(0);
        (verdict.invalid_indices, verifier.inner.0.borrow().0.clone())
    }

    /// Returns a verifier that has accepted the returned batch with the salts 1 and 2.
    fn create_verifier() -> (TestVerifier, Arc<Batch>) {
        let verifier = TestVerifier::new(RecordingVerifier::default());
        let batch = build_batch(&[(1, &[true]), (2, &[true; 2])]);
        assert_eq!(verify_list(&verifier, EntryList::from_batch(&batch)), (vec![], vec![1, 2]));
        (verifier, batch)
    }

    #[test]
    fn duplicates_are_skipped_with_their_hints() {
        let (verifier, _known_batch) = create_verifier();
        let batch = build_batch(&[(2, &[true; 2]), (3, &[true; 2]), (1, &[true]), (4, &[true])]);
        let hints = [1, 2, 3, 4, 5, 6].map(|byte| Hint([byte; 32]));
        let list = EntryList { hints: &hints, ..EntryList::from_batch(&batch) };
        assert_eq!(verify_list(&verifier, list), (vec![], vec![3, 4]));
        assert_eq!(verifier.inner.0.borrow().1, [hints[2], hints[3], hints[5]]);
    }

    #[test]
    fn forged_signature_with_a_known_id_is_refused() {
        let (verifier, known_batch) = create_verifier();
        for (salt, validity) in [(1, &[false][..]), (2, &[true, false]), (2, &[false]), (1, &[true, false])] {
            let batch = build_batch(&[(1, &[true]), (salt, validity)]);
            assert_eq!(batch.get_entries()[1].get_id(), known_batch.get_entries()[salt as usize - 1].get_id());
            assert_eq!(verify_list(&verifier, EntryList::from_batch(&batch)), (vec![1], vec![salt]));
        }
    }

    #[test]
    fn transactions_of_an_invalid_batch_are_verified_again() {
        let (verifier, _known_batch) = create_verifier();
        // The search stops at the first forgery, so the second one has no verdict.
        let first_batch = build_batch(&[(3, &[false]), (4, &[false])]);
        assert_eq!(verify_list(&verifier, EntryList::from_batch(&first_batch)).0, [0]);
        for salt in [3, 4] {
            let batch = build_batch(&[(salt, &[false])]);
            assert_eq!(verify_list(&verifier, EntryList::from_batch(&batch)), (vec![0], vec![salt]));
        }
    }

    #[test]
    fn relay_verifies_duplicates_for_their_hints() {
        let (verifier, batch) = create_verifier();
        let list = EntryList { creates_hints: true, ..EntryList::from_batch(&batch) };
        assert_eq!(verify_list(&verifier, list), (vec![], vec![1, 2]));
    }

    #[test]
    fn transactions_of_a_dropped_batch_are_verified_again() {
        let (verifier, known_batch) = create_verifier();
        drop(known_batch);
        let batch = build_batch(&[(1, &[true])]);
        assert_eq!(verify_list(&verifier, EntryList::from_batch(&batch)), (vec![], vec![1]));
    }
}
