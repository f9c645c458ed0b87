//! The record files of `--history`. `docs/history-format.md` specifies their bytes.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::BorshSerialize;
use parking_lot::Mutex;
use tilbury_types::{Height, ResultCode, TransactionId, encode};

use crate::files::{create_directory, open_for_append};
use crate::plan::FORMAT_VERSION;

const BUFFER_SIZE: usize = 1 << 20;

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
}

struct RecordFile {
    writer: BufWriter<File>,
    /// The first write error. Later records are dropped.
    status: io::Result<()>,
}

/// Appends to one record file, or does nothing if the run keeps no history.
#[derive(Clone, Default)]
pub(crate) struct HistoryWriter(Option<Arc<Mutex<RecordFile>>>);

impl HistoryWriter {
    /// Opens the file `name.records` in `directory`.
    pub(crate) fn open(directory: Option<&Path>, name: &str) -> Result<Self> {
        let Some(directory) = directory else { return Ok(Self(None)) };
        create_directory(directory)?;
        let mut file = open_for_append(&directory.join(format!("{name}.records")))?;
        if file.metadata()?.len() == 0 {
            file.write_all(&FORMAT_VERSION.to_le_bytes())?;
        }
        let writer = BufWriter::with_capacity(BUFFER_SIZE, file);
        Ok(Self(Some(Arc::new(Mutex::new(RecordFile { writer, status: Ok(()) })))))
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.0.is_some()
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
