//! The paths and queries of the requests for a stream's receipts.

use tilbury_api::{ReceiptStream, paths};
use tilbury_types::Height;

pub(crate) fn format_stream(stream: ReceiptStream) -> String {
    let lane = stream.get_lane().map(|lane| format!("&lane={lane}")).unwrap_or_default();
    format!("address={}{lane}", stream.get_address())
}

/// Returns the path and query of a [`tilbury_api::ReceiptPage`] for a client that has finalized `anchor_height`.
pub fn format_receipts_path(
    stream: ReceiptStream,
    from_sequence: u64,
    to_sequence: Option<u64>,
    anchor_height: Height,
) -> String {
    let (path, stream) = (paths::RECEIPT_PROOFS, format_stream(stream));
    let limit = to_sequence.map(|sequence| format!("&to_sequence={sequence}")).unwrap_or_default();
    format!("{path}?{stream}&from_sequence={from_sequence}{limit}&anchor_height={anchor_height}")
}
