//! What a subscription yields.

use std::ops::RangeInclusive;
use std::time::SystemTime;

use bytes::Bytes;
use tilbury_light::{VerifiedAccount, VerifiedReceipts};
use tilbury_types::{Height, Term};

use crate::GatewayError;

/// Something that happened to a subscription.
#[derive(Clone, Debug)]
pub struct Event {
    /// What happened.
    pub kind: EventKind,
    /// The index of the gateway in the pool.
    pub gateway_index: usize,
    /// The encoding of the [`tilbury_api::ServerMessage`] that caused the event. It is empty if no message did.
    pub message: Bytes,
    /// The finalized height and the known term of the trusted state that verified `message`. Each connection has its own
    /// copy, so this can be an earlier state than the subscription's.
    pub anchor: (Height, Term),
    /// The same for the subscription's trusted state directly after this event was verified. While an event waits for the
    /// comparison of gateways, later ones can advance [`crate::Subscription::get_light_client`] further.
    pub position: (Height, Term),
    /// When the message arrived.
    pub received_time: SystemTime,
    /// When its verification ended.
    pub verified_time: SystemTime,
}

impl Event {
    /// Returns an event that no message caused.
    pub fn new(kind: EventKind, gateway_index: usize) -> Self {
        let now = SystemTime::now();
        Self {
            kind,
            gateway_index,
            message: Bytes::new(),
            anchor: (Height(0), Term(0)),
            position: (Height(0), Term(0)),
            received_time: now,
            verified_time: now,
        }
    }
}

/// The kind of an [`Event`].
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum EventKind {
    /// The gateway claims to have sent its backlog. It occurs once per connection.
    Subscribed,
    /// The next receipts of the stream are final. They are of one block, and have consecutive sequence numbers.
    Receipts(VerifiedReceipts),
    /// A connection's trusted state advanced through a handoff, a finality proof, a catch-up page or a checkpoint file.
    Advanced,
    /// The account's counter proves that every receipt of the stream before the account's block has been yielded, or
    /// is in a [`EventKind::Gap`]. A `Consumer` yields it only if no payment is missing.
    Audited(VerifiedAccount),
    /// The gateway's finalized block is old. The connection stays open until another gateway is ahead, and the next
    /// [`EventKind::Audited`] shows that the stall has ended. If an audit showed it, the account proves what
    /// [`EventKind::Audited`] does, up to its old block.
    Stalled(GatewayError, Option<VerifiedAccount>),
    /// The receipts with these sequence numbers exist, and every gateway has pruned them. The stream continues after
    /// them. It occurs only with [`crate::SubscriptionConfig::skips_gaps`]; see [`crate::SubscriptionConfig::refills_gaps`] too.
    Gap(RangeInclusive<u64>),
    /// Only from a `Consumer`, instead of [`EventKind::Audited`]: it has asked every gateway for its recorded
    /// gaps, and these remain. No other payment is missing.
    Incomplete(Vec<RangeInclusive<u64>>),
    /// Only from a bridge's consumer, instead of an audit: the lane is not assigned to the store with this ID, which pays nothing.
    Unassigned(tilbury_types::StoreId),
    /// The gateway failed. The next call of [`crate::Subscription::receive_event`] connects to the next gateway.
    Disconnected(GatewayError),
}

impl EventKind {
    /// Returns the account that an audit has proven, whatever the age of its block.
    pub fn get_audit(&self) -> Option<&VerifiedAccount> {
        match self {
            Self::Audited(account) | Self::Stalled(_, Some(account)) => Some(account),
            _ => None,
        }
    }
}
