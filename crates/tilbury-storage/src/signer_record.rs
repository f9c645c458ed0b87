//! The copy of the state record beside the signer file. Watermarks are unusable without the quorums that justify them.
//!
//! Two files are overwritten in turn and in place, with one fsync. So a torn write leaves the previous record.

use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tilbury_types::{ChainId, encode};

use crate::error::Result;
use crate::{FileFormat, StorageError, overwrite_file, read_atomic_file, write_atomic_file};

/// The payload is the chain ID, a sequence number, the record with its length, and padding.
const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSREC", version: 1 };
/// Payloads are padded to a multiple of this size, so that a write rarely changes the file's length.
const PADDING_UNIT: usize = 4000;

/// The writer of the two files. The caller holds the lock of the [`crate::SignerFile`].
#[derive(Debug)]
pub struct SignerRecord {
    directory: PathBuf,
    chain_id: ChainId,
    next_sequence: u64,
    /// For each file, the size of the payload that this process has made durable in it.
    payload_sizes: [Option<usize>; 2],
}

impl SignerRecord {
    /// Returns the writer for `directory`, and the latest intact record of `chain_id`. It creates no file.
    ///
    /// # Errors
    /// Returns [`StorageError::UnsupportedVersion`] or the failure of a read.
    pub fn open(directory: &Path, chain_id: ChainId) -> Result<(Self, Option<Vec<u8>>)> {
        let mut writer = Self { directory: directory.into(), chain_id, next_sequence: 0, payload_sizes: [None; 2] };
        let (sequence, record) = writer.read_file(0)?.max(writer.read_file(1)?).unzip();
        writer.next_sequence = sequence.map_or(0, |sequence| sequence + 1);
        Ok((writer, record))
    }

    fn get_path(&self, index: usize) -> PathBuf {
        self.directory.join(format!("record-{index}"))
    }

    fn read_file(&self, index: usize) -> Result<Option<(u64, Vec<u8>)>> {
        let payload = match read_atomic_file(&self.get_path(index), FORMAT) {
            Err(StorageError::Corrupt { .. }) => None,
            result => result?,
        };
        let content = payload.and_then(|payload| <(ChainId, (u64, Vec<u8>))>::deserialize(&mut &payload[..]).ok());
        Ok(content.and_then(|(chain_id, numbered_record)| (chain_id == self.chain_id).then_some(numbered_record)))
    }

    /// Durably replaces the older record with `record`.
    ///
    /// # Errors
    /// Returns the write failure.
    pub fn write_record(&mut self, record: &[u8]) -> Result<()> {
        let index = (self.next_sequence % 2) as usize;
        let (path, mut payload) = (self.get_path(index), encode(&(self.chain_id, self.next_sequence, record)));
        payload.resize(payload.len().next_multiple_of(PADDING_UNIT), 0);
        if self.payload_sizes[index].take() == Some(payload.len()) {
            overwrite_file(&path, FORMAT, |writer| writer.write_all(&payload))?;
        } else {
            write_atomic_file(&path, FORMAT, &payload)?;
        }
        self.payload_sizes[index] = Some(payload.len());
        self.next_sequence += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_write_leaves_the_previous_record() {
        let directory = tempfile::tempdir().unwrap();
        let open_record = |chain_id| SignerRecord::open(directory.path(), chain_id).unwrap();
        let (mut writer, record) = open_record(ChainId::ZERO);
        assert_eq!(record, None);
        for size in [1, 2, 3 * PADDING_UNIT, 4, 5] {
            writer.write_record(&vec![7; size]).unwrap();
            assert_eq!(open_record(ChainId::ZERO).1, Some(vec![7; size]));
        }
        open_record(ChainId::ZERO).0.write_record(&[8]).unwrap();
        std::fs::write(writer.get_path(1), b"torn").unwrap();
        assert_eq!(open_record(ChainId::ZERO).1, Some(vec![7; 5]));
        assert_eq!(open_record(ChainId([1; 32])).1, None);
    }
}
