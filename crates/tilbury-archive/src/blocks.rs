//! Archived blocks. A block's records are the block, and then each of its batches.

use tilbury_types::{Batch, Block, ChainId, Header, decode, encode};

use crate::error::Result;
use crate::segment::SegmentWriter;
use crate::{Archive, Manifest, Series, Span};

/// Uploads the blocks of one segment. Its methods fail if a request fails, or an existing object differs.
pub struct BlockSegmentWriter(SegmentWriter);

impl BlockSegmentWriter {
    /// Starts `segment`, without a request.
    pub fn new(archive: &Archive, segment: Span) -> Self {
        Self(SegmentWriter::new(archive, Series::Blocks, segment))
    }

    /// Adds the segment's next `block`, with its encoded `batches`.
    pub async fn add_block(&mut self, block: &Block, mut batches: Vec<Vec<u8>>) -> Result<()> {
        batches.insert(0, encode(block));
        self.0.add_block(block.header.height, batches).await
    }

    /// Completes the segment, all of whose blocks must have been added.
    pub async fn finish_segment(self) -> Result<()> {
        self.0.finish_segment().await
    }
}

impl Archive {
    /// Checks that the archived block has `header`, without reading its batches.
    pub(crate) async fn check_header(&self, manifest: &Manifest, header: &Header) -> Result<()> {
        let locations = manifest.get_records(header.height).get(..1).unwrap_or_default();
        let records = self.read_records(manifest, locations).await?;
        match records.first().map(|record| decode::<Block>(record)) {
            Some(Ok(block)) if block.header == *header => Ok(()),
            _ => Err(manifest.report_corrupt(header.height, "it does not match the trusted header")),
        }
    }

    /// Returns the block of the trusted `header` with its batches. `manifest` is that of its segment of blocks.
    /// Its `proposer_signature` is unverified, because no header commits to that.
    ///
    /// # Errors
    /// Returns [`crate::ArchiveError`] if a request fails, or `header` does not commit to the archived block.
    pub async fn read_block(
        &self,
        chain_id: &ChainId,
        manifest: &Manifest,
        header: &Header,
    ) -> Result<(Block, Vec<Batch>)> {
        let height = header.height;
        let records = self.read_records(manifest, manifest.get_records(height)).await?;
        verify_block(chain_id, &records, header).map_err(|reason| manifest.report_corrupt(height, reason))
    }
}

/// Decodes the untrusted `records` of the block of `header`. The error is the reason why they are not that block's.
pub(crate) fn verify_block(
    chain_id: &ChainId,
    records: &[impl AsRef<[u8]>],
    header: &Header,
) -> std::result::Result<(Block, Vec<Batch>), Box<dyn std::error::Error>> {
    let (block, batches) = records.split_first().ok_or("it has no record")?;
    let block: Block = decode(block.as_ref())?;
    block.check_structure()?;
    let batches = batches.iter().map(|bytes| Batch::decode(chain_id, bytes.as_ref().to_vec()));
    let batches = batches.collect::<std::result::Result<Vec<_>, _>>()?;
    if block.header != *header || !batches.iter().map(Batch::get_digest).eq(block.body.batch_digests.iter().copied()) {
        return Err("it does not match the trusted header".into());
    }
    Ok((block, batches))
}
