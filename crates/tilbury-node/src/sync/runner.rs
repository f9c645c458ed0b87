//! Runs sync's jobs on the blocking threads of a Tokio runtime.

use std::sync::Arc;

use tilbury_storage::StorageError;
use tilbury_sync::{BlsVerifier, SyncJob, SyncJobResult};
use tilbury_types::{ChainParameters, Genesis};

use super::store::DiskStore;
use crate::{ChainWriter, ReceiptExport};

/// Clones share one snapshot download.
#[derive(Clone)]
pub(crate) struct SyncRunner {
    parameters: ChainParameters,
    store: Arc<DiskStore>,
    verifier: BlsVerifier,
    runtime: tokio::runtime::Handle,
}

impl SyncRunner {
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        writer: &ChainWriter,
        export_receipts: Option<ReceiptExport>,
        runtime: tokio::runtime::Handle,
    ) -> Self {
        let verifier = BlsVerifier::new(genesis.compute_chain_id(), genesis.parameters);
        Self {
            parameters: genesis.parameters,
            store: Arc::new(DiskStore::new(genesis, writer, export_receipts)),
            verifier,
            runtime,
        }
    }

    /// Returns a runner for a node without a ledger. It loads a snapshot during the download, which saves a second pass.
    pub(super) fn create_ledger_loader(&self) -> Self {
        Self { store: Arc::new(self.store.create_ledger_loader()), ..self.clone() }
    }

    /// Runs `job` in the background, and passes its result to `complete_job`.
    pub(crate) fn spawn_job(
        &self,
        job: SyncJob,
        complete_job: impl FnOnce(Result<SyncJobResult, StorageError>) + Send + 'static,
    ) {
        let Self { parameters, store, verifier, .. } = self.clone();
        self.runtime.spawn_blocking(move || complete_job(job.run(&parameters, &*store, &verifier)));
    }
}
