//! The thread that appends final blocks to the header history and the term archive. It never waits for the block log.

use std::sync::Arc;

use crossbeam_channel::Receiver;
use parking_lot::Mutex;
use tilbury_replica::{Finalization, JobResult};

use super::ResultSender;
use crate::NodeError;
use crate::chain_store::Archives;

pub(super) fn run_archive_jobs(
    archives: &Arc<Mutex<Archives>>,
    jobs: &Receiver<Finalization>,
    results: &ResultSender,
) -> Result<(), NodeError> {
    for finalization in jobs {
        finalization.iterate_with_proof().try_for_each(|(block, proof)| archives.lock().archive_block(block, proof))?;
        results.send_result(JobResult::Archive(finalization));
    }
    Ok(archives.lock().sync_files()?)
}
