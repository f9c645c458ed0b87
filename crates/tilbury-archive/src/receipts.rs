//! Archived receipts and headers. A block's records are groups of receipts, each with its own Merkle path, so one request
//! yields a proof.

use tilbury_api::ReceiptStream;
use tilbury_types::merkle::{MerkleTree, compute_root_from_path};
use tilbury_types::{Hash, Header, Height, Receipt, ReceiptProof, decode, encode};

use crate::error::{ArchiveError, Result};
use crate::index::{GroupLocation, IndexKey, SegmentIndex};
use crate::segment::SegmentWriter;
use crate::{Archive, Manifest, ReceiptSelector, Series, Span};

/// The level of a group's node in its block's tree.
const GROUP_LEVEL: usize = 8;
const GROUP_RECEIPT_COUNT: usize = 1 << GROUP_LEVEL;

fn format_headers_path(segment: Span) -> String {
    format!("receipts/data/{}.headers", segment.format_path())
}

fn build_tree(receipts: &[Receipt]) -> MerkleTree {
    MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect())
}

/// Uploads the headers, receipts and index of one segment. Its methods fail if a request fails, or an existing object differs.
pub struct ReceiptSegmentWriter {
    writer: SegmentWriter,
    headers: Vec<Header>,
    index: SegmentIndex,
}

impl ReceiptSegmentWriter {
    /// Starts `segment`, without a request.
    pub fn new(archive: &Archive, segment: Span) -> Self {
        let writer = SegmentWriter::new(archive, Series::Receipts, segment);
        Self { writer, headers: Vec::new(), index: SegmentIndex::new(segment) }
    }

    /// Adds the segment's next block. It fails with [`ArchiveError::InvalidReceipts`] unless `header` commits to `receipts`.
    pub async fn add_block(&mut self, header: Header, receipts: &[Receipt]) -> Result<()> {
        let (tree, height, mut records) = (build_tree(receipts), header.height, Vec::new());
        if tree.compute_root() != header.receipts_root {
            return Err(ArchiveError::InvalidReceipts(height));
        }
        for (group_index, group) in receipts.chunks(GROUP_RECEIPT_COUNT).enumerate() {
            let path = tree.build_path((group_index * GROUP_RECEIPT_COUNT) as u64);
            let inner_length = group.len().next_power_of_two().ilog2() as usize;
            records.push(encode(&(receipts.len() as u32, &path[inner_length..], group)));
            let keys = group.iter().flat_map(|receipt| {
                let positions = ReceiptStream::list_positions(receipt);
                (ReceiptSelector::iterate_matching(&receipt.id).map(IndexKey::from_selector))
                    .chain(positions.map(|(stream, sequence)| IndexKey::from_position(&stream, sequence)))
            });
            self.index.add_keys(GroupLocation { height, group_index }, keys);
        }
        self.headers.push(header);
        self.writer.add_block(height, records).await
    }

    /// Completes the segment, all of whose blocks must have been added.
    pub async fn finish_segment(self) -> Result<()> {
        let (archive, last_header) = (&self.writer.archive, self.headers.last().expect("the segment has blocks"));
        archive.create_object(&format_headers_path(self.writer.get_segment()), encode(&self.headers)).await?;
        self.index.upload_index(archive, last_header.compute_hash()).await?;
        self.writer.finish_segment().await
    }
}

/// Consecutive receipts to which a trusted header commits.
#[derive(Debug)]
pub struct VerifiedGroup {
    pub(crate) height: Height,
    /// Number of receipts in the block.
    pub(crate) receipt_count: u32,
    first_index: usize,
    pub(crate) receipts: Vec<Receipt>,
    tree: MerkleTree,
    /// The path from the top of `tree` to the block's root.
    outer_path: Vec<Hash>,
}

