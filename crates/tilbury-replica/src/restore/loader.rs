//! Loads a ledger from open files, and tells which of them has failed.

use std::io;
use std::sync::{Arc, OnceLock};

use tilbury_ledger::{Ledger, ReadChunk, SnapshotError, StateDelta};
use tilbury_storage::{BulkReader, SnapshotReader, StorageError, StreamReader};
use tilbury_types::{Genesis, Hash, Header, Height};

/// An open snapshot or delta.
pub trait ChunkFile: Send + Sync {
    /// Returns the chunk `id`, or `None` if the file lacks it.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the chunk is unreadable or fails its checksum.
    fn read_chunk(&self, id: &Hash) -> Result<Option<Vec<u8>>, StorageError>;

    /// Returns the file's size in bytes.
    fn get_size(&self) -> u64;

    /// Returns the stream of a snapshot of format 1, which has no chunks.
    fn open_stream(&self) -> Option<StreamReader> {
        None
    }
}

impl ChunkFile for SnapshotReader {
    fn read_chunk(&self, id: &Hash) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_chunk(id)
    }

    fn get_size(&self) -> u64 {
        self.get_size()
    }

    fn open_stream(&self) -> Option<StreamReader> {
        self.open_stream()
    }
}

impl ChunkFile for BulkReader {
    fn read_chunk(&self, id: &Hash) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_chunk(id)
    }

    fn get_size(&self) -> u64 {
        self.get_reader().get_size()
    }

    fn open_stream(&self) -> Option<StreamReader> {
        self.get_reader().open_stream()
    }
}

/// A state cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// Reading the snapshot has failed.
    #[error(transparent)]
    Snapshot(StorageError),
    /// Reading the delta that ends at this height has failed.
    #[error("{1}")]
    Delta(Height, StorageError),
    /// The files are readable, but are not the state that their header commits to.
    #[error(transparent)]
    Content(SnapshotError),
}

impl From<LoadError> for SnapshotError {
    fn from(error: LoadError) -> Self {
        if let LoadError::Content(error) = error { error } else { Self::Read(error.to_string()) }
    }
}

/// A file, and the final header that commits to its state.
pub(super) type TrustedFile = (Arc<dyn ChunkFile>, Header);

/// The files of one state.
pub struct StateLoad {
    /// The snapshot, with its final header.
    pub snapshot: TrustedFile,
    /// The deltas that continue it, in order, each with its final header.
    pub deltas: Vec<TrustedFile>,
}

/// Returns a [`ReadChunk`] of `file`, which passes a failure of the disk or of a checksum to `record_failure`.
fn create_reader(
    file: &dyn ChunkFile,
    record_failure: impl Fn(StorageError) + Sync,
) -> impl Fn(&Hash) -> io::Result<Vec<u8>> + Sync {
    move |id| match file.read_chunk(id) {
        Ok(bytes) => bytes.ok_or_else(|| io::Error::other(format!("chunk {id} is missing"))),
        Err(error) => {
            let message = error.to_string();
            record_failure(error);
            Err(io::Error::other(message))
        }
    }
}

pub(super) fn read_base_height(delta: &dyn ChunkFile) -> Result<Height, SnapshotError> {
    StateDelta::read_base_height(&create_reader(delta, drop))
}

impl StateLoad {
    /// Loads the ledger for the last header. It writes no file.
    ///
    /// # Errors
    /// Returns [`LoadError`] for the first failure.
    pub fn load_ledger(&self, genesis: &Genesis) -> Result<Ledger, LoadError> {
        let ((snapshot, snapshot_header), failure) = (&self.snapshot, OnceLock::new());
        let record_failure = |error| drop(failure.set(error));
        let result = if let Some(mut stream) = snapshot.open_stream() {
            let result = Ledger::from_snapshot(genesis, &mut stream, snapshot_header);
            stream.take_failure().map(LoadError::Snapshot).into_iter().for_each(record_failure);
            result
        } else {
            let read_snapshot = create_reader(&**snapshot, |error| record_failure(LoadError::Snapshot(error)));
            let delta_readers = Vec::from_iter(self.deltas.iter().map(|(file, header)| {
                create_reader(&**file, |error| record_failure(LoadError::Delta(header.height, error)))
            }));
            let deltas = Vec::from_iter(delta_readers.iter().map(|reader| reader as ReadChunk<'_>));
            let (_, trusted) = self.deltas.last().unwrap_or(&self.snapshot);
            Ledger::from_deltas(genesis, (&read_snapshot, snapshot_header), &deltas, trusted)
        };
        result.map_err(|error| failure.into_inner().unwrap_or(LoadError::Content(error)))
    }
}
