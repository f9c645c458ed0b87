//! The unfinalized blocks whose batches this node obtains, keeps and verifies.
//!
//! Consensus bounds their number, and ends each with a finalization or a discard.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use tilbury_fetch::{FetchInput, FetchMode, Item};
use tilbury_ledger::ExecutedBlock;
use tilbury_types::{Batch, Block, Hash, MAX_BLOCK_LIMIT, NetworkKey, Operation, OperationError};

use crate::environment::Environment;
use crate::interface::{InvalidBlock, MempoolEffect};
use crate::pool::BatchPool;
use crate::verification::{OperationSource, Task};

/// Number of missing transactions, estimated from the held batches, above which they are probably on their way.
const MAX_URGENT_FETCH_COUNT: usize = 400;

#[derive(Debug)]
struct PinnedBlock {
    block: Arc<Block>,
    /// The digests that have not arrived, with the number of times that the block names each.
    missing: BTreeMap<Hash, usize>,
    /// The digests on which this block has a pin.
    held: Vec<Hash>,
    /// Those whose signatures are not known to be valid. It stays empty on a node without a vote key.
    unverified: Vec<Hash>,
    /// Number of signatures in the held batches, with every repetition.
    transaction_count: usize,
    executed: Option<Arc<ExecutedBlock>>,
    /// Whether `executed` waits for the signature checks.
    is_verdict_due: bool,
    /// See [`crate::MempoolInput::SkipSignatures`]. It is set only while no batch is missing.
    is_skipped: bool,
    /// Whether [`MempoolEffect::Unverified`] has reported the block, so that consensus may have built on it.
    is_reported_unverified: bool,
    operation_status: OperationStatus,
    /// The time at which it was pinned, and at which its newest batch was.
    arrival_range_us: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OperationStatus {
    Unverified,
    Verifying,
    Valid,
}

impl PinnedBlock {
    fn new(block: Arc<Block>, now_us: u64) -> Self {
        let mut missing = BTreeMap::new();
        block.body.batch_digests.iter().for_each(|digest| *missing.entry(*digest).or_default() += 1);
        let (held, unverified, transaction_count, executed, is_verdict_due) = Default::default();
        let operation_status = OperationStatus::Unverified;
        Self {
            block,
            missing,
            held,
            unverified,
            transaction_count,
            executed,
            is_verdict_due,
            is_skipped: false,
            is_reported_unverified: false,
            operation_status,
            arrival_range_us: now_us..now_us,
        }
    }

    /// Pins `batch` if the block lacks it, and returns whether it did.
    fn pin_batch(&mut self, environment: &Environment, pool: &mut BatchPool, batch: &Arc<Batch>) -> bool {
        let digest = batch.get_digest();
        let Some(repetition_count) = self.missing.remove(&digest) else { return false };
        self.transaction_count += repetition_count * batch.get_weight();
        self.held.push(digest);
        self.arrival_range_us.end = environment.time.monotonic_us;
        self.unverified.extend(environment.config.is_validator.then_some(digest));
        pool.insert_batch(batch, |pooled| pooled.pin_count += 1);
        true
    }
}

#[derive(Debug, Default)]
pub(crate) struct PinnedBlocks(BTreeMap<Hash, PinnedBlock>);

impl PinnedBlocks {
    /// See [`crate::MempoolInput::Pin`].
    pub(crate) fn pin_block(
        &mut self,
        environment: &mut Environment,
        pool: &mut BatchPool,
        (hash, block): (Hash, Arc<Block>),
        mut batches: Vec<Arc<Batch>>,
        holders: Vec<NetworkKey>,
    ) {
        let pinned = self.0.entry(hash).or_insert_with(|| PinnedBlock::new(block, environment.time.monotonic_us));
        let was_incomplete = !pinned.missing.is_empty();
        batches.extend(pinned.missing.keys().filter_map(|digest| Some(pool.get_batch(digest)?.batch.clone())));
        batches.iter().for_each(|batch| _ = pinned.pin_batch(environment, pool, batch));
        if was_incomplete {
            let digests = pinned.missing.keys().copied().collect();
            let is_bulk = pinned.transaction_count * pinned.missing.len() > MAX_URGENT_FETCH_COUNT * pinned.held.len();
            let mode = match (environment.are_links_full, is_bulk) {
                (true, _) => FetchMode::Congested,
                (false, true) => FetchMode::Bulk,
                (false, false) => FetchMode::Urgent,
            };
            environment.effects.push(MempoolEffect::Fetch(FetchInput::BatchesNeeded { hash, digests, holders, mode }));
        }
        self.report_availability(environment, pool, hash);
    }

