//! The outcome of each transfer as its payer learns it, by looking up its ID at a gateway.
//!
//! These answers are not proofs. The report compares them with what the recipients verified.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_api::{LookupRequest, Status, TransactionState};
use tilbury_client::{Gateway, GatewayPool, limit_response_time};
use tilbury_types::{ChainId, Height};

use super::payers::Payers;
use super::receipts::{LOOKUP_INTERVAL, LOOKUP_TIMEOUT, look_up_receipts};
use super::signing::SignedTransaction;
use crate::clock::get_time_us;
use crate::history::{HistoryRecord, HistoryWriter};
use crate::label::TransferClass;
use crate::plan::Plan;
use crate::results::{LoadResult, SentWindow};

/// Number of IDs in one request. A saturated gateway must answer it within `LOOKUP_TIMEOUT`, or its work is lost.
const LOOKUP_ID_COUNT: usize = 2048;
/// A transfer is looked up once the chain has finalized a block this many slots after its submission or last look-up.
const LOOKUP_SLOT_COUNT: u64 = 2;
/// A transfer that is unknown in a finalized block this long after its last submission counts as lost, or as refused.
const LOSS_TIMEOUT_US: u64 = 8_000_000;

/// A transfer without an outcome.
struct OpenTransfer {
    transfer: Arc<SignedTransaction>,
    /// The transfer is in no block below this height.
    from_height: Height,
    submitted_us: u64,
    /// The timestamp that a finalized block must have before the next look-up.
    lookup_us: u64,
    attempt_count: usize,
    /// The attempts that a gateway refused without having accepted them, and the last cause.
    refusals: (usize, String),
}

#[derive(Default)]
struct State {
    /// By tag. It is bounded by the rate times the time for which the chain finalizes nothing.
    open_transfers: BTreeMap<u64, OpenTransfer>,
    /// The `lookup_us` and tag of each open transfer that is in no request. Refused transfers are in the second queue.
    lookup_queues: [BTreeSet<(u64, u64)>; 2],
    /// The transfers that count as refused. A refusal is no proof, so they are kept for a last look-up.
    refused_transfers: BTreeMap<u64, OpenTransfer>,
    /// Whether that last look-up has begun.
    has_reopened_refusals: bool,
    /// The final transactions whose payer has yet to ask for a proof.
    status_queries: VecDeque<Arc<SignedTransaction>>,
    /// Number of status queries that are queued or running.
    open_query_count: usize,
    finalized_height: Height,
    result: LoadResult,
}

/// A transfer and its `from_height`.
type Lookup = (Arc<SignedTransaction>, Height);

impl State {
    /// Queues the next look-up of the transfer `tag`, if it is still open.
    fn queue_lookup(&mut self, tag: u64) {
        if let Some(open_transfer) = self.open_transfers.get(&tag) {
            self.lookup_queues[usize::from(open_transfer.is_refused())].insert((open_transfer.lookup_us, tag));
        }
    }

    /// Opens the transfer `tag` again, if it counts as refused.
    fn reopen_transfer(&mut self, tag: u64) {
        if let Some(open_transfer) = self.refused_transfers.remove(&tag) {
            self.open_transfers.insert(tag, open_transfer);
            self.queue_lookup(tag);
        }
    }

    /// Removes the look-ups of one request that are due at `finalized_us`.
    ///
    /// Refused transfers come last. An absent ID costs a gateway the most, and only a look-up reveals a failure receipt.
    /// The newest come first, because a gateway answers them from memory. Otherwise a backlog makes every look-up slow.
    fn take_due_lookups(&mut self, finalized_us: u64) -> Vec<Lookup> {
        let (mut lookups, mut id_count) = (Vec::new(), 0);
        for queue_index in 0..self.lookup_queues.len() {
            while id_count < LOOKUP_ID_COUNT
                && let Some(&(lookup_us, tag)) =
                    self.lookup_queues[queue_index].range(..=(finalized_us, u64::MAX)).next_back()
            {
                self.lookup_queues[queue_index].remove(&(lookup_us, tag));
                // A retry can queue a transfer that is in a request, whose answer then closes it.
                let Some(open_transfer) = self.open_transfers.get(&tag) else { continue };
                if open_transfer.lookup_us <= finalized_us && usize::from(open_transfer.is_refused()) <= queue_index {
                    id_count += open_transfer.transfer.receipts.len();
                    lookups.push((open_transfer.transfer.clone(), open_transfer.from_height));
                } else {
                    self.queue_lookup(tag);
                }
            }
            // A request has one `from_height`, and the two queues differ in age.
            if !lookups.is_empty() {
                break;
            }
        }
        lookups
    }
}

