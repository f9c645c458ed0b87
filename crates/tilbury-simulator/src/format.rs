//! Short texts for the event log and for violations.

use std::fmt::{self, Display};

use tilbury_consensus::Message;
use tilbury_mempool::Gossip;
use tilbury_replica::{NetworkEvent, ReplicaInput};
use tilbury_sync::SyncMessage;
use tilbury_types::{BlockId, RoundBlock, Statement, decode};

use crate::GENESIS_TIME_MS;
use crate::keys::to_node_index;

/// Returns the seconds from the genesis time to `time_ms`.
pub(crate) fn to_run_seconds(time_ms: u64) -> f64 {
    (time_ms as f64 - GENESIS_TIME_MS as f64) / 1000.0
}

/// Formats a block as its height and the start of its hash.
pub(crate) fn format_block(id: BlockId) -> impl Display {
    fmt::from_fn(move |formatter| write!(formatter, "{}:{:.4}", id.height, id.hash))
}

pub(crate) fn format_statement(statement: &Statement) -> impl Display {
    let format_round = |RoundBlock { term, round, block }| format!("t{term} r{round} {}", format_block(block));
    fmt::from_fn(move |formatter| match *statement {
        Statement::Vote(vote) => {
            write!(formatter, "vote t{} {}->{}", vote.term, format_block(vote.source), format_block(vote.target))
        }
        Statement::Commit(commit) => write!(formatter, "commit t{} {}", commit.term, format_block(commit.block)),
        Statement::Checkpoint(checkpoint) => {
            write!(formatter, "checkpoint t{} {}", checkpoint.term, format_block(checkpoint.root))
        }
        Statement::RoundProposal(subject) => write!(formatter, "proposal {}", format_round(subject)),
        Statement::RoundAck(subject) => write!(formatter, "ack {}", format_round(subject)),
        Statement::Lock(subject) => write!(formatter, "lock {}", format_round(subject)),
        other => write!(formatter, "{other:?}"),
    })
}

pub(crate) fn format_message(message: &Message) -> String {
    match message {
        Message::Proposal(proposal) => {
            let content = proposal.block.as_ref().map_or("repeated".into(), |block| {
                let (header, batch_count) = (&block.header, block.body.batch_digests.len());
                format!("in slot {} on {:.4} with {batch_count} batches", header.slot, header.parent_hash)
            });
            let statement = Statement::RoundProposal(proposal.content);
            format!("{} of seat {} {content}", format_statement(&statement), proposal.proposer)
        }
        Message::Signature(signed) => format_statement(&signed.statement).to_string(),
        Message::Quorum(quorum) => format!("quorum of {}", format_statement(&quorum.claim.to_statement())),
        Message::Retransmission(retransmission) => {
            let texts = retransmission.signatures.iter().map(|signed| format_statement(&signed.statement).to_string());
            format!("again [{}]", texts.collect::<Vec<_>>().join(", "))
        }
        Message::Status(status) => {
            let (round, height) = (status.progress.round, status.progress.finalized_height);
            format!("status t{} r{} finalized {height} signing {}", round.term, round.round, status.is_signing)
        }
        Message::BlockRequest(hash) => format!("block request {hash:.4}"),
        Message::Block(block) => format!("block {}", format_block(block.header.compute_id())),
        Message::Announcement(announcement) => format!("announcement for slot {}", announcement.slot),
        Message::AnnouncementPart(part) => {
            let end_index = usize::from(part.first_index) + part.content.batch_prefixes.len();
            let name = if part.is_last { "last part" } else { "part" };
            format!("{name} for slot {} with batches {}..{end_index}", part.content.slot, part.first_index)
        }
        Message::Signer(message) => format_start(message),
    }
}

pub(crate) fn format_gossip(gossip: &Gossip) -> String {
    match gossip {
        Gossip::Batch(batch) => format!("batch {:.4}", batch.get_digest()),
        Gossip::CompactBatch(batch, _) => format!("compact batch {:.4}", batch.get_digest()),
        Gossip::RelayRequest(batch) => {
            format!("relay request {:.4} of weight {}", batch.get_digest(), batch.get_weight())
        }
        Gossip::Deferrable(message) => format!("deferrable {}", format_gossip(message)),
        Gossip::BatchResponse(batch) => format!("requested batch {:.4}", batch.get_digest()),
        other => format_start(other),
    }
}

/// The low 16 bits of an ID suffice to match a response with its request.
pub(crate) fn format_sync_message(message: &SyncMessage) -> String {
    match message {
        SyncMessage::Request { id, request } => format!("sync request {} {request:?}", *id as u16),
        SyncMessage::Fragment { id, bytes, .. } => format!("sync response {} of {} bytes", *id as u16, bytes.len()),
        SyncMessage::Unavailable { id } => format!("sync refusal {}", *id as u16),
    }
}

/// Returns the start of the debug text of `value`.
fn format_start(value: &impl fmt::Debug) -> String {
    format!("{:.100}", format!("{value:?}"))
}

/// Describes `input`, unless it is a timer.
pub(crate) fn format_input(input: &ReplicaInput) -> Option<String> {
    Some(match input {
        ReplicaInput::Timer => return None,
        ReplicaInput::Network(NetworkEvent::Consensus(peer, payload)) => {
            format!("{} from n{}", format_message(&decode(payload).ok()?), to_node_index(peer))
        }
        ReplicaInput::Network(NetworkEvent::Gossip(peer, gossip)) => {
            format!("{} from n{}", format_gossip(gossip), to_node_index(peer))
        }
        ReplicaInput::Network(NetworkEvent::Sync(peer, payload)) => {
            format!("{} from n{}", format_sync_message(&decode(payload).ok()?), to_node_index(peer))
        }
        other => format_start(other),
    })
}
