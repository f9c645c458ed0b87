//! Makes a client that sends invalid signatures wait for their verification itself.
//!
//! The backend verifies the submissions of all clients together, and an edge also merges them, so an invalid signature
//! there delays everyone. After one, the submissions of its address or customer are *screened*: they are verified first,
//! on one thread that serves clients in turn, and only their valid transactions reach the backend.
//!
//! Many users can share an address. So each connection has a *credit*, which is the number of its transactions that were
//! accepted since its last invalid signature, and a submission within that credit is never screened.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_node::{MAX_INVALID_SIGNATURE_COUNT, SubmitError, are_signatures_valid};
use tilbury_types::{BatchEntry, TransactionError};

use crate::failure::Result;
use crate::limits::RateKey;
use crate::read_queue::{Flow, ReadQueue};

/// Time after an invalid signature for which its client is screened. One submission per period reaches the backend.
const SCREENING_DURATION: Duration = Duration::from_secs(10);

/// The credit of one connection.
#[derive(Default)]
pub(crate) struct SignatureCredit(AtomicUsize);

pub(crate) struct SignatureScreen {
    /// The time of each client's latest invalid signature.
    offense_times: Mutex<HashMap<RateKey, Instant>>,
    queue: ReadQueue,
}

/// Returns the verdict on each of `entries`. Those after [`MAX_INVALID_SIGNATURE_COUNT`] invalid ones are not verified.
///
/// A group is twice as large as the previous valid one, so the time that invalid signatures waste is at most that of the
/// valid ones before them.
fn verify_in_growing_groups(
    entries: &[BatchEntry],
    mut verify_group: impl FnMut(&[&BatchEntry]) -> bool,
) -> Vec<std::result::Result<(), SubmitError>> {
    let mut verdicts = Vec::with_capacity(entries.len());
    let mut group_size = 1;
    let mut invalid_count = 0;
    while verdicts.len() < entries.len() && invalid_count < MAX_INVALID_SIGNATURE_COUNT {
        let group = Vec::from_iter(entries[verdicts.len()..].iter().take(group_size));
        if verify_group(&group) {
            verdicts.resize(verdicts.len() + group.len(), Ok(()));
            group_size *= 2;
            continue;
        }
        if group.len() == 1 {
            verdicts.push(Err(TransactionError::InvalidSignature.into()));
            invalid_count += 1;
        }
        group_size = 1;
    }
    verdicts.resize(entries.len(), Err(SubmitError::TooManyInvalidSignatures));
    verdicts
}

impl SignatureScreen {
    pub(crate) fn start() -> std::io::Result<Self> {
        Ok(Self { offense_times: Mutex::default(), queue: ReadQueue::start("gateway-screen", 1, || {})? })
    }

    /// Returns whether a submission of `transaction_count` transactions by a connection of `client` must be screened.
    pub(crate) fn is_screened(&self, client: &RateKey, credit: &SignatureCredit, transaction_count: usize) -> bool {
        transaction_count > credit.0.load(Ordering::Relaxed)
            && self.offense_times.lock().get(client).is_some_and(|time| time.elapsed() < SCREENING_DURATION)
    }

    /// Verifies `entries` in the turn of `client`, and returns each with its verdict.
    pub(crate) async fn verify_entries(
        &self,
        client: RateKey,
        entries: Vec<BatchEntry>,
    ) -> Result<Vec<std::result::Result<BatchEntry, SubmitError>>> {
        let flow = Flow::new(client, entries.iter().map(BatchEntry::count_signatures).sum());
        let verify_entries = move || {
            let verdicts = verify_in_growing_groups(&entries, are_signatures_valid);
            Ok(entries.into_iter().zip(verdicts).map(|(entry, verdict)| verdict.map(|()| entry)).collect())
        };
        flow.charge_reads(self.queue.run_read(verify_entries)).await
    }

    /// Records the result of a submission by a connection of `client`.
    pub(crate) fn record_result(
        &self,
        client: RateKey,
        credit: &SignatureCredit,
        accepted_count: usize,
        has_invalid_signature: bool,
    ) {
        if has_invalid_signature {
            credit.0.store(0, Ordering::Relaxed);
            self.offense_times.lock().insert(client, Instant::now());
        } else {
            credit.0.fetch_add(accepted_count, Ordering::Relaxed);
        }
    }

    /// Forgets the clients that are no longer screened.
    pub(crate) fn prune_clients(&self) {
        self.offense_times.lock().retain(|_, time| time.elapsed() < SCREENING_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_account_key;
    use tilbury_types::{Action, ChainId, StakingAction, Transaction};

    use super::*;

    /// Verifies 512 transactions, of which those that satisfy `is_invalid` count as invalid. Returns the indices of the
    /// invalid verdicts, the number of valid ones, and the number of signatures that were checked.
    fn screen_transactions(is_invalid: fn(u64) -> bool) -> (Vec<usize>, usize, usize) {
        let build_entry = |salt| {
            let action = Action::Staking(StakingAction::Withdraw);
            let transaction = Transaction::sign(&ChainId::ZERO, &derive_account_key(0), salt, 0, action);
            BatchEntry::new(&ChainId::ZERO, transaction).unwrap()
        };
        let mut checked_count = 0;
        let verdicts = verify_in_growing_groups(&Vec::from_iter((0..512).map(build_entry)), |group| {
            checked_count += group.len();
            !group.iter().any(|entry| is_invalid(entry.get_salt()))
        });
        let invalid_verdict = Err(TransactionError::InvalidSignature.into());
        let invalid_indices = (0..512).filter(|index| verdicts[*index] == invalid_verdict).collect();
        (invalid_indices, verdicts.iter().flatten().count(), checked_count)
    }

    #[test]
    fn invalid_submission_costs_eight_signatures() {
        assert_eq!(screen_transactions(|_| true), (Vec::from_iter(0..8), 0, 8));
    }

    #[test]
    fn few_invalid_signatures_fail_only_themselves_within_three_checks_per_signature() {
        let (invalid_indices, valid_count, checked_count) = screen_transactions(|salt| [0, 254, 511].contains(&salt));
        assert_eq!((invalid_indices, valid_count), (vec![0, 254, 511], 509));
        assert!(checked_count <= 3 * 512, "{checked_count}");
    }
}
