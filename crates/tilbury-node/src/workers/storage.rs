//! The thread that owns the block log and the signer file.

use std::time::Instant;

use crossbeam_channel::Receiver;
use tilbury_replica::{JobResult, Storage, StorageJob, run_storage_jobs};
use tilbury_storage::{RetentionPolicy, SignerFile, SignerRecord, StorageError, StoredBlock};
use tilbury_types::{BlockId, FinalityProof, Height};

use super::ResultSender;
use crate::faults::InjectedFaults;
use crate::{ChainWriter, NodeError, StorageSection};

pub(crate) struct StorageWorker {
    pub(super) writer: ChainWriter,
    signer_file: Option<SignerFile>,
    pub(crate) signer_record: Option<SignerRecord>,
    /// The latest state record, until the next sync has copied it to `signer_record`.
    uncopied_state: Option<Vec<u8>>,
    retention: RetentionPolicy,
    faults: InjectedFaults,
}

impl StorageWorker {
    pub(crate) fn new(
        writer: ChainWriter,
        signer_file: Option<SignerFile>,
        section: &StorageSection,
        faults: InjectedFaults,
    ) -> Self {
        let max_age_slots = section.block_retention_s.saturating_mul(1000) / writer.stores.parameters.slot_duration_ms;
        let retention = RetentionPolicy {
            max_age_slots: (!section.archive).then_some(max_age_slots),
            max_total_size: (!section.archive).then_some(section.max_block_log_bytes),
        };
        Self { writer, signer_file, signer_record: None, uncopied_state: None, retention, faults }
    }

    pub(super) fn run_jobs(mut self, jobs: &Receiver<StorageJob>, results: &ResultSender) -> Result<(), NodeError> {
        for first_job in jobs {
            let start_time = Instant::now();
            let group = std::iter::once(first_job).chain(jobs.try_iter().take(jobs.len()));
            results.send_result(JobResult::Storage(run_storage_jobs(&mut self, group)?));
            metrics::histogram!("tilbury_fsync_seconds").record(start_time.elapsed());
        }
        Ok(())
    }
}

impl Storage for StorageWorker {
    fn append_block(&mut self, stored: &StoredBlock) -> Result<(), StorageError> {
        self.writer.log.append_block(&stored.block, &stored.batches)
    }

    fn append_state(&mut self, state: &[u8]) -> Result<(), StorageError> {
        self.uncopied_state = Some(state.to_vec());
        self.writer.log.append_state(state)
    }

    fn append_finalized(&mut self, ids: &[BlockId], proof: &FinalityProof) -> Result<(), StorageError> {
        self.writer.log.append_finalized(ids, proof)
    }

    fn sync_log(&mut self) -> Result<(), StorageError> {
        self.faults.delay_fsync();
        let Some((record, state)) = self.signer_record.as_mut().zip(self.uncopied_state.take()) else {
            return self.writer.log.sync();
        };
        // A vote waits for both fsyncs, so they overlap unless the process is at its thread limit.
        let (log_result, copy_result) = std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().spawn_scoped(scope, || record.write_record(&state));
            (self.writer.log.sync(), thread.map(|thread| thread.join().expect("the write does not panic")))
        });
        log_result.and(copy_result.unwrap_or_else(|_| record.write_record(&state)))
    }

    fn reset_log(&mut self, stored: &StoredBlock, proof: &FinalityProof) -> Result<(), StorageError> {
        self.writer.log.reset(&stored.block, &stored.batches, proof)
    }

    fn prune_log(&mut self, first_required_height: Height) -> Result<(), StorageError> {
        self.writer.log.prune(self.retention, first_required_height)
    }

    fn write_signer_file(&mut self, content: &[u8]) -> Result<(), StorageError> {
        self.faults.delay_fsync();
        self.signer_file.iter_mut().try_for_each(|file| file.write(content))
    }
}