pub(super) struct Tracker {
    state: Mutex<State>,
    chain_id: ChainId,
    lookup_delay_us: u64,
    history: HistoryWriter,
}

impl Tracker {
    pub(super) fn new(plan: &Plan, history: HistoryWriter) -> Self {
        Self {
            state: Mutex::default(),
            chain_id: plan.cluster.genesis.compute_chain_id(),
            lookup_delay_us: LOOKUP_SLOT_COUNT * plan.cluster.options.slot_ms * 1000,
            history,
        }
    }

    /// Records the first submission of `transfer`, whose intended send time was `intended_us`.
    pub(super) fn record_submission(&self, transfer: Arc<SignedTransaction>, intended_us: u64) {
        let mut state = self.state.lock();
        let now_us = get_time_us();
        state.result.send_lateness.record_interval(intended_us, now_us);
        transfer.receipts.iter().for_each(|receipt| receipt.count_submission(&mut state.result));
        let (tag, from_height, lookup_us) = (transfer.tag, state.finalized_height, now_us + self.lookup_delay_us);
        let refusals = (0, String::new());
        let open_transfer =
            OpenTransfer { transfer, from_height, submitted_us: now_us, lookup_us, attempt_count: 1, refusals };
        state.open_transfers.insert(tag, open_transfer);
        state.queue_lookup(tag);
    }

    pub(super) fn record_retry(&self, tag: u64) {
        let mut state = self.state.lock();
        state.result.retry_count += 1;
        state.reopen_transfer(tag);
        if let Some(open_transfer) = state.open_transfers.get_mut(&tag) {
            open_transfer.attempt_count += 1;
            open_transfer.submitted_us = get_time_us();
        }
    }

    pub(super) fn record_refusal(&self, tag: u64, was_accepted: bool, cause: String) {
        let mut state = self.state.lock();
        let Some(open_transfer) = state.open_transfers.get_mut(&tag) else { return };
        let (time_us, id) = (get_time_us(), open_transfer.transfer.receipts[0].id);
        self.history.append_record(&HistoryRecord::Refused { time_us, id, was_accepted, cause: &cause });
        // An attempt that timed out may have reached a gateway, so a refused transfer is still looked up.
        if !was_accepted {
            open_transfer.refusals = (open_transfer.refusals.0 + 1, cause);
        }
    }

    /// Returns the sum of the windows whose transfers a recipient verifies.
    pub(super) fn get_totals(&self) -> SentWindow {
        let state = self.state.lock();
        let mut totals = SentWindow { refused_count: state.refused_transfers.len() as u64, ..SentWindow::default() };
        let windows = state.result.windows.iter().filter(|(key, _)| key.class != TransferClass::WithoutTerminal);
        windows.for_each(|(_, window)| totals.merge_from(window));
        totals
    }

    pub(super) fn has_open_transfers(&self) -> bool {
        let state = self.state.lock();
        !state.open_transfers.is_empty() || state.open_query_count > 0
    }

    /// Returns the next transaction whose proof is due. The caller must then call [`Self::finish_status_query`].
    pub(super) fn take_status_query(&self) -> Option<Arc<SignedTransaction>> {
        self.state.lock().status_queries.pop_front()
    }

