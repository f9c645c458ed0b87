//! Verifies a snapshot while it arrives, so that a peer can make a node store only a few chunks of forged data.

use std::io::{self, Cursor, Read};
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, bounded};
use tilbury_ledger::{Ledger, Snapshot, SnapshotError};
use tilbury_storage::{IoContext, SnapshotWriter};
use tilbury_sync::StoreResult;
use tilbury_types::{Genesis, Header};

/// Number of chunks by which the download may be ahead of the verification.
const CHUNK_QUEUE_LENGTH: usize = 4;

/// It has a ledger only if the loader was asked to build one.
type LoadResult = Result<Option<Ledger>, SnapshotError>;

/// Dropping it ends its thread and discards the file.
pub(super) struct SnapshotLoader {
    pub(super) trusted: Header,
    writer: SnapshotWriter,
    chunks: Sender<Vec<u8>>,
    result: Receiver<LoadResult>,
}

impl SnapshotLoader {
    pub(super) fn start(
        genesis: Arc<Genesis>,
        trusted: Header,
        writer: SnapshotWriter,
        builds_ledger: bool,
    ) -> StoreResult<Self> {
        let ((chunks, receiver), (result_sender, result)) = (bounded(CHUNK_QUEUE_LENGTH), bounded(1));
        let reader = ChunkReader { chunks: receiver, current_chunk: Cursor::default() };
        let header = trusted.clone();
        let load_ledger = move || {
            drop(result_sender.send(match builds_ledger {
                true => Ledger::from_snapshot(&genesis, reader, &header).map(Some),
                false => Snapshot::verify_stream(&genesis, reader, &header).map(|()| None),
            }));
        };
        let thread = std::thread::Builder::new().name("snapshot-load".into());
        thread.spawn(load_ledger).add_context("start a thread to load", writer.get_path())?;
        Ok(Self { trusted, writer, chunks, result })
    }

    pub(super) fn append_bytes(&mut self, bytes: Vec<u8>) -> StoreResult<Result<(), SnapshotError>> {
        self.writer.append_bytes(&bytes)?;
        // The thread succeeds only at the end of the stream, so it has stopped reading because of an error.
        Ok(self.chunks.send(bytes).map_err(|_| take_result(&self.result).err().unwrap_or(SnapshotError::TrailingBytes)))
    }

    pub(super) fn finish(self) -> StoreResult<LoadResult> {
        drop(self.chunks);
        let result = take_result(&self.result);
        result.is_ok().then(|| self.writer.publish()).transpose()?;
        Ok(result)
    }
}

fn take_result(result: &Receiver<LoadResult>) -> LoadResult {
    result.recv().unwrap_or_else(|_| Err(SnapshotError::Read("the snapshot was refused before".into())))
}

struct ChunkReader {
    chunks: Receiver<Vec<u8>>,
    current_chunk: Cursor<Vec<u8>>,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current_chunk.position() == self.current_chunk.get_ref().len() as u64 {
            self.current_chunk = Cursor::new(self.chunks.recv().unwrap_or_default());
        }
        self.current_chunk.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_storage::{SNAPSHOT_CHUNK_SIZE, SnapshotStore};
    use tilbury_types::{ChainParameters, Stake, fixtures};

    use super::*;

    #[test]
    fn forged_stream_is_refused_within_a_few_chunks_and_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = fixtures::build_genesis(ChainParameters::new(0, 1), &[Stake(1)], 0).0;
        let (header, store) = (genesis.build_header(), SnapshotStore::open(directory.path()).unwrap());
        let writer = store.create_writer(header.height).unwrap();
        let mut loader = SnapshotLoader::start(Arc::new(genesis), header, writer, false).unwrap();
        let mut results =
            (0..CHUNK_QUEUE_LENGTH + 2).map(|_| loader.append_bytes(vec![0; SNAPSHOT_CHUNK_SIZE]).unwrap());
        assert_eq!(results.find_map(Result::err), Some(SnapshotError::FormatVersion(0)));
        assert!(loader.finish().unwrap().is_err());
        assert_eq!(directory.path().read_dir().unwrap().count(), 1, "only the lock file remains");
    }
}
