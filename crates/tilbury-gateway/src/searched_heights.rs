//! The heights for which the denial of a receipt holds.

use axum::http::{HeaderMap, HeaderValue};
use tilbury_api::{HeightRange, SEARCHED_HEIGHTS_HEADER};
use tilbury_types::{ChainParameters, Height, MAX_KEY_LIFETIME_S};

use crate::prover::Prover;

pub(crate) fn contains_range(outer: HeightRange, inner: HeightRange) -> bool {
    outer.first_height <= inner.first_height && inner.last_height <= outer.last_height
}

/// Returns the lowest block whose idempotency keys can still be in force at `last_height`.
pub(crate) fn compute_first_key_height(parameters: &ChainParameters, last_height: Height) -> Height {
    let slot_count = (u64::from(MAX_KEY_LIFETIME_S + 1) * 1000).div_ceil(parameters.slot_duration_ms);
    Height(last_height.0.saturating_sub(slot_count))
}

/// Returns the height above all `missing_ranges`, which are in ascending order.
pub(crate) fn get_first_complete_height(missing_ranges: &[HeightRange]) -> Height {
    missing_ranges.last().map_or(Height(1), |range| range.last_height.next())
}

/// Returns the header that states `heights`, unless they include no block.
pub(crate) fn build_searched_header(heights: Option<HeightRange>) -> HeaderMap {
    let mut headers = HeaderMap::new();
    if let Some(heights) = heights.filter(|heights| heights.first_height <= heights.last_height) {
        headers.insert(SEARCHED_HEIGHTS_HEADER, HeaderValue::try_from(heights.to_string()).expect("the text is ASCII"));
    }
    headers
}

/// What a gateway lacked before a search. An import during the search adds heights that it may have missed.
pub(crate) struct SearchStart {
    unstored_ranges: Vec<HeightRange>,
}

impl SearchStart {
    pub(crate) fn new(prover: &Prover) -> Self {
        Self { unstored_ranges: prover.list_unstored_ranges() }
    }

    /// Returns the height from which a search of the stores has read every block. A denial names no other heights, even after
    /// a search of the archive: no header protects its index, so a miss there is no evidence.
    pub(crate) fn get_first_stored_height(&self, prover: &Prover) -> Height {
        get_first_complete_height(&self.unstored_ranges).max(get_first_complete_height(&prover.list_unstored_ranges()))
    }
}
