//! Finalized headers and the history tree above them.
//!
//! Record `h` holds the header at height `h`, its leaf, and the `trailing_ones(h)` inner nodes that the leaf completes.
//! Headers have a fixed size, so a record's offset is a function of its height and a span needs no index. A span above
//! height 0 starts with the tree's peaks at its first height, so its proofs need no earlier span.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tilbury_types::merkle::{MerkleFrontier, build_path, hash_history_leaf};
use tilbury_types::{AncestryProof, Hash, Header, Height, decode, encode, encode_into};

use crate::error::Result;
use crate::spans::{Span, SpanFile, SpanLayout, Spans};
use crate::{FIRST_RECORD_OFFSET, FileFormat, RECORD_HEADER_SIZE, RecordFile, StorageError};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYHIST", version: 1 };
const LAYOUT: SpanLayout = SpanLayout {
    files: &[SpanFile { first_name: "headers.log", extension: "log", format: FORMAT }],
    repair_files: |_| Ok(()),
    read_end_index: |span| Ok(get_end_height(span)),
};
const HEADER_KIND: u8 = 0;
const PEAKS_KIND: u8 = 1;
const HEADER_SIZE: u64 = 348;
const HASH_SIZE: u64 = 32;

/// Returns the size of the records below `height`.
fn get_prefix_size(height: u64) -> u64 {
    height * (RECORD_HEADER_SIZE + HEADER_SIZE) + (2 * height - u64::from(height.count_ones())) * HASH_SIZE
}

fn get_record_offset(span: &Span, height: u64) -> u64 {
    let peak_count = u64::from(span.first_index.count_ones());
    let peaks_size = if peak_count == 0 { 0 } else { RECORD_HEADER_SIZE + peak_count * HASH_SIZE };
    FIRST_RECORD_OFFSET + peaks_size + get_prefix_size(height) - get_prefix_size(span.first_index)
}

fn get_end_height(span: &Span) -> u64 {
    let length = span.files[0].get_length();
    // Fewer than 64 records can differ from the average size.
    let mut height =
        span.first_index + (length / (RECORD_HEADER_SIZE + HEADER_SIZE + 2 * HASH_SIZE)).saturating_sub(64);
    while get_record_offset(span, height) < length {
        height += 1;
    }
    height
}

/// Decodes the value at byte `position` of the record at `offset`.
fn read_field<T: BorshDeserialize>(span: &Span, offset: u64, position: u64) -> Result<T> {
    let record = span.files[0].read(offset)?;
    T::deserialize(&mut record.payload.get(position as usize..).unwrap_or_default())
        .map_err(|cause| StorageError::new_corrupt(span.files[0].get_path(), offset, cause))
}

fn read_header(span: &Span, height: u64) -> Result<Header> {
    read_field(span, get_record_offset(span, height), 0)
}

/// Returns the height of the last leaf below a node.
fn get_last_height(level: u32, index: u64) -> u64 {
    ((index + 1) << level) - 1
}

/// Reads a node that a header of `span` completes, or that is a peak at its start.
fn read_node(span: &Span, level: u32, index: u64) -> Result<Hash> {
    match get_last_height(level, index) {
        height if height >= span.first_index => {
            read_field(span, get_record_offset(span, height), HEADER_SIZE + u64::from(level) * HASH_SIZE)
        }
        _ => {
            read_field(span, FIRST_RECORD_OFFSET, u64::from((span.first_index >> level >> 1).count_ones()) * HASH_SIZE)
        }
    }
}

/// Returns the peaks of the tree of the headers below `height`. `read_node` takes a node's level and index.
///
/// # Errors
/// Returns the first error of `read_node`.
pub fn collect_frontier<E>(
    Height(leaf_count): Height,
    mut read_node: impl FnMut(u32, u64) -> std::result::Result<Hash, E>,
) -> std::result::Result<MerkleFrontier, E> {
    let levels = (0..u64::BITS).rev().filter(|level| leaf_count >> level & 1 == 1);
    let peaks: std::result::Result<Vec<_>, E> =
        levels.map(|level| read_node(level, (leaf_count >> level) - 1)).collect();
    Ok(decode(&encode(&(leaf_count, peaks?))).expect("a frontier is encoded as its leaf count and its peaks"))
}

fn read_frontier(span: &Span, height: u64) -> Result<MerkleFrontier> {
    collect_frontier(Height(height), |level, index| read_node(span, level, index))
}

fn encode_record(frontier: &mut MerkleFrontier, header: &Header) -> Vec<u8> {
    let mut payload = encode(header);
    assert_eq!(payload.len() as u64, HEADER_SIZE, "record offsets assume a fixed header size");
    frontier.append_and_visit(hash_history_leaf(&header.compute_hash()), |node| encode_into(node, &mut payload));
    payload
}

fn write_span(file: &mut RecordFile, mut frontier: MerkleFrontier, headers: &[Header]) -> Result<()> {
    if frontier.get_leaf_count() > 0 {
        file.append(PEAKS_KIND, &Vec::from_iter(frontier.get_peaks().iter().flat_map(|peak| peak.0)))?;
    }
    let payloads: Vec<_> = headers.iter().map(|header| encode_record(&mut frontier, header)).collect();
    file.append_all(HEADER_KIND, &Vec::from_iter(payloads.iter().map(Vec::as_slice))).map(drop)
}

fn check_consistency(height: Height, is_consistent: bool) -> Result<()> {
    let new_error = || StorageError::InvalidAppend(format!("header {height} conflicts with the stored history"));
    is_consistent.then_some(()).ok_or_else(new_error)
}

