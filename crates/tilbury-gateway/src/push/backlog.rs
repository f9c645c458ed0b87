//! The messages of one page of a subscriber's backlog.

use tilbury_api::{MAX_MESSAGE_RECEIPT_COUNT, ServerMessage};
use tilbury_storage::HistoryStore;
use tilbury_types::{Height, PaymentProof, encode};

use crate::failure::Result;
use crate::prover::{StreamPage, build_payment_proof};
use crate::websocket::Frames;

pub(super) struct BacklogPage {
    pub(super) frames: Frames,
    /// Number of receipts in `frames`.
    pub(super) receipt_count: u64,
    /// The highest block that `frames` omits, because it cannot be proven against the client's header yet.
    pub(super) unproven_height: Option<Height>,
    /// The height up to which the store was searched.
    pub(super) finalized_height: Height,
    /// See [`StreamPage::is_last`].
    pub(super) is_last: bool,
}

/// Encodes the blocks of `page` that have an ancestry proof to the header at `anchor_height`.
pub(super) fn encode_backlog_page(
    history: &HistoryStore,
    anchor_height: Height,
    page: StreamPage,
) -> Result<BacklogPage> {
    let StreamPage { blocks, tip, is_last } = page;
    let finalized_height = tip.header.height;
    let (mut frames, mut receipt_count, mut unproven_height) = (Frames::default(), 0, None);
    for block in blocks {
        if block.height > anchor_height || anchor_height > finalized_height.next() {
            unproven_height = Some(block.height);
            continue;
        }
        receipt_count += block.receipts.len() as u64;
        let proof = build_payment_proof(history, &tip, Some(anchor_height), block)?;
        for receipts in proof.receipts.chunks(MAX_MESSAGE_RECEIPT_COUNT) {
            let part = PaymentProof { header: proof.header.clone(), receipts: receipts.to_vec(), ..proof };
            frames.push_message(&[&encode(&ServerMessage::Payment(part))]);
        }
    }
    Ok(BacklogPage { frames, receipt_count, unproven_height, finalized_height, is_last })
}
