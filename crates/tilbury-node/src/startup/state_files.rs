//! The data directory and the allocations file as the sources of a ledger.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use futures_executor::block_on;
use tilbury_ledger::{Ledger, SnapshotError};
use tilbury_replica::{ChunkFile, LoadError, StateFiles, StateLoad};
use tilbury_storage::{BulkReader, IoContext, SnapshotReader, StorageError};
use tilbury_types::{Genesis, Header, Height};
use tokio::sync::oneshot;

use crate::supervisor::Supervisor;
use crate::{ChainStores, NodeError};

pub(super) struct DiskFiles<'a> {
    pub(super) genesis: &'a Arc<Genesis>,
    pub(super) stores: &'a ChainStores,
    /// `None` unless the log has every block.
    pub(super) allocations_file: Option<&'a Path>,
    pub(super) supervisor: &'a Supervisor,
}

impl DiskFiles<'_> {
    /// Runs `load`, which writes no file, on a thread for which a stopping node does not wait.
    fn load_until_stopped<T: Send + 'static>(
        &self,
        load: impl FnOnce(&Genesis) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        let (supervisor, (sender, receiver), genesis) = (self.supervisor, oneshot::channel(), self.genesis.clone());
        supervisor.spawn_thread("state-load", move || sender.send(load(&genesis)).map_err(|_| NodeError::Stopped))?;
        block_on(supervisor.stop_token.run_until_cancelled(receiver)).and_then(Result::ok).ok_or(NodeError::Stopped)
    }
}

fn share_reader(reader: SnapshotReader) -> Arc<dyn ChunkFile> {
    Arc::new(BulkReader::new(reader))
}

impl StateFiles for DiskFiles<'_> {
    type Error = NodeError;

    fn read_header(&self, height: Height) -> Result<Option<Header>, StorageError> {
        Ok(self.stores.blocks.read_block(height)?.map(|block| block.header))
    }

    fn list_snapshots(&self) -> Result<Vec<Height>, StorageError> {
        self.stores.snapshots.list_heights()
    }

    fn open_snapshot(&self, height: Height) -> Result<Option<Arc<dyn ChunkFile>>, StorageError> {
        let (store, path) = (self.stores.snapshots.clone(), self.stores.snapshots.get_path(height));
        let result = self.load_until_stopped(move |_| store.open_reader(height));
        Ok(result.map_err(std::io::Error::other).add_context("open", &path)??.map(share_reader))
    }

    /// A corrupt snapshot becomes a download, which peers complete if the node has no other state.
    fn discard_snapshot(&self, height: Height, error: &SnapshotError) -> Result<(), NodeError> {
        if matches!(error, SnapshotError::FormatVersion(_)) {
            return Err(NodeError::from_file(&self.stores.snapshots.get_path(height), error));
        }
        tracing::warn!(%height, %error, "removing an unusable snapshot");
        Ok(self.stores.snapshots.convert_to_download(height)?)
    }

    fn list_deltas(&self) -> Result<Vec<Height>, StorageError> {
        self.stores.snapshots.list_delta_heights()
    }

    fn open_delta(&self, height: Height) -> Result<Option<Arc<dyn ChunkFile>>, StorageError> {
        Ok(self.stores.snapshots.open_delta(height)?.map(share_reader))
    }

    fn remove_delta(&self, height: Height) -> Result<(), StorageError> {
        self.stores.snapshots.remove_delta(height)
    }

    fn run_load(&self, load: StateLoad) -> Result<Result<Ledger, LoadError>, NodeError> {
        tracing::info!(snapshot_height = %load.snapshot.1.height, delta_count = load.deltas.len(), "loading the state");
        self.load_until_stopped(move |genesis| load.load_ledger(genesis))
    }

    fn has_genesis(&self) -> bool {
        self.allocations_file.is_some_and(Path::exists)
    }

    fn load_genesis(&self) -> Result<Option<Ledger>, NodeError> {
        let Some(path) = self.allocations_file.map(Path::to_owned) else { return Ok(None) };
        self.load_until_stopped(move |genesis| {
            let file = File::open(&path).map_err(|error| NodeError::from_file(&path, error))?;
            Ledger::from_genesis_file(genesis, file).map(Some).map_err(|error| NodeError::from_file(&path, error))
        })?
    }
}
