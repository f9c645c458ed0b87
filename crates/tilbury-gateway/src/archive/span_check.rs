//! Checks that the archive's copy of local heights is of this gateway's chain. Both sides of a fork use the same object names.

use std::collections::HashSet;

use tilbury_api::HeightRange;
use tilbury_archive::{Archive, Coverage, Series, Span};
use tilbury_types::Height;

use super::segment_upload::{LocalChain, UploadError};

/// Each check takes two requests, and the round's uploads wait for them.
const MAX_ROUND_CHECK_COUNT: usize = 64;

/// The spans of one series that this process has checked.
#[derive(Default)]
pub(super) struct CheckedSpans(HashSet<Span>);

impl CheckedSpans {
    /// Checks the spans of `coverage` that have any of the local `ranges`, in ascending order. It lowers `retained_height`
    /// to the first one that has not passed.
    pub(super) async fn check_coverage(
        &mut self,
        (chain, archive, series): (&LocalChain, &Archive, Series),
        coverage: &Coverage,
        ranges: &[HeightRange],
        retained_height: &mut Height,
    ) -> Result<(), UploadError> {
        let coverage = coverage.select_spans(ranges);
        let spans = match series {
            Series::Receipts => coverage.get_spans().to_vec(),
            // A merge of blocks reads no child, so its marker can cover the segments of both forks.
            Series::Blocks => Vec::from_iter(
                (ranges.iter())
                    .flat_map(|it| Span::from_height(it.first_height).number..=Span::from_height(it.last_height).number)
                    .map(|number| Span { level: 0, number })
                    .filter(|segment| coverage.list_gaps(segment.get_range()).is_empty()),
            ),
            // No pruning depends on them, and their import verifies them.
            Series::Headers => Vec::new(),
        };
        self.0 = spans.iter().copied().filter(|span| self.0.contains(span)).collect();
        let unchecked_spans = Vec::from_iter(spans.into_iter().filter(|span| !self.0.contains(span)));
        let max_height = *retained_height;
        for (index, span) in unchecked_spans.into_iter().enumerate() {
            let HeightRange { first_height, last_height } = span.get_range();
            *retained_height = max_height.min(first_height);
            if index == MAX_ROUND_CHECK_COUNT || last_height >= chain.stores.history.read_end_height()? {
                return Ok(());
            }
            // A header that stays missing must not stop all pruning.
            if let Some(header) = chain.stores.history.read_header(last_height)? {
                let report_cause = |cause| UploadError::UnusableSpan(span.get_range(), cause);
                archive.check_span(series, span, &header).await.map_err(report_cause)?;
                self.0.insert(span);
            }
        }
        *retained_height = max_height;
        Ok(())
    }
}
