//! An honest validator's proposal is as good as any: it is valid everywhere, and repeats no executed batch.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_replica::Warning;
use tilbury_types::{Batch, BatchEntry, BlockId, Hash, TransactionId};

use super::final_chain::FinalChain;
use super::violation::{CheckResult, Violation};

#[derive(Default)]
pub(super) struct ProposalRecord {
    /// The blocks, on any fork, that executed each transaction.
    executions: HashMap<TransactionId, Vec<BlockId>>,
    honest_blocks: HashSet<Hash>,
}

impl ProposalRecord {
    pub(super) fn record_receipts(&mut self, executed: &ExecutedBlock) {
        executed
            .receipts
            .iterate_transaction_ids()
            .for_each(|id| self.executions.entry(*id).or_default().push(executed.id));
    }

    /// Checks the block that the honest `node` has built from `batches`.
    pub(super) fn check_honest_block(
        &mut self,
        chain: &FinalChain,
        node: usize,
        executed: &ExecutedBlock,
        batches: &[Arc<Batch>],
    ) -> CheckResult {
        self.honest_blocks.insert(executed.id.hash);
        let is_ancestor = |block: &BlockId| {
            chain.store.find_ancestor(&executed.header.parent_hash, block.height).is_some_and(|it| it.id == *block)
        };
        let is_executed =
            |entry: &BatchEntry| self.executions.get(entry.get_id()).is_some_and(|ids| ids.iter().any(is_ancestor));
        match batches.iter().any(|batch| batch.get_entries().iter().all(is_executed)) {
            true => Err(Violation::ExecutedBatchProposed { node, block: executed.id }),
            false => Ok(()),
        }
    }

    pub(super) fn check_warning(&self, node: usize, warning: &Warning) -> CheckResult {
        match warning {
            Warning::InvalidBlock(hash, _) | Warning::InvalidContent(hash, _) if self.honest_blocks.contains(hash) => {
                Err(Violation::HonestBlockRejected { node, hash: *hash, reason: warning.to_string() })
            }
            _ => Ok(()),
        }
    }
}