/// The stored headers, which may have gaps. Clones share the files, and may be used concurrently.
///
/// A crash loses only headers that were appended after the last [`HistoryStore::sync`]. A read returns `None` for what
/// is not stored, and fails only if a record is unreadable.
#[derive(Clone, Debug)]
pub struct HistoryStore(Arc<Spans>);

impl HistoryStore {
    /// Opens or creates the store in `directory`. A file of `span_size` bytes is the unit of pruning.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the directory is locked or the newest file is unreadable.
    pub fn open(directory: &Path, span_size: u64) -> Result<Self> {
        Ok(Self(Arc::new(Spans::open(directory, &LAYOUT, span_size)?)))
    }

    fn find_span(&self, height: u64) -> Result<Option<Span>> {
        Ok(self.0.find_span(height)?.filter(|span| height < get_end_height(span)))
    }

    /// Returns the height after the highest stored header.
    pub fn read_end_height(&self) -> Result<Height> {
        self.0.read_end_index(u64::MAX).map(Height)
    }

    /// Returns the header at `height`.
    pub fn read_header(&self, height: Height) -> Result<Option<Header>> {
        self.find_span(height.0)?.map(|span| read_header(&span, height.0)).transpose()
    }

    /// Returns the headers at all of `heights`, and the history tree's peaks below the first.
    pub fn read_headers(&self, heights: RangeInclusive<Height>) -> Result<Option<(MerkleFrontier, Vec<Header>)>> {
        let Some(mut span) = self.find_span(heights.start().0)? else { return Ok(None) };
        let (frontier, mut headers) = (read_frontier(&span, heights.start().0)?, Vec::new());
        let mut end_height = get_end_height(&span);
        for height in heights.start().0..=heights.end().0 {
            if height == end_height {
                let Some(next_span) = self.find_span(height)? else { return Ok(None) };
                (end_height, span) = (get_end_height(&next_span), next_span);
            }
            headers.push(read_header(&span, height)?);
        }
        Ok(Some((frontier, headers)))
    }

    /// Proves the header at `height` against the `history_root` of the header at `descendant_height`, which is higher.
    /// It may need any header from `height` to the descendant's parent.
    pub fn build_ancestry_proof(&self, height: Height, descendant_height: Height) -> Result<Option<AncestryProof>> {
        let Some(span) = self.find_span(height.0)?.filter(|_| height < descendant_height) else { return Ok(None) };
        let end_height = get_end_height(&span);
        let path = build_path(height.0, descendant_height.0, |level, index| match get_last_height(level, index) {
            last_height if last_height < end_height => read_node(&span, level, index).map_err(Some),
            last_height => read_node(&self.find_span(last_height)?.ok_or(None)?, level, index).map_err(Some),
        });
        match path {
            Ok(path) => Ok(Some(AncestryProof { header: read_header(&span, height.0)?, path })),
            Err(error) => error.map_or(Ok(None), Err),
        }
    }

    /// Returns the highest range of missing headers that ends at or below `height`.
    pub fn find_gap(&self, height: Height) -> Result<Option<RangeInclusive<Height>>> {
        let gap = self.0.find_gap(height.0, LAYOUT.read_end_index)?;
        Ok(gap.map(|gap| Height(*gap.start())..=Height(*gap.end())))
    }

    /// Appends `header`, which the caller has verified as final. Repeating a stored header has no effect.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] if its parent is missing, and [`StorageError::InvalidAppend`] if `header` differs
    /// from the stored one or is not a child of its stored parent.
    pub fn append(&self, header: &Header) -> Result<()> {
        let height = header.height.0;
        self.0.write_span(height, |writer| {
            let expected = writer.as_ref().map_or(0, |writer| get_end_height(&writer.span));
            let gap_error = StorageError::Gap { item_name: "header", found: height, expected };
            let mut writer = writer.filter(|_| height <= expected).ok_or(gap_error)?;
            let span = &writer.span;
            if height < expected {
                return check_consistency(header.height, read_header(span, height)? == *header);
            }
            let is_child = height == 0 || read_header(span, height - 1)?.compute_hash() == header.parent_hash;
            check_consistency(header.height, is_child)?;
            let mut frontier = read_frontier(span, height)?;
            let headers = std::slice::from_ref(header);
            if !writer.start_next_span(height, |files| write_span(&mut files[0], frontier.clone(), headers))? {
                writer.get_files()[0].append(HEADER_KIND, &encode_record(&mut frontier, header))?;
            }
            Ok(())
        })
    }

    /// Durably stores the verified chain `headers`, unless one of them is stored. `frontier` has the peaks below them.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if the first is not a child of its stored parent.
    pub fn insert_headers(&self, frontier: &MerkleFrontier, headers: &[Header]) -> Result<()> {
        let (Some(first), Some(last)) = (headers.first(), headers.last()) else { return Ok(()) };
        assert!(frontier.is_well_formed() && frontier.get_leaf_count() == first.height.0, "frontier precedes headers");
        let parent = first.height.previous().map(|height| self.read_header(height)).transpose()?.flatten();
        check_consistency(first.height, parent.is_none_or(|parent| parent.compute_hash() == first.parent_hash))?;
        self.0.insert_span(first.height.0..=last.height.0, |files| write_span(&mut files[0], frontier.clone(), headers))
    }

    /// Makes all headers durable. It does not block appends.
    ///
    /// # Errors
    /// Returns [`StorageError`] if an fsync fails.
    pub fn sync(&self) -> Result<()> {
        self.0.sync_spans()
    }

    /// Removes files whose headers are all below `first_required_height`.
    ///
    /// # Errors
    /// Returns [`StorageError::Io`] if a file cannot be removed.
    pub fn prune(&self, first_required_height: Height) -> Result<()> {
        self.0.prune_spans(first_required_height.0)
    }
}
