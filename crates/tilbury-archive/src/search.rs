//! Look-ups of receipts by ID, key and stream position.
//!
//! A look-up takes four round trips: the tables and then the buckets of all spans at once, a manifest, and a group.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tilbury_api::ReceiptStream;
use tilbury_types::{Hash, Header, Height, Receipt, ReceiptProof};

use crate::error::Result;
use crate::index::{GROUP_INDEX_MODULUS, GroupLocation, IndexKey, KEY_SEQUENCE_COUNT};
use crate::{Archive, Coverage, Manifest, ReceiptSelector, Series, Span};

/// Number of requests that one look-up has in flight.
pub(crate) const MAX_CONCURRENT_READ_COUNT: usize = 128;
const MAX_CACHED_HASH_COUNT: usize = 1024;
/// A manifest has 12 kB at 5,000 receipts per second.
const MAX_CACHED_MANIFEST_COUNT: usize = 512;

/// Returns the trusted header at a height.
pub type HeaderSource = dyn Fn(Height) -> Result<Header> + Send + Sync;

/// A receipt whose path leads to the `receipts_root` of a trusted header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedReceipt {
    /// The height of its block.
    pub height: Height,
    /// Number of receipts in that block.
    pub receipt_count: u32,
    /// The receipt and its path.
    pub proof: ReceiptProof,
}

/// Finds receipts in an archive. A method fails if any object that it needs is unreadable or damaged.
pub struct ReceiptSearch {
    archive: Archive,
    headers: Arc<HeaderSource>,
    /// The hash of each span's last block.
    last_hashes: Cache<Span, Hash>,
    manifests: Cache<Span, Arc<Manifest>>,
}

impl ReceiptSearch {
    /// Creates a search that checks `archive` against `headers`.
    pub fn new(archive: Archive, headers: Arc<HeaderSource>) -> Self {
        let (last_hashes, manifests) = (Cache::new(MAX_CACHED_HASH_COUNT), Cache::new(MAX_CACHED_MANIFEST_COUNT));
        Self { archive, headers, last_hashes, manifests }
    }

    /// Returns the last receipt of `selector` in `coverage`.
    pub async fn find_receipt(
        &self,
        coverage: &Coverage,
        selector: ReceiptSelector,
    ) -> Result<Option<ArchivedReceipt>> {
        let is_match = |receipt: &Receipt| selector.matches_id(&receipt.id);
        Ok(self.find_matches(coverage, vec![IndexKey::from_selector(selector)], &is_match).await?.pop())
    }

    /// Returns the receipts of `stream` in `coverage` that have one of the numbers `sequences`, in ascending order.
    /// The cost is proportional to the length of `sequences`.
    pub async fn find_stream(
        &self,
        coverage: &Coverage,
        stream: ReceiptStream,
        sequences: RangeInclusive<u64>,
    ) -> Result<Vec<ArchivedReceipt>> {
        let key_numbers = sequences.start() / KEY_SEQUENCE_COUNT..=sequences.end() / KEY_SEQUENCE_COUNT;
        let keys = key_numbers.map(|number| IndexKey::from_position(&stream, number * KEY_SEQUENCE_COUNT)).collect();
        let is_match = |receipt: &Receipt| stream.get_sequence(receipt).is_some_and(|it| sequences.contains(&it));
        self.find_matches(coverage, keys, &is_match).await
    }

    /// Returns the receipts that satisfy `is_match` in the groups that have any of `keys`, in the order of the chain.
    async fn find_matches(
        &self,
        coverage: &Coverage,
        keys: Vec<IndexKey>,
        is_match: &(dyn Fn(&Receipt) -> bool + Sync),
    ) -> Result<Vec<ArchivedReceipt>> {
        let pairs = Vec::from_iter(itertools::iproduct!(coverage.get_spans().iter().copied(), keys));
        let searches = stream::iter(pairs).map(|(span, key)| self.search_span(span, key));
        let mut locations: Vec<_> = searches.buffer_unordered(MAX_CONCURRENT_READ_COUNT).try_concat().await?;
        locations.sort_unstable();
        locations.dedup();
        let reads = stream::iter(locations).map(|location| async move {
            // The manifest may be the damaged object, and may be repaired.
            let remove_manifest = |_: &_| drop(self.manifests.remove(&Span::from_height(location.height)));
            self.read_matches(location, is_match).await.inspect_err(remove_manifest)
        });
        let mut receipts: Vec<_> = reads.buffer_unordered(MAX_CONCURRENT_READ_COUNT).try_concat().await?;
        receipts.sort_unstable_by_key(|receipt| (receipt.height, receipt.proof.index));
        Ok(receipts)
    }

    async fn search_span(&self, span: Span, key: IndexKey) -> Result<Vec<GroupLocation>> {
        let compute_hash = || (self.headers)(span.get_range().last_height).map(|header| header.compute_hash());
        let last_hash = self.last_hashes.get_or_insert_with(&span, compute_hash)?;
        self.archive.search_index(span, last_hash, key).await
    }

    async fn read_matches(
        &self,
        GroupLocation { height, group_index }: GroupLocation,
        is_match: &(dyn Fn(&Receipt) -> bool + Sync),
    ) -> Result<Vec<ArchivedReceipt>> {
        let (segment, header, mut matches) = (Span::from_height(height), (self.headers)(height)?, Vec::new());
        let read_manifest = async { self.archive.read_manifest(Series::Receipts, segment).await.map(Arc::new) };
        let manifest = self.manifests.get_or_insert_async(&segment, read_manifest).await?;
        let end_index = manifest.get_records(height).len().max(group_index + 1);
        for group_index in (group_index..end_index).step_by(GROUP_INDEX_MODULUS) {
            let group = self.archive.read_group(&manifest, &header, group_index).await?;
            let indices = (0..group.receipts.len()).filter(|index| is_match(&group.receipts[*index]));
            matches.extend(indices.map(|index| ArchivedReceipt {
                height: group.height,
                receipt_count: group.receipt_count,
                proof: group.prove_receipt(index),
            }));
        }
        Ok(matches)
    }
}
