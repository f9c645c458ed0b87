//! Downloads a peer's snapshot, and checks it against the state root of a proven header while it streams to disk.

use std::io::{self, Cursor, Read, Write};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tilbury_ledger::Ledger;
use tilbury_storage::{SNAPSHOT_CHUNK_SIZE, SnapshotWriter};
use tilbury_types::{Height, NetworkKey};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::SLOW_PEER_ALLOWANCE;
use super::backfill::Backfill;
use super::blocks::download_batches;
use super::protocol::{SnapshotOffer, SyncError, SyncRequest, send_request};
use crate::chain_store::Archives;
use crate::context::Context;
use crate::restore;
use crate::snapshots::convert_write_error;
use crate::storage_worker::{FinalBlock, Finalization};

/// Number of chunks that are requested at once.
const CONCURRENT_CHUNK_COUNT: usize = 16;
/// Maximum size of a snapshot. It bounds what a peer can make a node load before the state root is checked.
const MAX_SNAPSHOT_SIZE: u64 = 16 << 30;

/// A verified ledger that has executed the single block of `finalization`. Its snapshot is on disk.
pub(crate) struct DownloadedSnapshot {
    pub(crate) ledger: Ledger,
    pub(crate) finalization: Finalization,
}

/// Downloads the newest snapshot of `peer`, if it is above `min_height`. Blocks the calling thread.
pub(super) fn download_snapshot(
    context: &Arc<Context>,
    archives: &Mutex<Archives>,
    peer: NetworkKey,
    min_height: Height,
) -> Result<DownloadedSnapshot, SyncError> {
    let offer = context.runtime.block_on(send_request(&context.network, peer, SyncRequest::Snapshot))?;
    let SnapshotOffer { block, proof, chunk_count } = offer;
    let height = block.header.height;
    if height <= min_height {
        return Err(SyncError::Unavailable);
    }
    if block.header != *proof.get_proven_header() || chunk_count > MAX_SNAPSHOT_SIZE / SNAPSHOT_CHUNK_SIZE as u64 {
        return Err(SyncError::from_peer("the snapshot is too large, or its proof is for another block"));
    }
    Backfill::new(context, archives, peer).extend_to(&proof)?;
    let download = async { timeout(SLOW_PEER_ALLOWANCE, download_batches(context, peer, block)).await };
    let stored = context
        .runtime
        .block_on(download)
        .map_err(|_| SyncError::from_peer("the peer serves batches too slowly"))??;
    tracing::info!(%height, %peer, chunk_count, "downloading a snapshot");

    let chunks = request_chunks(context, peer, height, chunk_count);
    let writer = context.stores.snapshots.create_writer(height)?;
    let mut reader = ChunkReader { chunks, current_chunk: Cursor::default(), writer, write_error: None };
    let ledger = Ledger::from_snapshot(&context.genesis, &mut reader, &stored.block.header);
    if let Some(error) = reader.write_error {
        return Err(convert_write_error(context, error).into());
    }
    let mut ledger = ledger.map_err(SyncError::from_peer)?;
    reader.writer.publish()?;
    let executed = restore::execute_final_block(&mut ledger, &stored)?;
    let finalization = Finalization { blocks: vec![FinalBlock { stored, executed }], proof: Arc::new(proof) };
    Ok(DownloadedSnapshot { ledger, finalization })
}

type ChunkReceiver = mpsc::Receiver<Result<Vec<u8>, SyncError>>;

fn request_chunks(context: &Arc<Context>, peer: NetworkKey, height: Height, chunk_count: u64) -> ChunkReceiver {
    let (sender, receiver) = mpsc::channel(CONCURRENT_CHUNK_COUNT);
    let task_context = context.clone();
    context.spawn_task(async move {
        let request_chunk =
            |index| send_request(&task_context.network, peer, SyncRequest::SnapshotChunk { height, index });
        let mut chunks = stream::iter(0..chunk_count).map(request_chunk).buffered(CONCURRENT_CHUNK_COUNT);
        while let Some(chunk) = chunks.next().await {
            if sender.send(chunk).await.is_err() {
                break;
            }
        }
    });
    receiver
}

/// Reads the downloaded chunks in order, and copies them to `writer`.
struct ChunkReader {
    chunks: ChunkReceiver,
    current_chunk: Cursor<Vec<u8>>,
    writer: SnapshotWriter,
    /// A failure of `writer`, which is not the peer's fault.
    write_error: Option<io::Error>,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current_chunk.position() == self.current_chunk.get_ref().len() as u64 {
            let Some(chunk) = self.chunks.blocking_recv().transpose().map_err(io::Error::other)? else { return Ok(0) };
            if chunk.len() > SNAPSHOT_CHUNK_SIZE {
                return Err(io::Error::other("a snapshot chunk is too large"));
            }
            // With the request timeout, this sets a minimum download rate.
            if (1..SNAPSHOT_CHUNK_SIZE).contains(&self.current_chunk.get_ref().len()) {
                return Err(io::Error::other("a snapshot chunk before the last is not full"));
            }
            if let Err(error) = self.writer.write_all(&chunk) {
                return Err(self.write_error.insert(error).kind().into());
            }
            self.current_chunk = Cursor::new(chunk);
        }
        self.current_chunk.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_storage::SnapshotStore;

    use super::*;

    fn read_chunks(chunk_sizes: &[usize]) -> Result<u64, String> {
        let directory = tempfile::tempdir().unwrap();
        let writer = SnapshotStore::open(directory.path()).unwrap().create_writer(Height(1)).unwrap();
        let (sender, chunks) = mpsc::channel(chunk_sizes.len());
        chunk_sizes.iter().for_each(|size| sender.try_send(Ok(vec![0; *size])).unwrap());
        drop(sender);
        let mut reader = ChunkReader { chunks, current_chunk: Cursor::default(), writer, write_error: None };
        io::copy(&mut reader, &mut io::sink()).map_err(|error| error.to_string())
    }

    #[test]
    fn only_the_last_chunk_may_be_short() {
        assert_eq!(read_chunks(&[SNAPSHOT_CHUNK_SIZE, 1]), Ok(SNAPSHOT_CHUNK_SIZE as u64 + 1));
        assert_eq!(read_chunks(&[1, 1]), Err("a snapshot chunk before the last is not full".into()));
    }
}
