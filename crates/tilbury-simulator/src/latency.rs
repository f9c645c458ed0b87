//! Measures the time from a transfer's submission to its finality at each gateway.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_replica::ChainUpdate;
use tilbury_types::{Hash, Height};

use crate::Distribution;
use crate::workload::Workload;

#[derive(Default)]
pub(crate) struct LatencyMeter {
    executed_blocks: HashMap<Hash, Arc<ExecutedBlock>>,
    /// By gateway: the highest height that it reported by the direct-child rule, and by either rule.
    reported_heights: BTreeMap<usize, [Height; 2]>,
    /// The latencies in milliseconds by the direct-child rule, and by either rule.
    pub(crate) latencies_ms: [Distribution; 2],
}

impl LatencyMeter {
    /// Records an `update` that `gateway` published at `time_us`.
    pub(crate) fn record_update(
        &mut self,
        workload: &Workload<'_>,
        gateway: usize,
        update: &ChainUpdate,
        time_us: u64,
    ) {
        let (proof, first_rule_index) = match update {
            ChainUpdate::Executed(executed) => {
                return drop(self.executed_blocks.insert(executed.id.hash, executed.clone()));
            }
            ChainUpdate::State(..) | ChainUpdate::Stored(_) => return,
            ChainUpdate::Committed(proof) => (proof, 1),
            ChainUpdate::Finalized(finalization) => {
                self.executed_blocks
                    .extend(finalization.blocks.iter().map(|it| (it.executed.id.hash, it.executed.clone())));
                (&finalization.proof, 0)
            }
        };
        let id = proof.get_proven_header().compute_id();
        let reported_heights = self.reported_heights.entry(gateway).or_default();
        for (reported_height, latencies_ms) in
            reported_heights.iter_mut().zip(&mut self.latencies_ms).skip(first_rule_index)
        {
            let get_parent = |block: &&Arc<ExecutedBlock>| self.executed_blocks.get(&block.header.parent_hash);
            let branch = std::iter::successors(self.executed_blocks.get(&id.hash), get_parent);
            let receipts = branch.take_while(|block| block.id.height > *reported_height).flat_map(|it| &it.receipts);
            for submitted_us in receipts.filter_map(|it| workload.find_submission_time_us(&it.id)) {
                latencies_ms.record_value((time_us - submitted_us) / 1000);
            }
            *reported_height = id.height.max(*reported_height);
        }
    }
}
