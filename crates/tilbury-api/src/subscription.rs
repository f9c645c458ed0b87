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
use tilbury_types::{AccountProof, Address, FinalityProof, HandoffProof, Height, Lane, PaymentProof, Term};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, MultiplexedQuery, ReceiptStream};

/// The header with the chain ID in the answer to a subscription's handshake.
pub const CHAIN_ID_HEADER: &str = "tilbury-chain-id";

/// The header with the server's Unix time in seconds, in every answer that no cache stores. A proxy keeps it, unlike `Date`.
pub const TIME_HEADER: &str = "tilbury-time";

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
}

/// A binary message from a subscriber to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    /// Requests a proof of the subscribed account at the latest finalized header. The header's timestamp shows whether
    /// the gateway is current, and the record's counter shows whether it withheld a receipt.
    Audit,
}
