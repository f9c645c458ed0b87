//! The storage thread. It merges queued jobs into one fsync, and reports a block final only after that fsync.

use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use tilbury_consensus::{PersistId, SignerState};
use tilbury_ledger::ExecutedBlock;
use tilbury_storage::{RetentionPolicy, SignerFile, StoredBlock};
use tilbury_types::{FinalityProof, Height, encode};
use tokio::sync::{mpsc, oneshot};

use crate::context::Context;
use crate::executor::ExecutorJob;
use crate::{ChainEvent, ChainWriter, NodeError, StorageSection, TraceEvent};

/// A final block with its execution result.
pub(crate) struct FinalBlock {
    pub(crate) stored: StoredBlock,
    pub(crate) executed: Arc<ExecutedBlock>,
}

/// Consecutive final blocks, and the proof of the last.
pub(crate) struct Finalization {
    pub(crate) blocks: Vec<FinalBlock>,
    pub(crate) proof: Arc<FinalityProof>,
}

pub(crate) enum StorageJob {
    /// See [`tilbury_consensus::Effect::Persist`].
    Persist { id: PersistId, blocks: Vec<StoredBlock>, state: Option<Vec<u8>>, signer_state: Option<SignerState> },
    /// Writes a large block while it executes, so that its `Persist` finds it on disk.
    Prepare(Box<StoredBlock>),
    /// Appends the blocks, unless they are stored already, and marks them final.
    Finalize(Finalization),
    /// Replaces the log with the single block of a downloaded snapshot.
    Reset(Finalization),
    /// Replies once all earlier jobs are complete.
    Barrier(oneshot::Sender<()>),
    /// Deletes old blocks, but none from this height on.
    Prune(Height),
    /// Ends the thread after all earlier jobs.
    Stop,
}

/// What remains to be done for a group of jobs once the log is synced.
#[derive(Default)]
struct Completions {
    persist_id: Option<PersistId>,
    signer_state: Option<SignerState>,
    finalizations: Vec<Finalization>,
    barriers: Vec<oneshot::Sender<()>>,
    needs_sync: bool,
    is_stopping: bool,
}

pub(crate) struct StorageWorker {
    pub(crate) writer: ChainWriter,
    pub(crate) signer_file: Option<SignerFile>,
    pub(crate) executor: Sender<ExecutorJob>,
    pub(crate) persisted_ids: mpsc::UnboundedSender<PersistId>,
}

impl StorageWorker {
    pub(crate) fn run_jobs(mut self, context: &Context, jobs: Receiver<StorageJob>) -> Result<(), NodeError> {
        while let Ok(first_job) = jobs.recv() {
            let mut completions = Completions::default();
            for job in std::iter::once(first_job).chain(jobs.try_iter().take(jobs.len())) {
                self.start_job(context, job, &mut completions)?;
            }
            let start_time = Instant::now();
            if completions.needs_sync {
                self.writer.log.sync()?;
            }
            if let (Some(file), Some(state)) = (&mut self.signer_file, &completions.signer_state) {
                file.write(&encode(state))?;
            }
            metrics::histogram!("tilbury_fsync_seconds").record(start_time.elapsed());
            if let Some(id) = completions.persist_id {
                // The driver has ended if the node is stopping.
                let _ = self.persisted_ids.send(id);
            }
            for finalization in completions.finalizations {
                self.report_finalization(context, finalization)?;
            }
            for barrier in completions.barriers {
                let _ = barrier.send(());
            }
            if completions.is_stopping {
                break;
            }
        }
        Ok(self.writer.sync_archives()?)
    }

    fn start_job(
        &mut self,
        context: &Context,
        job: StorageJob,
        completions: &mut Completions,
    ) -> Result<(), NodeError> {
        let log = &mut self.writer.log;
        match job {
            StorageJob::Persist { id, blocks, state, signer_state } => {
                completions.needs_sync |= !blocks.is_empty() || state.is_some();
                blocks.iter().try_for_each(|stored| log.append_block(&stored.block, &stored.batches))?;
                state.iter().try_for_each(|state| log.append_state(state))?;
                completions.persist_id = Some(id);
                completions.signer_state = signer_state.or(completions.signer_state);
            }
            StorageJob::Prepare(stored) => {
                log.append_block(&stored.block, &stored.batches)?;
                completions.needs_sync = true;
            }
            StorageJob::Finalize(finalization) => {
                for FinalBlock { stored, .. } in &finalization.blocks {
                    log.append_block(&stored.block, &stored.batches)?;
                }
                let ids: Vec<_> = finalization.blocks.iter().map(|block| block.executed.id).collect();
                log.append_finalized(&ids, &finalization.proof)?;
                completions.needs_sync = true;
                completions.finalizations.push(finalization);
            }
            StorageJob::Reset(finalization) => {
                let stored = &finalization.blocks[0].stored;
                log.reset(&stored.block, &stored.batches, &finalization.proof)?;
                completions.finalizations.push(finalization);
            }
            StorageJob::Barrier(reply) => completions.barriers.push(reply),
            StorageJob::Prune(height) => log.prune(build_retention_policy(&context.config.storage), height)?,
            StorageJob::Stop => completions.is_stopping = true,
        }
        Ok(())
    }

    fn report_finalization(&self, context: &Context, finalization: Finalization) -> Result<(), NodeError> {
        let Finalization { blocks, proof } = finalization;
        let last_id = proof.get_proven_header().compute_id();
        for FinalBlock { executed, .. } in &blocks {
            self.writer.archive_block(executed, Some(&*proof).filter(|_| executed.id == last_id))?;
        }
        context.publish_finalized_header(proof.get_proven_header());
        let executed_blocks = blocks.iter().map(|block| block.executed.clone()).collect();
        context.publish_event(ChainEvent::Finalized { blocks: executed_blocks, proof: Some(proof.clone()) })?;
        blocks.iter().for_each(|block| self.trace_block(context, block));
        self.executor.send(ExecutorJob::Finalize(proof)).map_err(|_| NodeError::Stopped)
    }

    fn trace_block(&self, context: &Context, FinalBlock { stored, executed }: &FinalBlock) {
        metrics::counter!("tilbury_finalized_receipts_total").increment(executed.receipts.len() as u64);
        let header = &executed.header;
        let attestations = &stored.block.attestations;
        let seat = context.status.borrow().vote_key.and_then(|key| executed.validator_set.find_seat(&key));
        let term = context.genesis.parameters.get_term(header.height);
        context.chain_monitor.lock().record_final_block(term, seat, attestations);
        context.trace.record_event(TraceEvent::Finalized {
            block: executed.id,
            slot: header.slot,
            proposer: header.proposer,
            validator_set_hash: header.validator_set_hash,
            receipt_count: executed.receipts.len(),
            has_parent_attestation: attestations.iter().any(|entry| entry.vote.target.hash == header.parent_hash),
        });
    }
}

fn build_retention_policy(storage: &StorageSection) -> RetentionPolicy {
    if storage.archive {
        return RetentionPolicy::default();
    }
    let max_age = std::time::Duration::from_secs(storage.block_retention_s);
    RetentionPolicy { max_age: Some(max_age), max_total_size: Some(storage.max_block_log_bytes) }
}
