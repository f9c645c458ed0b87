//! All receipts of a gateway: the store of the blocks that it executed, and one store per imported range of heights.

use std::ops::RangeInclusive;

use parking_lot::RwLock;
use tilbury_api::{ExportQuery, ExportedBlock, HeightRange, ReceiptStream};
use tilbury_storage::StorageError;
use tilbury_types::{Height, Receipt, TransactionId};

use crate::receipt_store::{BlockReceiptProofs, ReceiptReader, ReceiptSource};

type Result<T> = std::result::Result<T, StorageError>;

pub(crate) struct ReceiptArchive {
    pub(crate) executed: ReceiptSource,
    pub(crate) imported: RwLock<Vec<ReceiptSource>>,
}

impl ReceiptArchive {
    fn list_sources(&self) -> Vec<ReceiptSource> {
        [&self.executed].into_iter().chain(&*self.imported.read()).cloned().collect()
    }

    /// Returns a reader of the blocks up to `max_height`.
    pub(crate) fn create_reader(&self, max_height: Height) -> ArchiveReader {
        ArchiveReader(self.list_sources().iter().map(|source| source.create_reader(max_height)).collect())
    }

    /// Returns the heights that no store has, below a stored block or up to `stored_height`, in ascending order.
    pub(crate) fn list_missing_ranges(&self, stored_height: Height) -> Vec<HeightRange> {
        let mut ranges: Vec<_> = self.list_sources().iter().flat_map(ReceiptSource::list_ranges).collect();
        ranges.push(HeightRange { first_height: stored_height.next(), last_height: stored_height.next() });
        ranges.sort_unstable();
        let (mut missing_ranges, mut first_height) = (Vec::new(), Height(1));
        for range in ranges {
            if first_height < range.first_height {
                missing_ranges.push(HeightRange { first_height, last_height: Height(range.first_height.0 - 1) });
            }
            first_height = first_height.max(range.last_height.next());
        }
        missing_ranges
    }

    /// Returns one page from the first stored receipt at or after the position of `query`.
    pub(crate) fn export_page(&self, query: ExportQuery) -> Result<Vec<ExportedBlock>> {
        let sources = self.list_sources();
        let ranges = sources.iter().flat_map(|source| source.list_ranges().into_iter().map(move |it| (it, source)));
        let candidates = ranges.filter(|(range, _)| range.last_height >= query.from_height);
        match candidates.min_by_key(|(range, _)| *range) {
            Some((range, source)) if range.first_height > query.from_height => source.export_page(range, 0),
            Some((range, source)) => {
                source.export_page(HeightRange { first_height: query.from_height, ..range }, query.from_index)
            }
            None => Ok(Vec::new()),
        }
    }
}

/// Has the methods of [`ReceiptReader`], for all stores of an archive.
pub(crate) struct ArchiveReader(Vec<ReceiptReader>);

impl ArchiveReader {
    fn find_first<T>(&mut self, read: impl Fn(&mut ReceiptReader) -> Result<Option<T>>) -> Result<Option<T>> {
        self.0.iter_mut().find_map(|reader| read(reader).transpose()).transpose()
    }

    pub(crate) fn find_receipt(
        &mut self,
        id: &TransactionId,
        from_height: Height,
    ) -> Result<Option<(Height, Receipt)>> {
        self.find_first(|reader| reader.find_receipt(id, from_height))
    }

    pub(crate) fn prove_receipt(&mut self, id: &TransactionId) -> Result<Option<BlockReceiptProofs>> {
        self.find_first(|reader| reader.prove_receipt(id))
    }

    pub(crate) fn prove_stream(
        &mut self,
        stream: &ReceiptStream,
        sequences: RangeInclusive<u64>,
        mut from_height: Height,
    ) -> Result<Vec<BlockReceiptProofs>> {
        let ((mut next_sequence, last_sequence), mut blocks) = (sequences.into_inner(), Vec::new());
        // The readers are asked in turn, until each one lacks `next_sequence`.
        let mut miss_count = 0;
        for index in (0..self.0.len()).cycle() {
            if miss_count == self.0.len() {
                break;
            }
            for block in self.0[index].prove_stream(stream, next_sequence..=last_sequence, from_height)? {
                next_sequence += block.receipts.len() as u64;
                (from_height, miss_count) = (block.height, 0);
                blocks.push(block);
            }
            miss_count += 1;
        }
        Ok(blocks)
    }

    /// Returns the lowest sequence number of `stream` in a block at `from_height` or above, or `counter + 1` if none up
    /// to `counter` is. The archive must have all of those blocks.
    pub(crate) fn find_first_sequence(
        &mut self,
        stream: &ReceiptStream,
        counter: u64,
        from_height: Height,
    ) -> Result<u64> {
        let (mut low, mut high) = (1, counter + 1);
        while low < high {
            let sequence = low.midpoint(high);
            let blocks = self.prove_stream(stream, sequence..=sequence, from_height)?;
            if blocks.iter().any(|block| block.height >= from_height) { high = sequence } else { low = sequence + 1 }
        }
        Ok(low)
    }
}
