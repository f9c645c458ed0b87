//! The multiplexed subscription, in which one connection follows many [`ReceiptStream`]s.
//!
//! The server sends [`MultiplexedReply`]s and the [`crate::ServerMessage`]s of a plain subscription, except `Account`.
//! Their tags are distinct. A `Payment` mixes streams, and only the first of a block has its certificate. A receipt
//! counts for each followed stream in which it is the next, so one that is in two streams can arrive twice.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::state::StatePath;
use tilbury_types::{AccountRecord, Address, HeaderProof, Height, Term};
use utoipa::IntoParams;

use crate::{FinalityMode, ReceiptStream};

/// The query parameters of a multiplexed subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MultiplexedQuery {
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

impl MultiplexedQuery {
    /// Returns the path and query string of the WebSocket URL.
    pub fn to_path_and_query(&self) -> String {
        format!("{}?{}", crate::paths::MULTIPLEXED_SUBSCRIPTION, self.format_parameters())
    }

    pub(crate) fn format_parameters(&self) -> String {
        let Self { term, height, finality, heartbeat_ms } = self;
        let heartbeat = heartbeat_ms.map(|interval_ms| format!("&heartbeat_ms={interval_ms}")).unwrap_or_default();
        format!("term={term}&height={height}&finality={finality}{heartbeat}")
    }
}

/// Streams to follow, and their first receipts. It has no effect on a stream that is followed already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StreamStart {
    /// One stream.
    Stream {
        /// The stream.
        stream: ReceiptStream,
        /// The first sequence number to send. Zero counts as 1.
        from_sequence: u64,
    },
    /// Every lane of this account, from sequence number 1. Lanes that start later must precede it.
    AllLanes(Address),
}

impl StreamStart {
    /// Returns the starts of every lane of `address`, after the payments that `record` counts.
    pub fn list_lanes_after(address: Address, record: Option<&AccountRecord>) -> impl Iterator<Item = Self> {
        let to_start = move |&(lane, counter): &(_, u64)| Self::Stream {
            stream: ReceiptStream::Incoming { address, lane },
            from_sequence: counter.saturating_add(1),
        };
        record.into_iter().flat_map(|record| &record.incoming_sequences).map(to_start).chain([Self::AllLanes(address)])
    }

    /// Returns the account.
    pub fn get_address(&self) -> Address {
        match self {
            Self::Stream { stream, .. } => stream.get_address(),
            Self::AllLanes(address) => *address,
        }
    }
}

/// Streams to stop following.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StreamSelector {
    /// One stream. It has no effect on a lane of an account that has [`StreamStart::AllLanes`].
    Stream(ReceiptStream),
    /// All lanes of this account, and its outgoing stream.
    Account(Address),
}

/// A binary message from the client of a multiplexed subscription.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MultiplexedRequest {
    /// At most [`crate::MAX_STREAM_CHANGE_COUNT`] additions, which apply in order.
    Add(Vec<StreamStart>),
    /// At most [`crate::MAX_STREAM_CHANGE_COUNT`] removals.
    Remove(Vec<StreamSelector>),
    /// Requests the records of at most [`crate::MAX_PROVEN_ACCOUNT_COUNT`] accounts. One audit can be pending.
    Audit(Vec<Address>),
}

/// A binary message that only a multiplexed subscription has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum MultiplexedReply {
    /// The answer to an audit. Each receipt of a followed stream that a record counts precedes it, unless it is pruned.
    Accounts(Box<AccountsProof>) = 128,
    /// The server lacks a receipt. It sends no more of that stream until the client removes it and adds it again.
    Pruned {
        /// The stream.
        stream: ReceiptStream,
        /// The receipt's sequence number.
        sequence: u64,
    } = 129,
}

impl MultiplexedReply {
    /// Returns whether the tag of `message` is in the range of this type, and not of [`crate::ServerMessage`].
    pub fn matches_tag(message: &[u8]) -> bool {
        message.first() >= Some(&128)
    }
}

/// A request for the records of several accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountsRequest {
    /// The height that the server must have finalized. It waits briefly for that, and its state can still trail it.
    pub min_height: Height,
    /// At most [`crate::MAX_PROVEN_ACCOUNT_COUNT`] accounts.
    pub addresses: Vec<Address>,
}

/// The [`tilbury_types::AccountProof`]s of several accounts at one header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountsProof {
    /// Proves the header.
    pub header: HeaderProof,
    /// The path of each requested account to the header's `state_root`, in the order of the request.
    pub paths: Vec<StatePath>,
}