    /// Gives `batch` to the blocks that lack it.
    pub(crate) fn receive_batch(&mut self, environment: &mut Environment, pool: &mut BatchPool, batch: &Arc<Batch>) {
        let changed_hashes: Vec<Hash> = (self.0.iter_mut())
            .filter_map(|(hash, pinned)| pinned.pin_batch(environment, pool, batch).then_some(*hash))
            .collect();
        if !changed_hashes.is_empty() {
            environment.effects.push(MempoolEffect::Fetch(FetchInput::Received(Item::Batch(batch.get_digest()))));
        }
        changed_hashes.into_iter().for_each(|hash| self.report_availability(environment, pool, hash));
    }

    fn report_availability(&mut self, environment: &mut Environment, pool: &mut BatchPool, hash: Hash) {
        let (count, parent_hash) = (self.0[&hash].transaction_count, self.0[&hash].block.header.parent_hash);
        let state = &environment.get_view().state;
        // The ledger applies the exact limit of a block whose parent is not executed yet.
        let limit = match self.0.get(&parent_hash).and_then(|parent| parent.executed.as_ref()) {
            Some(parent) => parent.child_block_limit,
            None if self.0[&hash].block.header.height == state.get_header().height.next() => state.get_block_limit(),
            None => MAX_BLOCK_LIMIT,
        };
        // A block can name batches of many times the limit, so it must be dropped before all of them are held.
        if count > limit as usize {
            let reason = InvalidBlock::TooManyTransactions { count, limit: limit as usize };
            self.reject_block(environment, pool, hash, reason);
        } else if let Some(batches) = self.list_batches(pool, &hash) {
            environment.effects.push(MempoolEffect::Available(hash, batches));
        }
    }

    /// Returns the batches of the block `hash` in execution order, or `None` unless all are held.
    pub(crate) fn list_batches(&self, pool: &BatchPool, hash: &Hash) -> Option<Vec<Arc<Batch>>> {
        let pinned = self.0.get(hash).filter(|pinned| pinned.missing.is_empty())?;
        pinned.block.body.batch_digests.iter().map(|digest| Some(pool.get_batch(digest)?.batch.clone())).collect()
    }

    pub(crate) fn get_executed_block(&self, hash: &Hash) -> Option<(Arc<Block>, Arc<ExecutedBlock>)> {
        let pinned = self.0.get(hash)?;
        Some((pinned.block.clone(), pinned.executed.clone()?))
    }

    /// Returns the time at which the block `hash` was pinned.
    pub(crate) fn get_arrival_us(&self, hash: &Hash) -> Option<u64> {
        self.0.get(hash).map(|pinned| pinned.arrival_range_us.start)
    }

    /// Returns whether the ledger has yet to execute a block whose signatures are skipped.
    pub(crate) fn has_unexecuted_skipped_block(&self) -> bool {
        self.0.values().any(|pinned| pinned.is_skipped && pinned.executed.is_none())
    }

    /// Stops or resumes the signature checks of the block `hash`.
    pub(crate) fn set_skipped(&mut self, pool: &mut BatchPool, hash: &Hash, is_skipped: bool) {
        let Some(pinned) = self.0.get_mut(hash).filter(|pinned| pinned.missing.is_empty()) else { return };
        if std::mem::replace(&mut pinned.is_skipped, is_skipped) == is_skipped {
            return;
        }
        pinned.is_verdict_due |= pinned.is_reported_unverified && !is_skipped;
        for digest in &pinned.held {
            pool.update_batch(digest, |pooled| {
                pooled.skip_count = if is_skipped { pooled.skip_count + 1 } else { pooled.skip_count - 1 };
            });
        }
    }

    pub(crate) fn unpin_block(&mut self, environment: &mut Environment, pool: &mut BatchPool, hash: Hash) {
        self.set_skipped(pool, &hash, false);
        let Some(pinned) = self.0.remove(&hash) else { return };
        pinned.held.iter().for_each(|digest| pool.update_batch(digest, |pooled| pooled.pin_count -= 1));
        if !pinned.missing.is_empty() {
            environment.effects.push(MempoolEffect::Fetch(FetchInput::Cancelled(hash)));
        }
    }

    fn reject_block(&mut self, environment: &mut Environment, pool: &mut BatchPool, hash: Hash, reason: InvalidBlock) {
        self.unpin_block(environment, pool, hash);
        environment.effects.push(MempoolEffect::Invalid(hash, reason));
    }

    fn iterate_branch(&self, hash: &Hash) -> impl Iterator<Item = &PinnedBlock> {
        std::iter::successors(self.0.get(hash), |pinned| self.0.get(&pinned.block.header.parent_hash))
    }

    /// Returns the results of the block `hash` and its pinned ancestors, the newest first.
    pub(crate) fn list_executed_branch(&self, hash: &Hash) -> Vec<Arc<ExecutedBlock>> {
        self.iterate_branch(hash).filter_map(|pinned| pinned.executed.clone()).collect()
    }