    pub(super) fn finish_status_query(&self, record_outcome: impl FnOnce(&mut LoadResult)) {
        let mut state = self.state.lock();
        state.open_query_count -= 1;
        record_outcome(&mut state.result);
    }

    /// Looks up the refused transfers again. A gateway may have accepted an attempt that timed out, and held it in a backlog.
    pub(super) fn reopen_refused_transfers(&self) {
        let mut state = self.state.lock();
        state.has_reopened_refusals = true;
        while let Some(&tag) = state.refused_transfers.keys().next() {
            state.reopen_transfer(tag);
        }
    }

    pub(super) fn has_reopened_refusals(&self) -> bool {
        self.state.lock().has_reopened_refusals
    }

    /// Returns the result. An open transfer whose every attempt was refused counts as refused.
    pub(super) fn take_result(&self) -> LoadResult {
        let mut state = self.state.lock();
        // A status query on another thread can still finish, and then decrements the count.
        let empty_state = State { open_query_count: state.open_query_count, ..State::default() };
        let State { open_transfers, refused_transfers, has_reopened_refusals, mut result, open_query_count, .. } =
            std::mem::replace(&mut *state, empty_state);
        result.failed_status_query_count += open_query_count as u64;
        refused_transfers.values().for_each(|it| it.count_refusal(has_reopened_refusals, &mut result));
        open_transfers.values().filter(|it| it.is_refused()).for_each(|it| it.count_refusal(false, &mut result));
        result
    }

    /// Looks up the open transfers at all gateways of `pool`, and resubmits the lost ones. It never returns.
    pub(super) async fn resolve_transfers(&self, pool: &GatewayPool, payers: &Payers) {
        let gateways = pool.get_gateways().iter();
        futures_util::future::join_all(gateways.map(|gateway| self.resolve_at_gateway(gateway, payers))).await;
    }

    /// Keeps one request to `gateway` in flight while look-ups are due, so that a slow gateway delays only its share.
    async fn resolve_at_gateway(&self, gateway: &Gateway, payers: &Payers) {
        loop {
            let status = limit_response_time(LOOKUP_TIMEOUT, gateway.fetch_status()).await;
            // Before the start, a gateway of the previous run can still have the address.
            let status = status.ok().filter(|status| status.is_caught_up && status.chain_id == self.chain_id);
            if !self.resolve_one_request(gateway, status, payers).await {
                tokio::time::sleep(LOOKUP_INTERVAL).await;
            }
        }
    }

    /// Returns whether `gateway`, whose latest status is `status`, answered a request.
    async fn resolve_one_request(&self, gateway: &Gateway, status: Option<Status>, payers: &Payers) -> bool {
        let Some(status) = status else { return false };
        let finalized_us = status.finalized_timestamp_ms * 1000;
        let lookups = {
            let mut state = self.state.lock();
            state.finalized_height = state.finalized_height.max(status.finalized_height);
            state.take_due_lookups(finalized_us)
        };
        if lookups.is_empty() {
            return false;
        }
        let states = look_up_transfers(gateway, &lookups).await;
        let is_answered = states.is_some();
        // A gateway that lacks receipts has not searched their blocks.
        let has_all_blocks = lookups.iter().all(|(.., from_height)| status.first_receipt_height <= from_height.next());
        let searched_height = if has_all_blocks { status.finalized_height } else { Height(0) };
        let lost_transfers = self.apply_states(states.unwrap_or_default(), searched_height, finalized_us);
        let mut state = self.state.lock();
        lookups.iter().for_each(|(transfer, _)| state.queue_lookup(transfer.tag));
        drop(state);
        for (transfer, attempt_index) in lost_transfers {
            payers.submit_transfer(&transfer, attempt_index);
        }
        is_answered
    }

