//! Verifies archived blocks against one trusted block.
//!
//! A first pass follows the parent hashes downwards, and keeps one trusted ID per segment. A second pass goes upwards, and
//! checks each block and its receipts against its header.

use std::fmt;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use tilbury_api::HeightRange;
use tilbury_archive::{Archive, Manifest, Series, Span};
use tilbury_ledger::Ledger;
use tilbury_payer::BYTE_ORDER_MARK;
use tilbury_types::{AssetRecord, Batch, Block, BlockId, ChainId, ChainParameters, Header, Height};

use super::period::{check_enclosure, iterate_segments};
use super::rows::{HEADER, encode_rows};
use crate::commands::time_arguments::format_time;

/// Number of segments, and of blocks, that are read ahead.
const READ_AHEAD_COUNT: usize = 16;

pub(super) struct PeriodVerifier {
    pub(super) archive: Archive,
    pub(super) chain_id: ChainId,
    pub(super) parameters: ChainParameters,
    pub(super) period_ms: Range<u64>,
    pub(super) reads_blocks: bool,
    /// `None` if no rows are needed.
    pub(super) assets: Option<Vec<AssetRecord>>,
}

#[derive(Serialize)]
pub(super) struct Summary {
    /// `None` if the period starts at genesis.
    since: Option<String>,
    until: String,
    block_count: u64,
    receipt_count: usize,
    /// `None` if the blocks were not read.
    transaction_count: Option<usize>,
    is_executed: bool,
    trusted_block: BlockId,
}

struct SegmentManifests {
    receipts: Manifest,
    /// `None` if no blocks are needed, or the archive has them only as single blocks.
    blocks: Option<Manifest>,
}

struct VerifiedBlock {
    content: Option<(Block, Vec<Batch>)>,
    /// The number of receipts and their rows, if the block is in the period.
    receipts: Option<(usize, Vec<u8>)>,
}

/// Returns those of the chained `headers` that are not above the `trusted` one.
fn select_ancestors(mut headers: Vec<Header>, trusted: BlockId) -> anyhow::Result<Vec<Header>> {
    headers.retain(|header| header.height <= trusted.height);
    let is_match = headers.last().is_some_and(|header| header.compute_id() == trusted);
    ensure!(
        is_match,
        "the archived header of height {} does not have the trusted hash {}",
        trusted.height,
        trusted.hash
    );
    Ok(headers)
}

impl PeriodVerifier {
    fn get_time_ms(&self, header: &Header) -> u64 {
        self.parameters.get_slot_start_ms(header.slot)
    }

    /// Verifies the period, which lies between `first_height` and `trusted_block`, and writes its rows to `file`.
    /// `ledger` executes every block up to the period's end.
    pub(super) async fn verify_period(
        self: &Arc<Self>,
        first_height: Height,
        trusted_block: BlockId,
        mut ledger: Option<Ledger>,
        mut file: Option<&File>,
        progress_bar: &ProgressBar,
    ) -> anyhow::Result<Summary> {
        let mut write_bytes =
            |bytes: &[u8]| file.iter_mut().try_for_each(|file| file.write_all(bytes)).context("--output");
        let (segment_ends, last_ms) = self.verify_headers(first_height, trusted_block).await?;
        progress_bar.set_length(segment_ends.last().map_or(0, |end| end.height.0 + 1 - first_height.0));
        write_bytes(format!("{BYTE_ORDER_MARK}{HEADER}\n").as_bytes())?;
        let mut summary = Summary {
            since: (self.period_ms.start > 0).then(|| format_time(self.period_ms.start)),
            until: format_time(self.period_ms.end.min(last_ms + 1)),
            block_count: 0,
            receipt_count: 0,
            transaction_count: self.reads_blocks.then_some(0),
            is_executed: ledger.is_some(),
            trusted_block,
        };
        let required_ms = if ledger.is_some() { 0..self.period_ms.end } else { self.period_ms.clone() };
        let segments = stream::iter(segment_ends).map(|end| self.open_segment(end)).buffered(READ_AHEAD_COUNT);
        let blocks = segments.map_ok(|(mut headers, manifests)| {
            headers.retain(|header| required_ms.contains(&self.get_time_ms(header)));
            stream::iter(headers).map(move |header| {
                let task = tokio::spawn(self.clone().verify_block(header, manifests.clone()));
                anyhow::Ok(async { task.await? })
            })
        });
        let mut blocks = std::pin::pin!(blocks.try_flatten().try_buffered(READ_AHEAD_COUNT));
        while let Some(VerifiedBlock { content, receipts }) = blocks.try_next().await? {
            if let Some((receipt_count, rows)) = receipts {
                write_bytes(&rows)?;
                summary.block_count += 1;
                summary.receipt_count += receipt_count;
                if let Some((count, (_, batches))) = summary.transaction_count.as_mut().zip(content.as_ref()) {
                    *count += batches.iter().map(|batch| batch.get_entries().len()).sum::<usize>();
                }
            }
            if let Some((ledger, (block, batches))) = ledger.as_mut().zip(content) {
                let executed = ledger.execute_block(&block, &Vec::from_iter(batches.into_iter().map(Arc::new)));
                (executed.and_then(|executed| ledger.finalize(&executed.id.hash)))
                    .with_context(|| format!("cannot execute block {}", block.header.height))?;
            }
            progress_bar.inc(1);
        }
        Ok(summary)
    }

