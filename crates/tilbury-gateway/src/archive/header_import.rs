//! Restores old headers from the archive. Validators prune theirs, so a gateway that has lost its own may have no other source.
//!
//! Only its child authenticates a header, but the history tree needs the hashes of all its ancestors. So one pass upwards
//! computes the tree's peaks below each page, and one pass downwards verifies and stores the pages.

use futures_util::{StreamExt, TryStreamExt, stream};
use tilbury_api::HeightRange;
use tilbury_archive::{Archive, Coverage, Series, Span};
use tilbury_storage::HistoryStore;
use tilbury_types::merkle::hash_history_leaf;
use tilbury_types::{Header, Height};

use super::lister::ALL_HEIGHTS;
use super::segment_upload::UploadError;

/// A page is one file of the history, of about 22 MB.
const PAGE_HEADER_COUNT: u64 = 1 << 16;
const MAX_CONCURRENT_READ_COUNT: usize = 32;

async fn read_page(archive: &Archive, page: HeightRange) -> Result<Vec<Header>, UploadError> {
    let numbers = Span::from_height(page.first_height).number..=Span::from_height(page.last_height).number;
    let reads = stream::iter(numbers).map(|number| archive.read_headers(Span { level: 0, number }));
    let mut headers: Vec<Header> = reads.buffered(MAX_CONCURRENT_READ_COUNT).try_concat().await?;
    headers.retain(|header| (page.first_height..=page.last_height).contains(&header.height));
    Ok(headers)
}

/// Fills each gap of `history` whose headers `archive` has all of, and returns whether there was one. `listed` has the spans of receipts.
pub(super) async fn import_headers(
    archive: &Archive,
    listed: &Coverage,
    history: &HistoryStore,
) -> Result<bool, UploadError> {
    let (mut height, mut has_imported) = (history.read_end_height()?.previous().unwrap_or_default(), false);
    while let Some(gap) = history.find_gap(height)?
        && let Some(parent_height) = gap.start().previous()
    {
        let gap = HeightRange { first_height: *gap.start(), last_height: *gap.end() };
        let header_spans = archive.list_coverage(Series::Headers, ALL_HEIGHTS).await?;
        if listed.join_spans(&header_spans).list_gaps(gap).is_empty() {
            fill_gap(archive, history, gap).await?;
            tracing::info!(heights = %gap, "imported headers from the archive");
            has_imported = true;
        }
        height = parent_height;
    }
    Ok(has_imported)
}

async fn fill_gap(archive: &Archive, history: &HistoryStore, gap: HeightRange) -> Result<(), UploadError> {
    let (parent_height, mut pages) = (Height(gap.first_height.0 - 1), Vec::new());
    let (mut frontier, mut headers) =
        history.read_headers(parent_height..=parent_height)?.ok_or(UploadError::Pruned(parent_height))?;
    for first_height in (gap.first_height.0..=gap.last_height.0).step_by(PAGE_HEADER_COUNT as usize).map(Height) {
        let page = HeightRange {
            first_height,
            last_height: gap.last_height.min(Height(first_height.0 + PAGE_HEADER_COUNT - 1)),
        };
        headers.iter().for_each(|header| frontier.append(hash_history_leaf(&header.compute_hash())));
        pages.push((page, frontier.clone()));
        headers = read_page(archive, page).await?;
    }
    for (page, frontier) in pages.into_iter().rev() {
        let (headers, child_height) = (read_page(archive, page).await?, page.last_height.next());
        let child = history.read_header(child_height)?.ok_or(UploadError::Pruned(child_height))?;
        let mut pairs = headers.iter().zip(headers[1..].iter().chain([&child]));
        if !pairs.all(|(header, child)| header.compute_hash() == child.parent_hash)
            || frontier.compute_root() != headers[0].history_root
        {
            return Err(UploadError::ForeignHeaders(HeightRange { last_height: page.last_height, ..gap }));
        }
        history.insert_headers(&frontier, &headers)?;
    }
    Ok(())
}
