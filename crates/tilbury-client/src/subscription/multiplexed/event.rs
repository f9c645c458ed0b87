//! What a multiplexed subscription yields.

use std::ops::RangeInclusive;

use tilbury_api::{ReceiptStream, StreamTable};
use tilbury_light::{VerifiedHeader, VerifiedReceipts};
use tilbury_types::Receipt;

use crate::GatewayError;

/// Something that happened to a [`crate::MultiplexedSubscription`].
#[derive(Clone, Debug, PartialEq)]
pub enum MultiplexedEvent {
    /// The next receipts of some streams are final.
    Receipts(StreamReceipts),
    /// The accounts' counters prove that every receipt below this block has been yielded, or is in a [`Self::Gap`]. That
    /// holds for the streams that were added before the previous event of this kind, or else before the first event.
    Audited(VerifiedHeader),
    /// The receipts with these sequence numbers exist, and every gateway has pruned them. The stream continues after
    /// them, so record the range.
    Gap(ReceiptStream, RangeInclusive<u64>),
    /// The gateway's finalized block is old, or one stream waits for a gateway that may retain its pruned receipts. The
    /// connection stays open until another gateway is ahead.
    Stalled(GatewayError),
    /// The gateway with this index in the pool failed. The next call connects to the next gateway.
    Disconnected(usize, GatewayError),
}

/// Receipts of one final block, each of which is the next of a followed stream.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamReceipts {
    verified: VerifiedReceipts,
    /// The stream, the sequence number and the index in `verified` of each receipt.
    positions: Vec<(ReceiptStream, u64, usize)>,
}

impl StreamReceipts {
    /// Advances `table` by `verified`, and returns the receipts that moved a stream, if any did.
    pub(super) fn advance_table(table: &mut StreamTable, verified: VerifiedReceipts) -> Option<Self> {
        let mut positions = Vec::with_capacity(verified.get_receipts().len());
        for (index, receipt) in verified.get_receipts().iter().enumerate() {
            for (stream, sequence) in ReceiptStream::list_positions(receipt) {
                if table.advance_stream(&stream, sequence..=sequence) == Some(sequence) {
                    positions.push((stream, sequence, index));
                }
            }
        }
        (!positions.is_empty()).then_some(Self { verified, positions })
    }

    /// Returns the block that holds the receipts.
    pub fn get_block(&self) -> &VerifiedHeader {
        self.verified.get_block()
    }

    /// Iterates over each receipt with its stream and its sequence number there. A payment is in its recipient's lane
    /// and in its sender's outgoing stream, and occurs once for each of them that is followed.
    pub fn iterate_receipts(&self) -> impl ExactSizeIterator<Item = (ReceiptStream, u64, &Receipt)> {
        self.positions.iter().map(|&(stream, sequence, index)| (stream, sequence, &self.verified.get_receipts()[index]))
    }
}