    /// Returns the last trusted block of each segment that starts before the period's end, and the time of `trusted`.
    async fn verify_headers(&self, first_height: Height, mut trusted: BlockId) -> anyhow::Result<(Vec<BlockId>, u64)> {
        let segments = iterate_segments(HeightRange { first_height, last_height: trusted.height }).rev();
        let mut reads =
            stream::iter(segments).map(|segment| self.archive.read_headers(segment)).buffered(READ_AHEAD_COUNT);
        let (mut segment_ends, mut first_ms, mut last_ms) = (Vec::new(), 0, 0);
        while let Some(headers) = reads.try_next().await? {
            let headers = select_ancestors(headers, trusted)?;
            first_ms = self.get_time_ms(&headers[0]);
            last_ms = last_ms.max(self.get_time_ms(&headers[headers.len() - 1]));
            segment_ends.extend((first_ms < self.period_ms.end).then_some(trusted));
            trusted = BlockId { height: Height(headers[0].height.0 - 1), hash: headers[0].parent_hash };
        }
        check_enclosure(&self.period_ms, first_height, first_ms, last_ms)?;
        segment_ends.reverse();
        Ok((segment_ends, last_ms))
    }

    async fn open_segment(&self, trusted_end: BlockId) -> anyhow::Result<(Vec<Header>, Arc<SegmentManifests>)> {
        let segment = Span::from_height(trusted_end.height);
        let headers = select_ancestors(self.archive.read_headers(segment).await?, trusted_end)?;
        let receipts = self.archive.read_manifest(Series::Receipts, segment).await?;
        let has_blocks = self.reads_blocks && self.archive.has_span(Series::Blocks, segment).await?;
        let blocks = if has_blocks { Some(self.archive.read_manifest(Series::Blocks, segment).await?) } else { None };
        Ok((headers, Arc::new(SegmentManifests { receipts, blocks })))
    }

    async fn verify_block(
        self: Arc<Self>,
        header: Header,
        manifests: Arc<SegmentManifests>,
    ) -> anyhow::Result<VerifiedBlock> {
        let (mut block, time_ms) = (VerifiedBlock { content: None, receipts: None }, self.get_time_ms(&header));
        if let Some(manifest) = &manifests.blocks {
            block.content = Some(self.archive.read_block(&self.chain_id, manifest, &header).await?);
        } else if self.reads_blocks {
            block.content = Some(self.archive.read_single_block(&self.chain_id, &header).await?);
        }
        if self.period_ms.contains(&time_ms) {
            let receipts = self.archive.read_receipts(&manifests.receipts, &header).await?;
            let rows = self.assets.as_ref().map(|assets| encode_rows(assets, header.height, time_ms, &receipts));
            block.receipts = Some((receipts.len(), rows.transpose()?.unwrap_or_default()));
        }
        Ok(block)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { until, block_count, receipt_count, trusted_block: BlockId { height, hash }, .. } = self;
        let since = self.since.as_deref().unwrap_or("genesis");
        write!(formatter, "Verified {block_count} blocks from {since} until {until}: {receipt_count} receipts")?;
        self.transaction_count.iter().try_for_each(|count| write!(formatter, " and {count} signed transactions"))?;
        if self.is_executed {
            write!(formatter, "\nExecuting the chain from genesis gave the same receipts and states")?;
        }
        write!(formatter, "\nTo repeat this without a gateway, pass --trust-block {height}:{hash}")
    }
}
