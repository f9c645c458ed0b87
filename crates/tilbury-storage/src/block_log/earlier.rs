//! The blocks that an archive has downloaded below its first segment.
//!
//! They are appended in descending order of height, so the retained range never has a gap. A *span* is a log and its
//! index, which are named after their highest height. A row of the index is written only after its records are durable.

use std::path::{Path, PathBuf};

use tilbury_types::{FinalityProof, Height, encode};

use super::segment::{BATCH_KIND, BLOCK_KIND, FINALIZED_KIND, INDEX_EXTENSION, get_index_path, get_segment_path};
use super::{BlockLogReader, StoredBlock};
use crate::directory::list_file_numbers;
use crate::error::{IoContext, Result};
use crate::row_file::{append_rows, get_row_count, get_row_offset};
use crate::{FileFormat, RecordFile, RecordReader, StorageError};

const LOG_FORMAT: FileFormat = FileFormat { magic: *b"TLBYELOG", version: 1 };
const INDEX_FORMAT: FileFormat = FileFormat { magic: *b"TLBYEIDX", version: 1 };

/// The spans that continue the first segment downwards.
#[derive(Debug)]
pub(super) struct EarlierSpans {
    directory: PathBuf,
    /// The highest height of each span, in descending order.
    last_heights: Vec<Height>,
    /// The lowest height, if there is a span.
    pub(super) first_height: Option<Height>,
    pub(super) size: u64,
    /// The log and the index of the last span while it is written, when their headers must not be read again.
    active_files: Option<(RecordReader, RecordReader)>,
    /// A missing file that has further spans below it.
    pub(super) lost_path: Option<PathBuf>,
}

/// The position of one height.
pub(super) struct SpanPosition {
    directory: PathBuf,
    last_height: Height,
    row_index: u64,
    files: Option<(RecordReader, RecordReader)>,
}

/// Opens or creates the log and the index of the span that ends at `last_height`.
fn open_span(directory: &Path, last_height: Height) -> Result<(RecordFile, RecordFile)> {
    let log = RecordFile::open(&get_segment_path(directory, last_height.0), LOG_FORMAT)?;
    Ok((log, RecordFile::open(&get_index_path(directory, last_height.0), INDEX_FORMAT)?))
}

fn seal_span((mut log, mut index): (RecordFile, RecordFile)) -> Result<()> {
    log.sync_header()?;
    index.sync_header()
}

impl EarlierSpans {
    fn new(directory: PathBuf) -> Self {
        Self { directory, last_heights: Vec::new(), first_height: None, size: 0, active_files: None, lost_path: None }
    }

    /// Finds the spans of the log in `log_directory`, whose segments start at `next_height`.
    pub(super) fn open(log_directory: &Path, mut next_height: Height) -> Result<Self> {
        let mut spans = Self::new(log_directory.join("earlier"));
        let directory = spans.directory.clone();
        if !directory.try_exists().add_context("inspect", &directory)? {
            return Ok(spans);
        }
        let Some(&lowest_number) = list_file_numbers(&directory, INDEX_EXTENSION)?.first() else { return Ok(spans) };
        while let Some(last_height) = next_height.previous().filter(|height| height.0 >= lowest_number) {
            let paths = [get_segment_path(&directory, last_height.0), get_index_path(&directory, last_height.0)];
            spans.lost_path = paths.iter().find(|path| !path.exists()).cloned();
            if spans.lost_path.is_some() {
                break;
            }
            if last_height.0 == lowest_number {
                seal_span(open_span(&directory, last_height)?)?;
            }
            let (log, index) =
                (RecordReader::open(&paths[0], LOG_FORMAT)?, RecordReader::open(&paths[1], INDEX_FORMAT)?);
            let row_count = get_row_count::<2>(&index);
            if row_count == 0 {
                break;
            }
            next_height = Height(next_height.0.saturating_sub(row_count));
            spans.last_heights.push(last_height);
            spans.first_height = Some(next_height);
            spans.size += log.get_length() + index.get_length();
        }
        Ok(spans)
    }

    pub(super) fn drop_spans(&mut self) {
        *self = Self::new(self.directory.clone());
    }

