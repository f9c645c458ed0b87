//! Which heights are archived. The catalog is a tree of markers, and a listing descends only into incomplete spans.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tilbury_api::HeightRange;
use tilbury_types::{Header, Height};

use crate::error::Result;
use crate::span::CHILD_COUNT;
use crate::{Archive, HeaderSource, MAX_LEVEL, Series, Span};

const MAX_CONCURRENT_LISTING_COUNT: usize = 16;

/// Complete spans that do not overlap, in ascending order of height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(Vec<Span>);

impl FromIterator<Span> for Coverage {
    /// Omits each span that another one contains.
    fn from_iter<T: IntoIterator<Item = Span>>(spans: T) -> Self {
        let mut spans = Vec::from_iter(spans);
        spans.sort_unstable_by_key(|span| (span.get_range().first_height, Reverse(span.level)));
        spans.dedup_by(|span, previous| span.get_range().last_height <= previous.get_range().last_height);
        Self(spans)
    }
}

impl Coverage {
    /// Returns the spans.
    pub fn get_spans(&self) -> &[Span] {
        &self.0
    }

    /// Returns the union with `other`.
    pub fn join_spans(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }

    /// Returns the maximal ranges of consecutive heights.
    pub fn list_ranges(&self) -> Vec<HeightRange> {
        let join_ranges = |lower: HeightRange, upper: HeightRange| match lower.last_height.next() == upper.first_height
        {
            true => Ok(HeightRange { last_height: upper.last_height, ..lower }),
            false => Err((lower, upper)),
        };
        self.0.iter().map(|span| span.get_range()).coalesce(join_ranges).collect()
    }

    /// Returns the spans that have any height of `ranges`.
    pub fn select_spans(&self, ranges: &[HeightRange]) -> Self {
        let is_selected =
            |span: &Span| ranges.iter().any(|it| span.overlaps_heights(&(it.first_height..=it.last_height)));
        Self(self.0.iter().copied().filter(is_selected).collect())
    }

    /// Returns the parts of `range` that no span has, in ascending order.
    pub fn list_gaps(&self, range: HeightRange) -> Vec<HeightRange> {
        let (mut gaps, mut first_height) = (Vec::new(), range.first_height);
        for covered in self.select_spans(&[range]).list_ranges() {
            gaps.push(HeightRange { first_height, last_height: Height(covered.first_height.0 - 1) });
            first_height = covered.last_height.next();
        }
        gaps.push(HeightRange { first_height, ..range });
        gaps.retain(|gap| gap.first_height <= gap.last_height);
        gaps
    }

    /// Returns the incomplete spans of `level` whose children are all complete.
    pub fn list_mergeable_spans(&self, level: u32) -> Vec<Span> {
        let parents = self.0.iter().filter_map(|span| span.get_parent()).filter(|parent| parent.level == level);
        parents
            .dedup_with_count()
            .filter_map(|(count, parent)| (count as u64 == CHILD_COUNT).then_some(parent))
            .collect()
    }
}

/// Returns the span that `name` denotes in the directory of `parent`, and whether `name` is its marker.
fn parse_name(parent: Option<Span>, name: &str) -> Option<(Span, bool)> {
    let marked_name = name.strip_suffix(".complete");
    let index = u64::from(u32::from_str_radix(marked_name.unwrap_or(name), 16).ok()?);
    let span = match parent {
        Some(parent) => (index < CHILD_COUNT).then(|| parent.get_child(index))?,
        None => Span { level: MAX_LEVEL, number: index },
    };
    Some((span, marked_name.is_some()))
}

impl Archive {
    /// Returns the complete spans of `series` that lie within `heights`. It takes five requests, and about eight per gap.
    ///
    /// # Errors
    /// Returns [`crate::ArchiveError`] if a request fails.
    pub async fn list_coverage(&self, series: Series, heights: RangeInclusive<Height>) -> Result<Coverage> {
        let list_children = |parent: Option<Span>| async move {
            let directory =
                format!("{}/catalog/{}", series.get_name(), parent.map(Span::format_path).unwrap_or_default());
            let names = self.list_names(&directory).await?;
            Result::Ok(Vec::from_iter(names.iter().filter_map(|name| parse_name(parent, name))))
        };
        let (mut spans, mut parents) = (Vec::new(), vec![None]);
        while !parents.is_empty() {
            let listings = stream::iter(std::mem::take(&mut parents)).map(list_children);
            let children: Vec<_> = listings.buffered(MAX_CONCURRENT_LISTING_COUNT).try_concat().await?;
            for (span, is_complete) in children.into_iter().into_grouping_map().max() {
                let HeightRange { first_height, last_height } = span.get_range();
                if is_complete && heights.contains(&first_height) && heights.contains(&last_height) {
                    spans.push(span);
                } else if span.level > 0 && span.overlaps_heights(&heights) {
                    parents.push(Some(span));
                }
            }
        }
        Ok(Coverage::from_iter(spans))
    }

    /// Checks that the complete `span` ends with the trusted `last_header`, with two requests. Of blocks or headers, it must be a segment.
    ///
    /// # Errors
    /// Returns [`crate::ArchiveError`] if a request fails, or the part that it reads is damaged or of another fork.
    pub async fn check_span(&self, series: Series, span: Span, last_header: &Header) -> Result<()> {
        match series {
            Series::Receipts => self.check_index(span, last_header.compute_hash()).await,
            Series::Blocks => self.check_header(&self.read_manifest(series, span).await?, last_header).await,
            Series::Headers => self.check_headers(span, last_header).await,
        }
    }

    /// Completes `span`, which is one of [`Coverage::list_mergeable_spans`]. It continues the work of other uploaders.
    ///
    /// # Errors
    /// Returns [`crate::ArchiveError`] if a request fails, or an index of a child is damaged.
    pub async fn merge_span(&self, series: Series, span: Span, headers: &HeaderSource) -> Result<()> {
        if series == Series::Receipts {
            self.merge_indexes(span, headers).await?;
        }
        self.create_object(&span.format_marker_path(series), Vec::new()).await
    }
}