    /// Returns the digests that the block `hash` and its unfinalized ancestors name.
    pub(crate) fn collect_branch_digests(&self, hash: &Hash) -> HashSet<Hash> {
        self.iterate_branch(hash).flat_map(|pinned| &pinned.held).copied().collect()
    }

    /// Settles the batches of the newly final blocks, and unpins every block up to the finalized height.
    pub(crate) fn finalize_blocks(&mut self, environment: &mut Environment, pool: &mut BatchPool) {
        let finalized = environment.get_view().state.get_header().compute_id();
        let final_blocks: Vec<_> = self.iterate_branch(&finalized.hash).collect();
        final_blocks.into_iter().rev().for_each(|pinned| pool.record_final_block(pinned.held.clone()));
        let obsolete = self.0.iter().filter(|(_, pinned)| pinned.block.header.height <= finalized.height);
        for hash in obsolete.map(|(hash, _)| *hash).collect::<Vec<_>>() {
            self.unpin_block(environment, pool, hash);
        }
    }

    /// Holds `executed` until its signatures are checked. For a pinned block's first result, returns its transaction count and
    /// the time for which it waited for its batches.
    pub(crate) fn record_execution(
        &mut self,
        environment: &mut Environment,
        executed: Arc<ExecutedBlock>,
        is_verified: impl Fn(&Operation) -> bool,
    ) -> Option<(usize, u64)> {
        let pinned = self.0.get_mut(&executed.id.hash)?;
        if pinned.operation_status == OperationStatus::Unverified {
            // Evidence costs a decompression per key, and only evidence that takes effect has a bounded number of keys.
            let needs_check = |operation: &&Operation| {
                environment.config.is_validator
                    && !is_verified(operation)
                    && (!matches!(operation, Operation::Evidence(_)) || executed.applied_operations.contains(operation))
            };
            let operations: Vec<_> = pinned.block.body.operations.iter().filter(needs_check).cloned().collect();
            pinned.operation_status = OperationStatus::Valid;
            if !operations.is_empty() {
                pinned.operation_status = OperationStatus::Verifying;
                environment.start_task(Task::Operations(OperationSource::Block(executed.id.hash), operations));
            }
        }
        pinned.is_verdict_due = true;
        // The ledger answers a repeated execution from its cache, so its time says nothing about the capacity.
        let is_first = pinned.executed.replace(executed).is_none();
        is_first.then_some((pinned.transaction_count, pinned.arrival_range_us.end - pinned.arrival_range_us.start))
    }

    pub(crate) fn record_operation_result(
        &mut self,
        environment: &mut Environment,
        pool: &mut BatchPool,
        hash: Hash,
        result: Result<(), OperationError>,
    ) {
        match (self.0.get_mut(&hash), result) {
            (Some(pinned), Ok(())) => pinned.operation_status = OperationStatus::Valid,
            (Some(_), Err(error)) => self.reject_block(environment, pool, hash, InvalidBlock::Operation(error)),
            (None, _) => {}
        }
    }

    /// Reports the blocks whose validity is now known.
    pub(crate) fn report_verdicts(&mut self, environment: &mut Environment, pool: &mut BatchPool) {
        let mut rejections = Vec::new();
        for (hash, pinned) in self.0.iter_mut().filter(|(_, pinned)| pinned.missing.is_empty()) {
            let get_validity = |digest: &Hash| pool.get_batch(digest)?.has_valid_signatures;
            pinned.unverified.retain(|digest| get_validity(digest) != Some(true));
            let invalid_digest = pinned.unverified.iter().find(|digest| get_validity(digest) == Some(false));
            if let Some(digest) = invalid_digest {
                // Only a Byzantine quorum attests such a block. Once reported, it must stay pinned, and gets no vote.
                rejections.extend((!pinned.is_reported_unverified).then_some((*hash, InvalidBlock::Batch(*digest))));
                continue;
            }
            let is_verified = pinned.unverified.is_empty();
            let is_valid = (is_verified || pinned.is_skipped) && pinned.operation_status == OperationStatus::Valid;
            if is_valid && std::mem::take(&mut pinned.is_verdict_due) {
                pinned.is_reported_unverified |= !is_verified;
                let to_effect = if is_verified { MempoolEffect::Valid } else { MempoolEffect::Unverified };
                environment.effects.extend(pinned.executed.clone().map(to_effect));
            }
        }
        rejections.into_iter().for_each(|(hash, reason)| self.reject_block(environment, pool, hash, reason));
    }

    /// Lists the unverified digests of each complete block, the shortest list first.
    pub(crate) fn list_unverified(&self) -> Vec<&[Hash]> {
        let waiting = self.0.values().filter(|pinned| pinned.missing.is_empty() && !pinned.unverified.is_empty());
        let waiting = waiting.filter(|pinned| !pinned.is_skipped);
        let mut lists: Vec<_> = waiting.map(|pinned| &pinned.unverified[..]).collect();
        lists.sort_by_key(|digests| digests.len());
        lists
    }
}
