//! Query parameters and binary responses of the proof endpoints.
//!
//! A proof for a block at or below `anchor_height`, the height of the client's finalized header, is an ancestry proof
//! to that header and needs no signature check. Every other proof carries a finality proof of the gateway's latest
//! finalized block, which the client can verify once it has caught up to that term.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{AccountRecord, Address, Block, Height, Lane, PaymentProof, Receipt, Term};
use utoipa::IntoParams;

/// A gapless sequence of receipts, numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum ReceiptStream {
    /// The successful transfers to one lane, by incoming sequence number.
    Incoming {
        /// The recipient.
        address: Address,
        /// The recipient's lane.
        lane: Lane,
    },
    /// All receipts of one sender, by outgoing sequence number.
    Outgoing {
        /// The sender.
        address: Address,
    },
}

impl ReceiptStream {
    /// Returns the stream that the query parameters `address` and `lane` select: without a lane, the outgoing one.
    pub fn new(address: Address, lane: Option<Lane>) -> Self {
        lane.map_or(Self::Outgoing { address }, |lane| Self::Incoming { address, lane })
    }

    /// Returns the account.
    pub fn get_address(&self) -> Address {
        let (Self::Incoming { address, .. } | Self::Outgoing { address }) = self;
        *address
    }

    /// Returns the lane of an incoming stream.
    pub fn get_lane(&self) -> Option<Lane> {
        match self {
            Self::Incoming { lane, .. } => Some(*lane),
            Self::Outgoing { .. } => None,
        }
    }

    /// Returns the number of receipts in this stream according to the account's `record`, if the account exists.
    pub fn get_counter(&self, record: Option<&AccountRecord>) -> u64 {
        record.map_or(0, |record| {
            self.get_lane().map_or(record.outgoing_sequence, |lane| record.get_incoming_sequence(lane))
        })
    }

    /// Iterates over the streams that contain `receipt`, each with the receipt's sequence number in it.
    pub fn list_positions(receipt: &Receipt) -> impl Iterator<Item = (Self, u64)> {
        let incoming = (receipt.get_payment()).map(|(transfer, sequence)| {
            (Self::Incoming { address: transfer.recipient, lane: transfer.lane }, sequence)
        });
        incoming.into_iter().chain([(Self::Outgoing { address: receipt.sender }, receipt.outgoing_sequence)])
    }

    /// Returns the sequence number of `receipt` in this stream, or `None` if the stream does not contain it.
    pub fn get_sequence(&self, receipt: &Receipt) -> Option<u64> {
        Self::list_positions(receipt).find_map(|(stream, sequence)| (stream == *self).then_some(sequence))
    }
}

/// Selects a finality proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FinalityQuery {
    /// The height to prove. The default is the latest finalized height.
    #[param(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// Whether a block of an earlier term is proven by its own certificate too, if the gateway retains that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub own_certificate: Option<bool>,
}

/// Describes the trusted state from which a light client catches up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CatchUpQuery {
    /// The highest term whose validator set the client trusts.
    #[param(value_type = u64)]
    pub term: Term,
    /// The height of the client's finalized header. A gateway that is behind it refuses the request.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    pub height: Height,
}

/// Selects how a proof shows that its block is final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AnchorQuery {
    /// The height of the client's finalized header. Blocks up to it get an ancestry proof to it.
    #[param(value_type = Option<u64>)]
    pub anchor_height: Option<Height>,
}

/// The query of the proof of a receipt by its ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentQuery {
    /// The height of the client's finalized header. Blocks up to it get an ancestry proof to it.
    #[param(value_type = Option<u64>)]
    pub anchor_height: Option<Height>,
    /// The hexadecimal `TransactionBody` of the receipt's compound transaction. With it, a restricted gateway serves the
    /// receipt to each party of that transaction.
    pub transaction: Option<String>,
}

/// Selects consecutive receipts of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReceiptsQuery {
    /// The account.
    #[param(value_type = String)]
    pub address: Address,
    /// The lane whose incoming payments are selected. Without it, the account's outgoing receipts are selected.
    #[param(value_type = Option<u16>)]
    pub lane: Option<Lane>,
    /// The first sequence number, at least 1.
    pub from_sequence: u64,
    /// The last sequence number. The default is the last one that is final.
    pub to_sequence: Option<u64>,
    /// The height of the client's finalized header. Blocks up to it get an ancestry proof to it.
    #[param(value_type = Option<u64>)]
    pub anchor_height: Option<Height>,
}

/// The first [`crate::MAX_PAGE_RECEIPT_COUNT`] final receipts that a [`ReceiptsQuery`] selects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptPage {
    /// One proof per block, in ascending order of sequence number. It is empty if `from_sequence` is not final yet.
    pub proofs: Vec<PaymentProof>,
    /// The gateway's finalized height.
    pub finalized_height: Height,
}

/// A finalized block with its transactions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockContents {
    /// The block.
    pub block: Block,
    /// The encoding of each batch that the body names, in order.
    pub batches: Vec<Vec<u8>>,
}
