//! The record files of `--history`. `docs/contributing/history-format.md` specifies their bytes.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::BorshSerialize;
use parking_lot::Mutex;
use tilbury_types::{Height, ResultCode, Term, TransactionId, encode};

use crate::files::FORMAT_VERSION;
use crate::files::{create_directory, open_for_append};

const BUFFER_SIZE: usize = 1 << 20;
/// The kind tag of [`HistoryRecord::Block`].
const BLOCK_KIND: u8 = 4;

/// One entry of a record file. Append new variants only.
#[derive(BorshSerialize)]
pub(crate) enum HistoryRecord<'a> {
    /// A payer handed a transaction to the SDK.
    Submitted { time_us: u64, intended_time_us: u64, gateway_index: u32, transaction: &'a [u8] },
    /// The SDK stopped sending one submitted copy of a transaction.
    Refused { time_us: u64, id: TransactionId, was_accepted: bool, cause: &'a str },
    /// A gateway told the payer that a transaction is final.
    ReportedFinal { time_us: u64, id: TransactionId, height: Height, code: ResultCode },
    /// A terminal of the fleet verified a gateway's message and acted on it.
    Verified { time_us: u64, terminal_index: u32, gateway_index: u32, finalized_height: Height, message: &'a [u8] },
    /// A gateway served this encoding of a finalized block with its batches.
    Block { contents: &'a [u8] },
    /// A gateway served this encoding of a proof.
    Proof { proof: &'a [u8] },
    /// The terminal verified its next message with an earlier state of its own, which another connection had kept.
    Anchored { terminal_index: u32, finalized_height: Height, known_term: Term },
}

struct RecordFile {
    writer: BufWriter<File>,
    /// The first write error. Later records are dropped.
    status: io::Result<()>,
    /// Number of `Block` records that an earlier process wrote.
    block_count: u64,
}

/// Returns the length of the record file `path` without a truncated last record, and its number of `Block` records.
fn scan_records(path: &Path) -> io::Result<(u64, u64)> {
    let file = File::open(path)?;
    let (file_length, mut length, mut block_count) = (file.metadata()?.len(), size_of_val(&FORMAT_VERSION) as u64, 0);
    let mut prefix = [0; 5];
    while file.read_exact_at(&mut prefix, length).is_ok() {
        let [length_bytes @ .., kind] = prefix;
        let end = length + 4 + u64::from(u32::from_le_bytes(length_bytes));
        if end > file_length {
            break;
        }
        (length, block_count) = (end, block_count + u64::from(kind == BLOCK_KIND));
    }
    Ok((if length <= file_length { length } else { 0 }, block_count))
}

/// Appends to one record file, or does nothing if the run keeps no history.
#[derive(Clone, Default)]
pub(crate) struct HistoryWriter(Option<Arc<Mutex<RecordFile>>>);

impl HistoryWriter {
    /// Opens the file `name.records` in `directory`, and continues after its last complete record.
    pub(crate) fn open(directory: Option<&Path>, name: &str) -> Result<Self> {
        let Some(directory) = directory else { return Ok(Self(None)) };
        create_directory(directory)?;
        let path = directory.join(format!("{name}.records"));
        let mut file = open_for_append(&path)?;
        let (length, block_count) = scan_records(&path)?;
        file.set_len(length)?;
        if length == 0 {
            file.write_all(&FORMAT_VERSION.to_le_bytes())?;
        }
        let writer = BufWriter::with_capacity(BUFFER_SIZE, file);
        Ok(Self(Some(Arc::new(Mutex::new(RecordFile { writer, status: Ok(()), block_count })))))
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.0.is_some()
    }

    /// Returns the highest block that the file had when it was opened.
    pub(crate) fn get_initial_height(&self) -> Height {
        Height(self.0.as_ref().map_or(0, |file| file.lock().block_count))
    }

    pub(crate) fn append_record(&self, record: &HistoryRecord) {
        let Some(file) = &self.0 else { return };
        // One write per record keeps records whole when the buffer is flushed.
        let framed_record = encode(&encode(record));
        let mut file = file.lock();
        if file.status.is_ok() {
            file.status = file.writer.write_all(&framed_record);
        }
    }

    /// Writes the buffered records, and returns the first error of any write.
    pub(crate) fn flush_records(&self) -> Result<()> {
        let Some(mut file) = self.0.as_ref().map(|file| file.lock()) else { return Ok(()) };
        std::mem::replace(&mut file.status, Ok(()))
            .and_then(|()| file.writer.flush())
            .context("cannot write the history")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopening_drops_truncated_record_and_counts_blocks() {
        let directory = tempfile::tempdir().unwrap();
        let open_writer = || HistoryWriter::open(Some(directory.path()), "nodes").unwrap();
        let (path, writer) = (directory.path().join("nodes.records"), open_writer());
        writer.append_record(&HistoryRecord::Block { contents: &[7] });
        writer.append_record(&HistoryRecord::Proof { proof: &[] });
        writer.append_record(&HistoryRecord::Block { contents: &[8] });
        writer.flush_records().unwrap();
        open_for_append(&path).unwrap().set_len(30).unwrap();
        assert_eq!(open_writer().get_initial_height(), Height(1));
        assert_eq!(std::fs::read(&path).unwrap(), [1, 0, 6, 0, 0, 0, 4, 1, 0, 0, 0, 7, 5, 0, 0, 0, 5, 0, 0, 0, 0]);
    }
}
