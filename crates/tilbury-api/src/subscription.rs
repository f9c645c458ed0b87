//! The subscription to a [`crate::ReceiptStream`].
//!
//! The gateway sends every receipt from `from_sequence` on, once and in order: first the backlog, then each new one as
//! soon as its block is final. It tracks the trusted state that results from verifying its messages in order, and
//! builds each message for that state. The client must therefore verify every message, and must not advance that light
//! client by other means while the subscription is open.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use tilbury_types::{
    AccountProof, Address, FinalityProof, HandoffProof, HeaderProof, Height, Lane, PaymentMultiproof, PaymentProof,
    ReceiptMultiproof, Term,
};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, MultiplexedQuery, ReceiptStream};

/// The header with the chain ID in the answer to a subscription's handshake.
pub const CHAIN_ID_HEADER: &str = "tilbury-chain-id";

/// The header with the server's Unix time in seconds, in every answer that no cache stores. A proxy keeps it, unlike `Date`.
pub const TIME_HEADER: &str = "tilbury-time";

/// The header and the value with which a handshake asks for [`ServerMessage::Multiproof`]s (RFC 7240). A server of release
/// 0.5.0 ignores the header, but would refuse a query parameter.
pub const MULTIPROOF_PREFERENCE: (&str, &str) = ("prefer", "multiproofs");

/// With [`MULTIPROOF_PREFERENCE`], it permits [`ServerMessage::PendingReceipts`] in a subscription to one stream.
pub const PENDING_RECEIPTS_PREFERENCE: (&str, &str) = ("prefer", "pending-receipts");

/// The certificates that a subscriber accepts as proof of finality.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FinalityMode {
    /// Direct-child attestations only.
    #[default]
    DirectChild,
    /// Commit certificates too, which exist about one slot earlier.
    Commit,
}

impl fmt::Display for FinalityMode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl FromStr for FinalityMode {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// The query parameters of a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubscriptionQuery {
    /// The account.
    #[param(value_type = String)]
    pub address: Address,
    /// The lane whose incoming payments are sent. Without it, the account's outgoing receipts are sent.
    #[param(value_type = Option<u16>)]
    pub lane: Option<Lane>,
    /// The first sequence number to send, at least 1.
    pub from_sequence: u64,
    /// The highest term whose validator set the client trusts.
    #[param(value_type = u64)]
    pub term: Term,
    /// The height of the client's finalized header.
    #[param(value_type = u64)]
    pub height: Height,
    /// The certificates that the client accepts.
    #[serde(default)]
    #[param(inline)]
    pub finality: FinalityMode,
    /// The longest time between two messages: from 100 to 60,000, by default 1,000.
    pub heartbeat_ms: Option<u64>,
}

impl SubscriptionQuery {
    /// Returns the selected stream.
    pub fn get_stream(&self) -> ReceiptStream {
        ReceiptStream::new(self.address, self.lane)
    }

    /// Returns the parameters that do not select the stream.
    pub fn to_multiplexed_query(&self) -> MultiplexedQuery {
        MultiplexedQuery {
            term: self.term,
            height: self.height,
            finality: self.finality,
            heartbeat_ms: self.heartbeat_ms,
        }
    }

    /// Returns the path and query string of the WebSocket URL.
    pub fn to_path_and_query(&self) -> String {
        let Self { address, lane, from_sequence, .. } = self;
        let lane = lane.map(|lane| format!("&lane={lane}")).unwrap_or_default();
        let parameters = self.to_multiplexed_query().format_parameters();
        format!("{}?address={address}{lane}&from_sequence={from_sequence}&{parameters}", crate::paths::SUBSCRIPTION)
    }
}

/// A binary message from a gateway to a subscriber.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerMessage {
    /// An unsigned sign of life. The first one follows the backlog, and later ones fill pauses of `heartbeat_ms`.
    Heartbeat {
        /// The gateway's finalized height.
        finalized_height: Height,
    },
    /// The next receipts of the stream: at most [`crate::MAX_MESSAGE_RECEIPT_COUNT`], all of one block.
    Payment(PaymentProof),
    /// The set of the next term. It precedes every proof that this set signs.
    Handoff(HandoffProof),
    /// A newer finalized header, to which the following ancestry proofs refer.
    Finality(FinalityProof),
    /// The encoding of a `tilbury_light::CatchUpPage`, for a client that is more than one term behind.
    CatchUp(Vec<u8>),
    /// The answer to [`ClientMessage::Audit`]. Every receipt that the proven record counts has been sent before it.
    Account(AccountProof),
    /// The gateway ends the subscription.
    Error(ApiError),
    /// It replaces `Payment` for a client that has sent [`MULTIPROOF_PREFERENCE`].
    Multiproof(PaymentMultiproof),
    /// Receipts of a block that is not final. They prove nothing, and the client only holds them: at most
    /// [`crate::MAX_PENDING_MESSAGE_COUNT`] messages with [`crate::MAX_PENDING_SIZE`] bytes.
    PendingReceipts {
        /// Whether the client first discards those that it holds.
        is_first: bool,
        /// The receipts.
        multiproof: ReceiptMultiproof,
    },
    /// It stands for one `Multiproof` with this header for each held `PendingReceipts`, in their order, and consumes them.
    PendingHeader(HeaderProof),
}

impl ServerMessage {
    /// The first byte of an encoded [`Self::Payment`]. The tags let a large message be built or routed without decoding it.
    pub const PAYMENT_TAG: u8 = 1;
    /// The first byte of an encoded [`Self::Multiproof`].
    pub const MULTIPROOF_TAG: u8 = 7;
    /// The first byte of an encoded [`Self::PendingReceipts`].
    pub const PENDING_RECEIPTS_TAG: u8 = 8;
    /// The first byte of an encoded [`Self::PendingHeader`].
    pub const PENDING_HEADER_TAG: u8 = 9;

    /// Returns the header proof of `message` if that is an encoded `Payment` or `Multiproof`. It decodes no receipt.
    pub fn decode_payment_header(message: &[u8]) -> Option<HeaderProof> {
        let (&(Self::PAYMENT_TAG | Self::MULTIPROOF_TAG), mut fields) = message.split_first()? else { return None };
        BorshDeserialize::deserialize(&mut fields).ok()
    }

    /// Returns the number of receipts in a `Payment` or a `Multiproof`, and zero for another message.
    pub fn count_receipts(&self) -> usize {
        match self {
            Self::Payment(proof) => proof.receipts.len(),
            Self::Multiproof(proof) => proof.multiproof.receipts.len(),
            _ => 0,
        }
    }
}

/// A binary message from a subscriber to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    /// Requests a proof of the subscribed account at the latest finalized header. The header's timestamp shows whether
    /// the gateway is current, and the record's counter shows whether it withheld a receipt.
    Audit,
}