    /// Applies the answers of a gateway that searched up to `height` and has finalized up to `finalized_us`. Returns the
    /// transfers to resubmit with their attempt index.
    fn apply_states(
        &self,
        states: Vec<(u64, Vec<TransactionState>)>,
        height: Height,
        finalized_us: u64,
    ) -> Vec<(Arc<SignedTransaction>, usize)> {
        let mut lost_transfers = Vec::new();
        let State { open_transfers, refused_transfers, status_queries, open_query_count, result, .. } =
            &mut *self.state.lock();
        for (tag, transaction_states) in states {
            let Some(open_transfer) = open_transfers.get_mut(&tag) else { continue };
            let is_lost = open_transfer.submitted_us + LOSS_TIMEOUT_US <= finalized_us;
            let is_expired = open_transfer.transfer.transaction.body.valid_until_ms * 1000 < finalized_us;
            match transaction_states[0] {
                TransactionState::Final { .. } => {
                    for (receipt, state) in open_transfer.transfer.receipts.iter().zip(transaction_states) {
                        let TransactionState::Final { height, code } = state else { continue };
                        let (time_us, id) = (get_time_us(), receipt.id);
                        self.history.append_record(&HistoryRecord::ReportedFinal { time_us, id, height, code });
                        receipt.count_outcome(height, code, result);
                    }
                    if open_transfer.transfer.planned.has_status_query {
                        status_queries.push_back(open_transfer.transfer.clone());
                        *open_query_count += 1;
                    }
                }
                TransactionState::Unknown if is_lost && open_transfer.is_refused() => {
                    refused_transfers.extend(open_transfers.remove_entry(&tag));
                }
                // It stays without an outcome, and counts as unresolved.
                TransactionState::Unknown if is_expired => {}
                TransactionState::Unknown | TransactionState::Queued | TransactionState::Pending => {
                    // A gateway answers for its newest blocks from memory.
                    open_transfer.from_height = open_transfer.from_height.max(height.next());
                    open_transfer.lookup_us =
                        finalized_us + (self.lookup_delay_us << u8::from(open_transfer.is_refused()));
                    if is_lost && transaction_states[0] == TransactionState::Unknown {
                        lost_transfers.push((open_transfer.transfer.clone(), open_transfer.attempt_count));
                        open_transfer.attempt_count += 1;
                        open_transfer.submitted_us = get_time_us();
                        result.timeout_resubmission_count += 1;
                    }
                    continue;
                }
            }
            open_transfers.remove(&tag);
        }
        lost_transfers
    }
}

/// Returns the tag of each of `lookups` with the state of each of its receipts.
async fn look_up_transfers(gateway: &Gateway, lookups: &[Lookup]) -> Option<Vec<(u64, Vec<TransactionState>)>> {
    let from_height = lookups.iter().map(|(_, from_height)| *from_height).min()?;
    let ids = lookups.iter().flat_map(|(transfer, _)| &transfer.receipts).map(|receipt| receipt.id).collect();
    let mut states = look_up_receipts(gateway, &LookupRequest { from_height, ids }).await.ok()?.into_iter();
    Some(lookups.iter().map(|(it, _)| (it.tag, states.by_ref().take(it.receipts.len()).collect())).collect())
}

impl OpenTransfer {
    fn is_refused(&self) -> bool {
        self.refusals.0 >= self.attempt_count
    }

