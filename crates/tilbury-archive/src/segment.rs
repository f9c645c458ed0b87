//! The records of a segment's blocks, which are stored in parts, and the manifest that locates them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tilbury_types::{Height, decode, encode};

use crate::error::{ArchiveError, Result};
use crate::{Archive, SEGMENT_BLOCK_COUNT, Series, Span};

/// Size from which a part is uploaded. It bounds the uploader's memory, and the fsync of a local archive, behind which
/// the node's own fsync can wait.
const PART_SIZE: usize = 4 << 20;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordLocation {
    part_number: u32,
    offset: u32,
    size: u32,
}

/// The locations of a segment's records. It is the content of the segment's marker.
#[derive(Debug)]
pub struct Manifest {
    series: Series,
    segment: Span,
    /// One list per block.
    blocks: Vec<Vec<RecordLocation>>,
}

impl Manifest {
    /// Returns the records of the block at `height`, which must be in the segment.
    pub(crate) fn get_records(&self, height: Height) -> &[RecordLocation] {
        &self.blocks[(height.0 - self.segment.get_range().first_height.0) as usize]
    }

    fn format_part_path(&self, part_number: u32) -> String {
        format!("{}/data/{}.{part_number}", self.series.get_name(), self.segment.format_path())
    }

    /// Reports that a record of the block at `height`, or its location, fails a check.
    pub(crate) fn report_corrupt(&self, height: Height, reason: impl std::fmt::Display) -> ArchiveError {
        let path = format!("{}/data/{}.*", self.series.get_name(), self.segment.format_path());
        ArchiveError::new_corrupt(&path, format!("block {height}: {reason}"))
    }
}

pub(crate) struct SegmentWriter {
    pub(crate) archive: Archive,
    manifest: Manifest,
    part_number: u32,
    part: Vec<u8>,
}

impl SegmentWriter {
    pub(crate) fn new(archive: &Archive, series: Series, segment: Span) -> Self {
        let manifest = Manifest { series, segment, blocks: Vec::new() };
        Self { archive: archive.clone(), manifest, part_number: 0, part: Vec::new() }
    }

    pub(crate) fn get_segment(&self) -> Span {
        self.manifest.segment
    }

    /// Adds the `records` of the segment's next block, which is at `height`.
    pub(crate) async fn add_block(&mut self, height: Height, records: Vec<Vec<u8>>) -> Result<()> {
        assert_eq!(self.get_segment().iterate_heights().nth(self.manifest.blocks.len()), Some(height));
        let mut locations = Vec::new();
        for record in records {
            let (offset, size) = (self.part.len() as u32, record.len() as u32);
            locations.push(RecordLocation { part_number: self.part_number, offset, size });
            self.part.extend(record);
            if self.part.len() >= PART_SIZE {
                self.upload_part().await?;
            }
        }
        self.manifest.blocks.push(locations);
        Ok(())
    }

    async fn upload_part(&mut self) -> Result<()> {
        let path = self.manifest.format_part_path(self.part_number);
        self.part_number += 1;
        self.archive.create_object(&path, std::mem::take(&mut self.part)).await
    }

    /// Uploads the last part, and then the marker.
    pub(crate) async fn finish_segment(mut self) -> Result<()> {
        assert_eq!(self.manifest.blocks.len() as u64, SEGMENT_BLOCK_COUNT);
        if !self.part.is_empty() {
            self.upload_part().await?;
        }
        let Manifest { series, segment, blocks } = self.manifest;
        self.archive.create_object(&segment.format_marker_path(series), encode(&blocks)).await
    }
}

impl Archive {
    /// Returns whether `span` of `series` is complete.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails.
    pub async fn has_span(&self, series: Series, span: Span) -> Result<bool> {
        self.has_object(&span.format_marker_path(series)).await
    }

    /// Reads the manifest of the complete `segment`.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if it is missing or malformed.
    pub async fn read_manifest(&self, series: Series, segment: Span) -> Result<Manifest> {
        let path = segment.format_marker_path(series);
        match decode::<Vec<_>>(&self.read_object(&path).await?) {
            Ok(blocks) if blocks.len() as u64 == SEGMENT_BLOCK_COUNT => Ok(Manifest { series, segment, blocks }),
            _ => Err(ArchiveError::new_corrupt(&path, format!("it is no manifest of {SEGMENT_BLOCK_COUNT} blocks"))),
        }
    }

    /// Returns the unverified records at `locations` of `manifest`. Adjacent ones share a request.
    pub(crate) async fn read_records(&self, manifest: &Manifest, locations: &[RecordLocation]) -> Result<Vec<Bytes>> {
        let get_end = |location: &RecordLocation| u64::from(location.offset) + u64::from(location.size);
        let runs = Vec::from_iter(locations.chunk_by(|first, second| {
            first.part_number == second.part_number && get_end(first) == u64::from(second.offset)
        }));
        let mut records = Vec::new();
        for run in runs {
            let range = run[0].offset.into()..get_end(&run[run.len() - 1]);
            let mut bytes = self.read_range(&manifest.format_part_path(run[0].part_number), range).await?;
            records.extend(run.iter().map(|location| bytes.split_to(location.size as usize)));
        }
        Ok(records)
    }
}
