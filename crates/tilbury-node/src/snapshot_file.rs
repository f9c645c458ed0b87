//! Moves a ledger's state to and from a snapshot file.

use std::io;
use std::sync::Arc;

use tilbury_ledger::{Ledger, Snapshot};
use tilbury_replica::{ChunkFile, LoadError, StateLoad};
use tilbury_storage::{SnapshotWriter, StorageError};
use tilbury_types::{Genesis, Hash, Header};

/// Stores the chunks that `write_chunks` passes to its argument in `writer`, and calls `finish_chunk` after each.
pub(crate) fn append_chunks(
    writer: &mut SnapshotWriter,
    mut finish_chunk: impl FnMut(),
    write_chunks: impl FnOnce(&mut dyn FnMut(Hash, &[u8]) -> io::Result<()>) -> io::Result<()>,
) -> Result<(), StorageError> {
    let result = write_chunks(&mut |id, bytes| {
        writer.append_chunk(id, bytes).map(|()| finish_chunk()).map_err(io::Error::other)
    });
    result.map_err(|error| error.downcast().expect("only the writer fails"))
}

/// Stores the chunks of `snapshot` in `writer`.
///
/// # Errors
/// Returns the first error of `writer`.
pub fn write_snapshot_file(snapshot: &Snapshot, writer: &mut SnapshotWriter) -> Result<(), StorageError> {
    append_chunks(writer, || {}, |write_chunk| snapshot.write_chunks(write_chunk))
}

/// Loads the ledger for the final header `trusted` from `file`, in any format.
///
/// # Errors
/// Returns [`LoadError`] if `file` is unreadable, or is not the trusted state.
pub fn load_snapshot_file(
    genesis: &Genesis,
    file: impl ChunkFile + 'static,
    trusted: &Header,
) -> Result<Ledger, LoadError> {
    StateLoad { snapshot: (Arc::new(file), trusted.clone()), deltas: Vec::new() }.load_ledger(genesis)
}
