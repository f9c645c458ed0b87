//! The thread that appends final blocks to the header history and the term archive. It never waits for the block log.

use flume::Receiver;
use tilbury_replica::{Finalization, JobResult};

use super::ResultSender;
use crate::{ChainStores, NodeError};

pub(super) fn run_archive_jobs(
    stores: &ChainStores,
    jobs: &Receiver<Finalization>,
    results: &ResultSender,
) -> Result<(), NodeError> {
    for finalization in jobs {
        finalization.iterate_with_proof().try_for_each(|(block, proof)| stores.archive_block(block, proof))?;
        results.send_result(JobResult::Archive(finalization));
    }
    Ok(stores.sync_archives()?)
}