    fn count_refusal(&self, is_confirmed: bool, result: &mut LoadResult) {
        for receipt in &self.transfer.receipts {
            receipt.count_refusal(&self.refusals.1, result);
            result.windows.entry(receipt.label.into()).or_default().unconfirmed_refusal_count +=
                u64::from(!is_confirmed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::ResultCode;

    use super::*;
    use crate::load::Schedule;
    use crate::load::signing::Signer;
    use crate::plan::build_test_plan;

    fn list_due_tags(tracker: &Tracker, finalized_us: u64) -> Vec<u64> {
        tracker.state.lock().take_due_lookups(finalized_us).into_iter().map(|(transfer, _)| transfer.tag).collect()
    }

    fn sum_windows(result: &LoadResult) -> SentWindow {
        let mut total = SentWindow::default();
        result.windows.values().for_each(|window| total.merge_from(window));
        total
    }

    /// Returns a tracker with the transfers 0 to 2, of which the first was refused.
    fn build_tracker() -> Tracker {
        let plan = build_test_plan(&[]);
        let transactions = Schedule::load(&plan).unwrap().list_transactions(0);
        let transfers = Signer::new(&plan, &[]).sign_group(0, (0..3).zip(transactions).collect());
        let tracker = Tracker::new(&plan, HistoryWriter::default());
        transfers.into_iter().for_each(|transfer| tracker.record_submission(Arc::new(transfer), 0));
        tracker.record_refusal(0, false, "overloaded".into());
        tracker
    }

    #[test]
    fn refused_transfer_that_executes_after_the_loss_timeout_counts_as_paid() {
        let final_state = TransactionState::Final { height: Height(2), code: ResultCode::SUCCESS };
        for (last_state, expected_counts) in [(final_state, (1, 0)), (TransactionState::Unknown, (0, 1))] {
            let (tracker, finalized_us) = (build_tracker(), get_time_us() + LOSS_TIMEOUT_US);
            tracker.apply_states(vec![(0, vec![TransactionState::Unknown])], Height(1), finalized_us);
            assert_eq!(tracker.get_totals().refused_count, 1);
            tracker.reopen_refused_transfers();
            tracker.apply_states(vec![(0, vec![last_state])], Height(2), finalized_us);
            let window = sum_windows(&tracker.take_result());
            assert_eq!((window.succeeded_count, window.refused_count), expected_counts);
        }
    }

    #[test]
    fn only_the_last_lookup_confirms_a_refusal() {
        let apply_lookup: fn(&Tracker) = |tracker| {
            tracker.apply_states(
                vec![(0, vec![TransactionState::Unknown])],
                Height(1),
                get_time_us() + LOSS_TIMEOUT_US,
            );
        };
        let steps = [apply_lookup, Tracker::reopen_refused_transfers, apply_lookup];
        for (step_count, expected_count) in [1, 1, 1, 0].into_iter().enumerate() {
            let tracker = build_tracker();
            steps[..step_count].iter().for_each(|run_step| run_step(&tracker));
            let window = sum_windows(&tracker.take_result());
            assert_eq!((window.refused_count, window.unconfirmed_refusal_count), (1, expected_count));
        }
    }

    #[test]
    fn status_query_that_finishes_after_the_result_counts_as_failed() {
        let tracker = build_tracker();
        tracker.state.lock().open_query_count = 1;
        assert_eq!(tracker.take_result().failed_status_query_count, 1);
        tracker.finish_status_query(|_| {});
        assert!(!tracker.has_open_transfers());
    }

    #[test]
    fn queued_lookup_of_a_closed_transfer_is_skipped() {
        let tracker = build_tracker();
        let final_state = TransactionState::Final { height: Height(2), code: ResultCode::SUCCESS };
        tracker.apply_states(vec![(2, vec![final_state])], Height(2), 0);
        assert_eq!(list_due_tags(&tracker, u64::MAX), [1]);
    }

    #[test]
    fn retry_reopens_a_refused_transfer() {
        let (tracker, finalized_us) = (build_tracker(), get_time_us() + 2 * LOSS_TIMEOUT_US);
        tracker.apply_states(vec![(0, vec![TransactionState::Unknown])], Height(1), finalized_us);
        assert_eq!(tracker.get_totals().refused_count, 1);
        tracker.record_retry(0);
        assert_eq!((tracker.get_totals().refused_count, tracker.get_totals().count_open()), (0, 3));
    }

    #[test]
    fn accepted_transfers_are_looked_up_newest_first_before_refused_ones_and_by_one_request_at_a_time() {
        let tracker = build_tracker();
        assert_eq!(list_due_tags(&tracker, 0), [0; 0]);
        assert_eq!([(); 3].map(|()| list_due_tags(&tracker, u64::MAX)), [vec![2, 1], vec![0], vec![]]);
        tracker.state.lock().queue_lookup(2);
        assert_eq!(list_due_tags(&tracker, u64::MAX), [2]);
    }
}
