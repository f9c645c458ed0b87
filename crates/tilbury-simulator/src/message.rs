//! Decodes what a node sends, for the checks, the faults and the adversary.

use bytes::Bytes;
use tilbury_consensus::{Claim, Message};
use tilbury_mempool::Gossip;
use tilbury_sync::SyncMessage;
use tilbury_types::{ChainId, Operation, Outbound, Priority, Statement, decode};

use crate::MessageKind;
use crate::cluster::{Cluster, Transmission};
use crate::keys::{get_vote_key, sign_statement, to_node_index};

/// The decoded payload of a [`SentMessage`].
pub(crate) enum Content {
    Consensus(Message),
    Gossip(Gossip),
    Sync(SyncMessage),
}

/// A message that a node has queued.
pub(crate) struct SentMessage {
    pub(crate) sender: usize,
    pub(crate) recipients: Vec<usize>,
    pub(crate) priority: Priority,
    pub(crate) payload: Bytes,
    pub(crate) content: Content,
    pub(crate) send_us: u64,
    pub(crate) expiry_us: u64,
}

impl SentMessage {
    pub(crate) fn decode(chain_id: &ChainId, sender: usize, outbound: Outbound, send_us: u64) -> Self {
        let Outbound { to, priority, expiry_us, payload } = outbound;
        let content = match priority {
            Priority::Consensus | Priority::Periodic => {
                Content::Consensus(decode(&payload).expect("a replica's message is well-formed"))
            }
            Priority::Fetch | Priority::Gossip => {
                Content::Gossip(Gossip::decode(chain_id, None, &payload).expect("a replica's message is well-formed"))
            }
            Priority::Sync => Content::Sync(decode(&payload).expect("a replica's message is well-formed")),
        };
        Self {
            sender,
            recipients: to.iter().map(to_node_index).collect(),
            priority,
            payload,
            content,
            send_us,
            expiry_us,
        }
    }

    pub(crate) fn get_kind(&self) -> MessageKind {
        let message = match &self.content {
            Content::Consensus(message) => message,
            Content::Gossip(
                Gossip::Batch(_)
                | Gossip::CompactBatch(..)
                | Gossip::BatchOffer(_)
                | Gossip::RelayRequest(_)
                | Gossip::Deferrable(_)
                | Gossip::Operation(_),
            ) => {
                return MessageKind::Gossip;
            }
            Content::Gossip(Gossip::BatchRequest(_) | Gossip::BatchResponse(_) | Gossip::ResponseEnd(_)) => {
                return MessageKind::Fetch;
            }
            Content::Gossip(_) => return MessageKind::Status,
            Content::Sync(_) => return MessageKind::Sync,
        };
        match message {
            Message::Proposal(_) | Message::Block(_) | Message::Announcement(_) | Message::AnnouncementPart(_) => {
                MessageKind::Proposal
            }
            Message::Signature(signed) => match signed.statement {
                Statement::RoundAck(_) => MessageKind::Ack,
                Statement::Lock(_) => MessageKind::Lock,
                _ => MessageKind::Vote,
            },
            Message::Quorum(quorum) if matches!(quorum.claim, Claim::Certificate(_) | Claim::Decision(_)) => {
                MessageKind::Lock
            }
            Message::Quorum(_) | Message::Retransmission(_) => MessageKind::Vote,
            Message::BlockRequest(_) => MessageKind::Fetch,
            Message::Status(_) | Message::Signer(_) => MessageKind::Status,
        }
    }

    /// Returns the statements in this message that the key of `validator`, which is the sender's, has signed.
    pub(crate) fn list_own_statements(&self, chain_id: &ChainId, validator: usize) -> Vec<Statement> {
        match &self.content {
            Content::Consensus(Message::Proposal(proposal)) => {
                let statement = Statement::RoundProposal(proposal.content);
                Vec::from_iter(
                    (proposal.signature == sign_statement(chain_id, &statement, [validator])).then_some(statement),
                )
            }
            Content::Consensus(Message::Signature(signed)) => vec![signed.statement],
            Content::Consensus(Message::Retransmission(it)) => it.signatures.iter().map(|it| it.statement).collect(),
            Content::Gossip(Gossip::Operation(operation)) => match &**operation {
                Operation::CheckpointSignature(signed)
                    if signed.vote_key == get_vote_key(validator).get_public_key() =>
                {
                    vec![Statement::Checkpoint(signed.checkpoint)]
                }
                _ => Vec::new(),
            },
            _ => Vec::new(),
        }
    }

    /// Sends `payload`, which is this message's or a replacement, to `recipient` with `extra_delay_us`.
    pub(crate) fn transmit_payload(
        &self,
        cluster: &mut Cluster<'_>,
        recipient: usize,
        payload: &Bytes,
        extra_delay_us: u64,
    ) {
        let Self { sender, priority, send_us, expiry_us, .. } = *self;
        let (kind, size) = (self.get_kind(), payload.len());
        let transmission = Transmission { sender, recipient, priority, kind, size, send_us, expiry_us, extra_delay_us };
        cluster.transmit_message(&transmission, payload);
    }
}
