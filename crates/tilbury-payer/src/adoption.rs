//! Finds the receipts of a batch among those that the journal cannot attribute, and turns them into attempts.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;
use tilbury_types::{Action, Reference, Transaction, TransactionId, encode};

use super::identity::{BatchSigner, Recognition};
use super::journal::{Attempt, ForeignReceipt, ReceiptSummary};
use super::outcome::Fate;
use super::row::{Row, get_refunded_id, get_transfer};

/// Number of the latest foreign receipts that are always tested.
const RECENT_RECEIPT_COUNT: usize = 64;

/// Returns an attempt of `round` for each of `receipts` that belongs to the batch of `signer`, which has `rows`. It skips
/// `tested_sequences`, and adds the receipts that it tests.
///
/// A test costs about 1,000 hashes. So receipts that share no recipient, amount or reference with a row are tested only if
/// they are recent, or if the batch is known to have run elsewhere.
pub(super) fn find_own_receipts(
    signer: &BatchSigner,
    rows: &[Row],
    receipts: &[ForeignReceipt],
    round: u64,
    tested_sequences: &mut HashSet<u64>,
) -> Vec<Attempt> {
    if receipts.is_empty() {
        return Vec::new();
    }
    let mut row_counts = HashMap::<_, usize>::new();
    rows.iter().for_each(|row| *row_counts.entry(encode(&row.action)).or_default() += 1);
    let transfers = || rows.iter().filter_map(|row| get_transfer(&row.action));
    let recipients: HashSet<_> = transfers().map(|transfer| transfer.recipient).collect();
    let amounts: HashSet<_> = transfers().map(|transfer| transfer.amount).collect();
    let references = transfers().map(|transfer| &transfer.reference).filter(|it| **it != Reference::None);
    let references: HashSet<_> = references.map(encode).collect();
    let first_recent_sequence = receipts[receipts.len().saturating_sub(RECENT_RECEIPT_COUNT)].summary.sequence;
    // A staking receipt does not say what its action was.
    let staking_action = rows.iter().map(|row| &row.action).find(|action| matches!(action, Action::Staking(_)));
    let has_governance_row = rows.iter().any(|row| matches!(row.action, Action::Governance(_)));
    let mut groups = BTreeMap::new();
    for receipt in receipts.iter().filter(|receipt| !tested_sequences.contains(&receipt.summary.sequence)) {
        let action = receipt.to_action().or_else(|| staking_action.cloned());
        let Some(action) = action.filter(|action| has_governance_row || !matches!(action, Action::Governance(_)))
        else {
            continue;
        };
        let key = encode(&action);
        let row_count = row_counts.get(&key).copied().unwrap_or(0);
        // The salt of a refund does not name its batch.
        if row_count > 0 || get_refunded_id(&action).is_none() {
            let group = groups.entry(key).or_insert(Group { action, row_count, receipts: HashMap::new() });
            group.receipts.insert(receipt.summary.id, receipt.summary);
        }
    }
    let (related_groups, other_groups): (Vec<_>, Vec<_>) = groups.into_values().partition(|group| {
        get_transfer(&group.action).is_none_or(|transfer| {
            recipients.contains(&transfer.recipient)
                || amounts.contains(&transfer.amount)
                || references.contains(&encode(&transfer.reference))
        }) || group.receipts.values().any(|receipt| receipt.sequence >= first_recent_sequence)
    });
    let mut test_groups = |groups: &[Group]| -> Vec<_> {
        tested_sequences.extend(groups.iter().flat_map(|group| group.receipts.values().map(|it| it.sequence)));
        groups.par_iter().flat_map_iter(|group| group.build_attempts(signer, round)).collect()
    };
    let mut attempts = test_groups(&related_groups);
    if !attempts.is_empty() {
        attempts.extend(test_groups(&other_groups));
    }
    attempts.sort_unstable_by_key(|attempt| attempt.first_sequence);
    attempts
}

/// The receipts that can have one action.
struct Group {
    action: Action,
    /// Number of the batch's rows with that action.
    row_count: usize,
    receipts: HashMap<TransactionId, ReceiptSummary>,
}

impl Group {
    fn build_attempts(&self, signer: &BatchSigner, round: u64) -> Vec<Attempt> {
        let timestamps_ms = self.receipts.values().map(|receipt| (receipt.id, receipt.timestamp_ms)).collect();
        let recognitions = signer.recognize_receipts(&self.action, self.row_count, timestamps_ms).into_iter();
        recognitions.map(|recognition| build_attempt(self.receipts[&recognition.id], recognition, round)).collect()
    }
}

fn build_attempt(
    ReceiptSummary { sequence, height, code, .. }: ReceiptSummary,
    Recognition { id, occurrence, body }: Recognition,
    round: u64,
) -> Attempt {
    let transaction = Transaction { body, authorization: Attempt::ADOPTED_AUTHORIZATION };
    Attempt {
        id,
        transaction,
        occurrence,
        round,
        first_sequence: sequence,
        fate: Some(Fate::Executed { height, code }),
    }
}

/// Removes those of `receipts` that are among `signer_attempts`, which the batch has in the journals of other signers,
/// and returns an attempt of `round` for each.
pub(super) fn take_signer_receipts(
    signer_attempts: Vec<Attempt>,
    receipts: &mut Vec<ForeignReceipt>,
    round: u64,
) -> Vec<Attempt> {
    let mut signer_attempts: HashMap<_, _> = signer_attempts.into_iter().map(|it| (it.id, it)).collect();
    let mut attempts = Vec::new();
    receipts.retain(|receipt| {
        let Some(Attempt { id, transaction, occurrence, .. }) = signer_attempts.remove(&receipt.summary.id) else {
            return true;
        };
        attempts.push(build_attempt(receipt.summary, Recognition { id, occurrence, body: transaction.body }, round));
        false
    });
    attempts
}
