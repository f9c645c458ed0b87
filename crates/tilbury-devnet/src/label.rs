//! The reference of a benchmark transfer, which tells its recipient the intended send time.

use tilbury_types::{Reference, ShortBytes};

/// What a recipient needs to know to record a payment. Its text is `t` or `b`, then `at_us` in decimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TransferLabel {
    /// Whether the sender is the one of `--burst-transfers`.
    pub(crate) is_burst: bool,
    /// The intended send time, from the start of the measurement.
    pub(crate) at_us: u64,
}

impl TransferLabel {
    pub(crate) fn to_reference(self, is_for_bridge: bool) -> Reference {
        let text = format!("{}{}", if self.is_burst { 'b' } else { 't' }, self.at_us);
        let bytes = ShortBytes::new(text.as_bytes()).expect("a label has at most 21 bytes");
        if is_for_bridge { Reference::PartnerAddress(bytes) } else { Reference::Invoice(bytes) }
    }

    /// Returns the label in `reference`, or `None` if no load shard wrote it.
    pub(crate) fn from_reference(reference: &Reference) -> Option<Self> {
        let (Reference::Invoice(bytes) | Reference::PartnerAddress(bytes)) = reference else { return None };
        let (class @ (b'b' | b't'), digits) = bytes.as_slice().split_first()? else { return None };
        Some(Self { is_burst: *class == b'b', at_us: str::from_utf8(digits).ok()?.parse().ok()? })
    }
}
