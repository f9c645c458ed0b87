//! The file of a snapshot that is being downloaded, and the ledger that a node without one builds from it meanwhile.

use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex};
use tilbury_ledger::Ledger;
use tilbury_replica::{ChunkFile, LoadError};
use tilbury_storage::{IoContext, SnapshotReader, SnapshotStore, SnapshotWriter, ignore_not_found};
use tilbury_sync::{StoreResult, VerifiedSnapshot};
use tilbury_types::{Genesis, Hash, Header};

use crate::snapshot_file::load_snapshot_file;

type LoadResult = Result<Ledger, LoadError>;

/// Wakes the threads that wait for a chunk.
#[derive(Default)]
struct Progress {
    /// The number of appended chunks, and whether no further one will follow.
    state: Mutex<(u64, bool)>,
    change: Condvar,
}

/// A download, whose reader waits for each chunk.
struct GrowingFile {
    reader: SnapshotReader,
    progress: Arc<Progress>,
}

impl ChunkFile for GrowingFile {
    fn get_size(&self) -> u64 {
        self.reader.get_size()
    }

    /// Returns the chunk `id` once it has arrived, or `None` if the download ends without it.
    fn read_chunk(&self, id: &Hash) -> StoreResult<Option<Vec<u8>>> {
        let Self { reader, progress } = self;
        loop {
            let state @ (_, has_ended) = *progress.state.lock();
            let bytes = reader.read_chunk(id)?;
            if bytes.is_some() || has_ended {
                return Ok(bytes);
            }
            progress.change.wait_while(&mut progress.state.lock(), |current| *current == state);
        }
    }
}

/// Ends the waits of its [`Progress`] when it is dropped.
#[derive(Default)]
struct ProgressGuard(Arc<Progress>);

impl Drop for ProgressGuard {
    fn drop(&mut self) {
        self.0.state.lock().1 = true;
        self.0.change.notify_all();
    }
}

/// Dropping it keeps the file, and ends the loader.
pub(super) struct SnapshotDownload {
    genesis: Arc<Genesis>,
    pub(super) trusted: Header,
    pub(super) writer: SnapshotWriter,
    progress: ProgressGuard,
    loader: Option<JoinHandle<LoadResult>>,
}

impl SnapshotDownload {
    /// Creates or resumes the download. With `builds_ledger`, a new one is loaded while it arrives.
    pub(super) fn open(
        genesis: Arc<Genesis>,
        trusted: Header,
        store: &SnapshotStore,
        builds_ledger: bool,
    ) -> StoreResult<Self> {
        let writer = store.open_download(trusted.height)?;
        let mut download = Self { genesis, trusted, writer, progress: ProgressGuard::default(), loader: None };
        // The chunks of an earlier process may be damaged, and are replaced only during the download.
        if builds_ledger && download.writer.list_chunk_ids().is_empty() {
            let path = store.get_path(download.trusted.height);
            download.loader = Some(download.spawn_loader().add_context("start a thread to load", &path)?);
        }
        Ok(download)
    }

    fn spawn_loader(&self) -> std::io::Result<JoinHandle<LoadResult>> {
        let (genesis, trusted) = (self.genesis.clone(), self.trusted.clone());
        let (reader, progress) = (self.writer.create_reader(), self.progress.0.clone());
        let load_ledger = move || load_snapshot_file(&genesis, GrowingFile { reader, progress }, &trusted);
        std::thread::Builder::new().name("snapshot-load".into()).spawn(load_ledger)
    }

    pub(super) fn append_chunk(&mut self, id: Hash, bytes: &[u8]) -> StoreResult<()> {
        self.writer.append_chunk(id, bytes)?;
        self.progress.0.state.lock().0 += 1;
        self.progress.0.change.notify_all();
        Ok(())
    }

    /// Publishes the complete download. Returns `None` if the node has pruned it, having passed its height.
    pub(super) fn finish(self) -> StoreResult<Option<VerifiedSnapshot>> {
        let Self { genesis, trusted, writer, loader, .. } = self;
        // The open reader outlives a later pruning.
        let reader = writer.create_reader();
        let load_ledger = Box::new(move || {
            let result = match loader {
                Some(loader) => loader.join().expect("the loader does not panic"),
                None => load_snapshot_file(&genesis, reader, &trusted),
            };
            Ok(result?)
        });
        Ok(ignore_not_found(writer.publish())?.map(|()| VerifiedSnapshot { load_ledger }))
    }
}
