//! Moves a ledger's state to and from a snapshot file.

use std::io;

use parking_lot::Mutex;
use tilbury_ledger::{Ledger, Snapshot, SnapshotError};
use tilbury_storage::{SnapshotReader, SnapshotWriter, StorageError};
use tilbury_types::{Genesis, Hash, Header};

/// The outer error is a failure of the disk or of a checksum. The inner one means that the content is not the trusted state.
pub type LoadResult = Result<Result<Ledger, SnapshotError>, StorageError>;

/// Stores the chunks of `snapshot` in `writer`.
///
/// # Errors
/// Returns the first error of `writer`.
pub fn write_snapshot_file(snapshot: &Snapshot, writer: &mut SnapshotWriter) -> Result<(), StorageError> {
    let result = snapshot.write_chunks(|id, bytes| writer.append_chunk(id, bytes).map_err(io::Error::other));
    result.map_err(|error| error.downcast().expect("only the writer fails"))
}

/// Loads the ledger for the final header `trusted` from `reader`, in any format.
///
/// # Errors
/// See [`LoadResult`].
pub fn load_snapshot_file(genesis: &Genesis, reader: &SnapshotReader, trusted: &Header) -> LoadResult {
    let Some(mut stream) = reader.open_stream() else {
        return load_chunks(genesis, |id| reader.read_chunk(id), trusted);
    };
    let result = Ledger::from_snapshot(genesis, &mut stream, trusted);
    stream.take_failure().map_or(Ok(result), Err)
}

/// `read_chunk` returns `None` for a missing chunk.
pub(crate) fn load_chunks(
    genesis: &Genesis,
    read_chunk: impl Fn(&Hash) -> Result<Option<Vec<u8>>, StorageError> + Sync,
    trusted: &Header,
) -> LoadResult {
    let failure = Mutex::new(None);
    let read_chunk = |id: &Hash| match read_chunk(id) {
        Ok(bytes) => bytes.ok_or_else(|| io::Error::other(format!("chunk {id} is missing"))),
        Err(error) => Err(io::Error::other(failure.lock().insert(error).to_string())),
    };
    let result = Ledger::from_chunks(genesis, &read_chunk, trusted);
    failure.into_inner().map_or(Ok(result), Err)
}
