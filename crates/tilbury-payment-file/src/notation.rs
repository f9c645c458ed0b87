//! What the unambiguous amounts of a file show about one such as `1,250`, whose separator can mark thousands or decimals.

use std::collections::BTreeMap;

use tilbury_types::{AssetId, AssetRecord};

use crate::DecimalSeparator;

/// Number of digits after the separator of an ambiguous amount.
const GROUP_LENGTH: usize = 3;

/// The notations of some amounts.
#[derive(Clone, Copy, Default)]
struct Evidence {
    has_point: bool,
    has_comma: bool,
    /// Whether an amount has [`GROUP_LENGTH`] decimal places or more.
    has_long_fraction: bool,
}

impl Evidence {
    fn merge_from(&mut self, other: Self) {
        self.has_point |= other.has_point;
        self.has_comma |= other.has_comma;
        self.has_long_fraction |= other.has_long_fraction;
    }

    fn get_separator(self) -> Option<DecimalSeparator> {
        (self.has_point != self.has_comma).then_some(if self.has_point {
            DecimalSeparator::Point
        } else {
            DecimalSeparator::Comma
        })
    }
}

/// The notations of a file, for each asset.
#[derive(Clone, Default)]
pub(super) struct Notations(BTreeMap<AssetId, Evidence>);

impl Notations {
    pub(super) fn record_amount(&mut self, asset: AssetId, separator: DecimalSeparator, fraction_length: usize) {
        let has_point = separator == DecimalSeparator::Point;
        let evidence =
            Evidence { has_point, has_comma: !has_point, has_long_fraction: fraction_length >= GROUP_LENGTH };
        self.0.entry(asset).or_default().merge_from(evidence);
    }

    pub(super) fn merge_from(&mut self, other: Self) {
        other.0.into_iter().for_each(|(asset, evidence)| self.0.entry(asset).or_default().merge_from(evidence));
    }

    /// Returns the decimal separator on which the amounts of all assets agree.
    pub(super) fn find_common_separator(&self) -> Option<DecimalSeparator> {
        let mut evidence = Evidence::default();
        self.0.values().for_each(|other| evidence.merge_from(*other));
        evidence.get_separator()
    }

    /// Returns the decimal separator of the ambiguous `text`, an amount of `asset`. Each currency can have its own notation,
    /// so other assets decide only for digit groups, and only if `asset` cannot have three decimal places.
    pub(super) fn infer_separator(&self, text: &str, asset: AssetId, record: &AssetRecord) -> Option<DecimalSeparator> {
        let evidence = self.0.get(&asset).copied().unwrap_or_default();
        if usize::from(record.decimals) >= GROUP_LENGTH || evidence.has_long_fraction {
            return evidence.get_separator();
        }
        let other_separator = if text.contains(',') { DecimalSeparator::Point } else { DecimalSeparator::Comma };
        evidence.get_separator().or_else(|| self.find_common_separator()).filter(|it| *it == other_separator)
    }
}