    /// Returns the directory if no retained block is in it.
    pub(super) fn get_unused_directory(&self) -> Option<PathBuf> {
        self.first_height.is_none().then(|| self.directory.clone())
    }

    pub(super) fn find_position(&self, height: Height) -> Option<SpanPosition> {
        self.first_height.filter(|first_height| *first_height <= height)?;
        let span_count = self.last_heights.partition_point(|last_height| *last_height >= height);
        let last_height = *self.last_heights[..span_count].last()?;
        let files = self.active_files.clone().filter(|_| span_count == self.last_heights.len());
        Some(SpanPosition {
            directory: self.directory.clone(),
            last_height,
            row_index: last_height.0 - height.0,
            files,
        })
    }
}

impl SpanPosition {
    /// Returns the span's log, and the offsets of the height's block record and finalized record.
    pub(super) fn read_row(self) -> Result<(RecordReader, [u64; 2])> {
        let (log, index) = match self.files {
            Some(files) => files,
            None => (
                RecordReader::open(&get_segment_path(&self.directory, self.last_height.0), LOG_FORMAT)?,
                RecordReader::open(&get_index_path(&self.directory, self.last_height.0), INDEX_FORMAT)?,
            ),
        };
        Ok((log, index.read_value(get_row_offset::<2>(self.row_index))?))
    }
}

/// Extends an archive's log downwards, concurrently with its [`super::BlockLog`]. A log has at most one.
#[derive(Debug)]
pub struct EarlierBlockWriter {
    pub(super) reader: BlockLogReader,
    pub(super) span_size: u64,
    pub(super) files: Option<(RecordFile, RecordFile)>,
}

impl EarlierBlockWriter {
    /// Durably stores `blocks`, the final ancestors of the first retained block in ascending order. `proof` proves the
    /// last of them or a descendant.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if `blocks` do not end with that block's parent, or the write failure.
    pub fn prepend_blocks(&mut self, blocks: &[StoredBlock], proof: &FinalityProof) -> Result<()> {
        let ids: Vec<_> = blocks.iter().map(|stored| stored.block.header.compute_id()).collect();
        let child =
            self.reader.get_missing_range().map_or(Ok(None), |range| self.reader.read_block(range.end().next()))?;
        let Some((last_id, _)) = ids.last().zip(child).filter(|(id, child)| id.hash == child.header.parent_hash) else {
            return Err(StorageError::InvalidAppend(
                "blocks do not end with an archive's highest missing block".into(),
            ));
        };
        let full_files = self.files.take_if(|(log, _)| log.get_reader().get_length() >= self.span_size);
        full_files.into_iter().try_for_each(seal_span)?;
        let measure_size =
            |(log, index): &(RecordFile, RecordFile)| log.get_reader().get_length() + index.get_reader().get_length();
        let previous_size = self.files.as_ref().map(measure_size);
        let files = match &mut self.files {
            Some(files) => files,
            None => {
                let directory = self.reader.catalog.read().earlier.directory.clone();
                tilbury_files::create_directory(&directory).add_context("create", &directory)?;
                self.files.insert(open_span(&directory, last_id.height)?)
            }
        };
        let (log, index) = files;
        let (finalized_offset, mut rows) = (log.append(FINALIZED_KIND, &encode(&(&ids, proof)))?, Vec::new());
        for StoredBlock { block, batches } in blocks.iter().rev() {
            let batch_offsets =
                log.append_all(BATCH_KIND, &Vec::from_iter(batches.iter().map(|batch| batch.as_bytes())))?;
            rows.push([log.append(BLOCK_KIND, &encode(&(block, &batch_offsets)))?, finalized_offset]);
        }
        log.sync()?;
        append_rows(index, &rows)?;
        index.sync()?;

        let spans = &mut self.reader.catalog.write().earlier;
        spans.last_heights.extend(previous_size.is_none().then_some(last_id.height));
        spans.first_height = Some(ids[0].height);
        spans.active_files = Some((log.get_reader().clone(), index.get_reader().clone()));
        spans.size += measure_size(files) - previous_size.unwrap_or(0);
        Ok(())
    }
}
