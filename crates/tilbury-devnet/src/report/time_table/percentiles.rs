//! Percentiles by the nearest rank.

/// Returns the lowest of `values` that at least `percent` of them do not exceed, or `None` if there are none.
pub(super) fn find_percentile(values: impl IntoIterator<Item = f64>, percent: usize) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get((values.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}

pub(super) fn find_median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    find_percentile(values, 50)
}