impl VerifiedGroup {
    /// Decodes the untrusted `record`. Returns `None` unless it is the whole group `group_index` of the block of `header`.
    pub fn verify_record(record: &[u8], header: &Header, group_index: usize) -> Option<Self> {
        let (receipt_count, outer_path, receipts): (u32, _, Vec<Receipt>) = decode(record).ok()?;
        let first_index = group_index.checked_mul(GROUP_RECEIPT_COUNT)?;
        let expected_count = (receipt_count as usize).saturating_sub(first_index).min(GROUP_RECEIPT_COUNT);
        let leaf = receipts.first().filter(|_| receipts.len() == expected_count)?.compute_leaf();
        let tree = build_tree(&receipts);
        let group = Self { height: header.height, receipt_count, first_index, receipts, tree, outer_path };
        // The inner part of this path is computed from all other receipts of the group.
        let root = compute_root_from_path(leaf, first_index as u64, receipt_count.into(), &group.prove_receipt(0).path);
        (root == Ok(header.receipts_root)).then_some(group)
    }

    /// Returns the receipt at `index` of the group, with its path.
    pub(crate) fn prove_receipt(&self, index: usize) -> ReceiptProof {
        let path = [&self.tree.build_path(index as u64)[..], &self.outer_path].concat();
        ReceiptProof { receipt: self.receipts[index].clone(), index: (self.first_index + index) as u32, path }
    }
}

fn verify_group(manifest: &Manifest, record: &[u8], header: &Header, group_index: usize) -> Result<VerifiedGroup> {
    let group_count = manifest.get_records(header.height).len();
    VerifiedGroup::verify_record(record, header, group_index)
        .filter(|group| (group.receipt_count as usize).div_ceil(GROUP_RECEIPT_COUNT) == group_count)
        .ok_or_else(|| manifest.report_corrupt(header.height, "its receipts do not match the trusted header"))
}

impl Archive {
    /// Returns the headers of the complete `segment`. Each is the parent of the next, and the caller must check the last.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails, or the headers do not form a chain of the segment's heights.
    pub async fn read_headers(&self, segment: Span) -> Result<Vec<Header>> {
        let path = format_headers_path(segment);
        let headers: Vec<Header> =
            decode(&self.read_object(&path).await?).map_err(|cause| ArchiveError::new_corrupt(&path, cause))?;
        let is_chain = headers.iter().map(|header| header.height).eq(segment.iterate_heights())
            && headers.windows(2).all(|pair| pair[0].compute_hash() == pair[1].parent_hash);
        is_chain.then_some(headers).ok_or_else(|| ArchiveError::new_corrupt(&path, "its headers form no chain"))
    }

    /// Completes `segment` of [`Series::Headers`] with all its `headers`.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if a request fails, or an existing object differs.
    pub async fn upload_headers(&self, segment: Span, headers: &[Header]) -> Result<()> {
        self.create_object(&format_headers_path(segment), encode(&headers)).await?;
        self.create_object(&segment.format_marker_path(Series::Headers), Vec::new()).await
    }

    pub(crate) async fn check_headers(&self, segment: Span, last_header: &Header) -> Result<()> {
        let is_match = self.read_headers(segment).await?.last() == Some(last_header);
        let reason = "its last header is not the trusted one";
        is_match.then_some(()).ok_or_else(|| ArchiveError::new_corrupt(&format_headers_path(segment), reason))
    }

    pub(crate) async fn read_group(&self, manifest: &Manifest, header: &Header, index: usize) -> Result<VerifiedGroup> {
        let location = (manifest.get_records(header.height).get(index))
            .ok_or_else(|| manifest.report_corrupt(header.height, format!("its manifest lacks group {index}")))?;
        verify_group(manifest, &self.read_records(manifest, &[*location]).await?[0], header, index)
    }

    /// Returns all receipts of the block of the trusted `header`. `manifest` is that of its segment of receipts.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if a request fails, or `header` does not commit to the archived receipts.
    pub async fn read_receipts(&self, manifest: &Manifest, header: &Header) -> Result<Vec<Receipt>> {
        let (records, mut receipts) =
            (self.read_records(manifest, manifest.get_records(header.height)).await?, Vec::new());
        if records.is_empty() && header.receipts_root != build_tree(&[]).compute_root() {
            return Err(manifest.report_corrupt(header.height, "its manifest lacks its receipts"));
        }
        for (index, record) in records.iter().enumerate() {
            receipts.append(&mut verify_group(manifest, record, header, index)?.receipts);
        }
        Ok(receipts)
    }
}
