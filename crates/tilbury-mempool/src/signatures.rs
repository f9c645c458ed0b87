//! Verification of the signatures of many transactions in one group, which is much cheaper than one at a time.

use std::sync::Arc;

use tilbury_signatures::{Backend, Group, Hint, SignedMessage};
use tilbury_types::{Batch, BatchEntry};

/// Transactions that get one [`ListVerdict`]: a batch or a submission.
#[derive(Clone, Debug)]
pub struct EntryList<'a> {
    /// The transactions.
    pub entries: Vec<&'a BatchEntry>,
    /// The batch that consists of exactly `entries`, unless the list is a submission.
    pub batch: Option<&'a Arc<Batch>>,
    /// The number of invalid transactions after which the rest of the list stays unverified. It must not be zero.
    ///
    /// Finding one costs as much as verifying hundreds of valid ones, so this bounds what a sender can make a node spend.
    pub max_invalid_count: usize,
    /// An untrusted hint for each signature in order, or none.
    pub hints: &'a [Hint],
    /// Whether the verdict should have hints for other nodes.
    pub creates_hints: bool,
}

impl<'a> EntryList<'a> {
    /// Returns a list without hints.
    pub fn new(entries: impl IntoIterator<Item = &'a BatchEntry>, max_invalid_count: usize) -> Self {
        Self {
            entries: entries.into_iter().collect(),
            batch: None,
            max_invalid_count,
            hints: &[],
            creates_hints: false,
        }
    }

    /// Returns the list of `batch`, without hints. One invalid signature makes the whole batch invalid.
    pub fn from_batch(batch: &'a Arc<Batch>) -> Self {
        Self { batch: Some(batch), ..Self::new(batch.get_entries(), 1) }
    }
}

/// What verification has found in an [`EntryList`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListVerdict {
    /// The indices of the transactions with an invalid signature, in ascending order. If their number is
    /// [`EntryList::max_invalid_count`], the transactions after the last one are unverified.
    pub invalid_indices: Vec<usize>,
    /// A hint for each signature if [`EntryList::creates_hints`] and the back end has them, and otherwise none.
    pub hints: Vec<Hint>,
}

/// Returns whether the signatures of all `entries` are valid.
pub fn are_signatures_valid(entries: &[&BatchEntry]) -> bool {
    verify_lists(&[EntryList::new(entries.iter().copied(), 1)])[0].invalid_indices.is_empty()
}

/// Returns the verdict on each of `lists`.
pub(crate) fn verify_lists(lists: &[EntryList]) -> Vec<ListVerdict> {
    let mut messages = Vec::with_capacity(lists.iter().map(|list| list.entries.len()).sum());
    // For each list and each of its transactions, the index in `messages` after the transaction's last signature.
    let entry_ends = Vec::from_iter(lists.iter().map(|list| append_messages(list, &mut messages)));
    let mut group = Group::new(Backend::get_default(), &messages);
    let mut next_invalid = group.find_next_invalid(0);
    let mut verdicts = Vec::with_capacity(lists.len());
    let mut list_start = 0;
    for (list, entry_ends) in lists.iter().zip(entry_ends) {
        let list_end = entry_ends.last().copied().unwrap_or(list_start);
        let mut invalid_indices = Vec::new();
        while let Some(message_index) = next_invalid.filter(|index| *index < list_end) {
            let entry_index = entry_ends.partition_point(|end| *end <= message_index);
            invalid_indices.push(entry_index);
            let is_at_limit = invalid_indices.len() == list.max_invalid_count;
            next_invalid = group.find_next_invalid(if is_at_limit { list_end } else { entry_ends[entry_index] });
        }
        let hints = match list.creates_hints && group.has_hints() {
            true => (list_start..list_end).map(|index| group.create_hint(index)).collect(),
            false => Vec::new(),
        };
        verdicts.push(ListVerdict { invalid_indices, hints });
        list_start = list_end;
    }
    verdicts
}

/// Appends the signatures of `list` to `messages`, and returns the length of `messages` after each transaction.
fn append_messages(list: &EntryList, messages: &mut Vec<SignedMessage>) -> Vec<usize> {
    let mut hints = list.hints.iter().copied();
    let append_entry = |entry: &&BatchEntry| {
        let message = entry.get_id().to_message();
        for (key, signature) in entry.iterate_signatures() {
            let hint = hints.next().unwrap_or(Hint::NONE);
            messages.push(SignedMessage { key: key.0, signature: signature.0, message, hint });
        }
        messages.len()
    };
    list.entries.iter().map(append_entry).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use tilbury_types::fixtures::derive_account_key;
    use tilbury_types::{Action, Authorization, ChainId, StakingAction, Transaction};

    use super::*;

    /// Returns a transaction with one signature for each of `validity`, which says whether that signature is valid.
    pub(crate) fn build_entry(salt: u64, validity: &[bool]) -> BatchEntry {
        let action = Action::Staking(StakingAction::Withdraw);
        let mut transaction = Transaction::sign(&ChainId::ZERO, &derive_account_key(0), salt, 0, action);
        let message = transaction.body.compute_id(&ChainId::ZERO).to_message();
        let mut keys = Vec::from_iter((0..validity.len()).map(derive_account_key));
        keys.sort_by_key(|key| key.get_address());
        let signatures = Vec::from_iter(keys.iter().zip(validity).map(|(key, is_valid)| {
            (key.get_address(), key.sign(if *is_valid { &message } else { b"another message" }))
        }));
        transaction.authorization = match signatures[..] {
            [(_, signature)] => Authorization::Ed25519(signature),
            _ => Authorization::Multisignature(signatures),
        };
        BatchEntry::new(&ChainId::ZERO, transaction).unwrap()
    }

    #[test]
    fn each_list_gets_its_own_invalid_transactions_up_to_its_limit() {
        let patterns: [&[bool]; 6] = [&[true], &[true; 3], &[false; 2], &[true, true, false], &[true], &[false]];
        let entries = Vec::from_iter((0..).zip(patterns).map(|(salt, validity)| build_entry(salt, validity)));
        let cases = [
            (0..6, 9, vec![2, 3, 5]),
            (0..0, 1, vec![]),
            (0..6, 2, vec![2, 3]),
            (0..2, 1, vec![]),
            (3..6, 1, vec![0]),
            (5..6, 1, vec![0]),
            (4..5, 1, vec![]),
        ];
        let lists =
            cases.clone().map(|(range, max_invalid_count, _)| EntryList::new(&entries[range], max_invalid_count));
        let actual = Vec::from_iter(verify_lists(&lists).into_iter().map(|verdict| verdict.invalid_indices));
        assert_eq!(actual, cases.map(|(.., expected)| expected));
    }

    #[test]
    fn hints_of_each_list_leave_no_square_root_in_another_order_of_the_lists() {
        let entries = Vec::from_iter((0..12).map(|salt| build_entry(salt, &[true; 3][..1 + salt as usize % 3])));
        let chunks = [&entries[..5], &entries[5..]];
        let verdicts = verify_lists(&chunks.map(|chunk| EntryList { creates_hints: true, ..EntryList::new(chunk, 1) }));
        let mut messages = Vec::new();
        for (chunk, verdict) in chunks.into_iter().zip(&verdicts).rev() {
            append_messages(&EntryList { hints: &verdict.hints, ..EntryList::new(chunk, 1) }, &mut messages);
        }
        assert_eq!(Group::new(Backend::get_default(), &messages).count_roots(), Some(0));
    }
}
