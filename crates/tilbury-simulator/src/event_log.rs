//! The readable log of a replayed run.

use std::fmt::{self, Display};

use tilbury_consensus::{Input, Message, Status};
use tilbury_types::{Ack, BlockId, Statement, Vote};

use crate::GENESIS_TIME_MS;
use crate::cluster::node::to_node_index;
use crate::simulation::Simulation;

/// Receives one line per logged event.
pub struct EventLog<'a> {
    /// Also logs every input of the node with this index. The effects of all nodes are always logged.
    pub traced_node: Option<usize>,
    /// Receives the lines.
    pub write_line: &'a mut dyn FnMut(&str),
}

/// Returns the seconds from the genesis time to `time_ms`.
pub(crate) fn to_run_seconds(time_ms: u64) -> f64 {
    (time_ms as f64 - GENESIS_TIME_MS as f64) / 1000.0
}

impl Simulation<'_, '_> {
    pub(crate) fn log_event(&mut self, text: fmt::Arguments<'_>) {
        if let Some(log) = &mut self.log {
            (log.write_line)(&format!("{:>8.3} {text}", to_run_seconds(self.queue.get_now_ms())));
        }
    }

    pub(crate) fn log_input(&mut self, node: usize, input: &Input) {
        match input {
            _ if self.log.as_ref().is_none_or(|log| log.traced_node != Some(node)) => {}
            Input::Timer => {}
            Input::Message { from, message } => {
                self.log_event(format_args!(
                    "n{node} receives {} from n{}",
                    format_message(message),
                    to_node_index(from)
                ));
            }
            other => self.log_event(format_args!("n{node} receives {:.60}", format!("{other:?}"))),
        }
    }

    /// Logs that `node` sends `message` to `recipients`, or to every peer, with at least `delay_ms` of delay.
    pub(crate) fn log_message(&mut self, node: usize, recipients: Option<&[usize]>, message: &Message, delay_ms: u64) {
        let text = format_message(message);
        match (message, recipients) {
            (Message::Status(_) | Message::SignatureRequest { .. } | Message::SignatureResponse { .. }, _) => {}
            (_, None) => self.log_event(format_args!("n{node} sends {text}")),
            (_, Some(nodes)) if delay_ms == 0 => self.log_event(format_args!("n{node} sends {text} to {nodes:?}")),
            (_, Some(nodes)) => self.log_event(format_args!("n{node} sends {text} to {nodes:?} in {delay_ms} ms")),
        }
    }

    pub(crate) fn log_status_change(&mut self, node: usize, previous: &Status) {
        let summarize = |status: &Status| (status.head, status.justified, status.signing, status.is_caught_up);
        if self.log.is_some() && summarize(&self.nodes[node].get_process().status) != summarize(previous) {
            let Status { head, justified, finalized, signing, is_caught_up, .. } =
                self.nodes[node].get_process().status;
            let [head, justified, finalized] = [head, justified, finalized].map(format_block);
            let suffix = if is_caught_up { "" } else { " behind" };
            self.log_event(format_args!(
                "n{node} head {head} justified {justified} finalized {finalized} {signing:?}{suffix}"
            ));
        }
    }
}

/// Formats a block as its height and the start of its hash.
pub(crate) fn format_block(id: BlockId) -> impl Display {
    fmt::from_fn(move |formatter| write!(formatter, "{}:{:.4}", id.height, id.hash))
}

fn format_vote(vote: Vote) -> impl Display {
    let (source, target) = (format_block(vote.source), format_block(vote.target));
    fmt::from_fn(move |formatter| write!(formatter, "t{} {source}->{target}", vote.term))
}

pub(crate) fn format_statement(statement: &Statement) -> impl Display {
    fmt::from_fn(move |formatter| match *statement {
        Statement::Vote(vote) => write!(formatter, "vote {}", format_vote(vote)),
        Statement::Commit(commit) => write!(formatter, "commit t{} {}", commit.term, format_block(commit.block)),
        Statement::Checkpoint(checkpoint) => {
            write!(formatter, "checkpoint t{} {}", checkpoint.term, format_block(checkpoint.root))
        }
        other => write!(formatter, "{other:?}"),
    })
}

fn format_ack(ack: Ack) -> impl Display {
    fmt::from_fn(move |formatter| write!(formatter, "t{} {} in slot {}", ack.term, format_block(ack.block), ack.slot))
}

pub(crate) fn format_message(message: &Message) -> impl Display {
    fmt::from_fn(move |formatter| match message {
        Message::Proposal(block) => {
            let header = &block.header;
            let (id, source) = (format_block(header.compute_id()), format_block(header.source));
            write!(formatter, "proposal {id} in slot {} parent {:.4} source {source}", header.slot, header.parent_hash)
        }
        Message::Announcement { slot, block } => {
            write!(formatter, "announcement {} in slot {slot}", format_block(*block))
        }
        Message::Ack { ack, is_held, .. } => {
            write!(formatter, "ack {}{}", format_ack(*ack), if *is_held { "" } else { " without hold" })
        }
        Message::Lock(certificate) => write!(formatter, "lock {}", format_ack(certificate.ack)),
        Message::Certificate(certificate) => write!(formatter, "certificate {}", format_ack(certificate.ack)),
        Message::SlotTimeout(timeout) => {
            write!(formatter, "timeout t{} in slot {}", timeout.term, timeout.slot)?;
            timeout.held_block.map_or(Ok(()), |block| write!(formatter, " holding {}", format_block(block)))
        }
        Message::Vote(signed) => write!(formatter, "vote {}", format_vote(signed.vote)),
        Message::Commit { commit, .. } => format_statement(&Statement::Commit(*commit)).fmt(formatter),
        Message::Status(status) => {
            let (is_active, justified) = (status.is_active, status.justified_height);
            write!(formatter, "status active {is_active} finalized {} justified {justified}", status.finalized_height)
        }
        Message::BlockRequest(hash) => write!(formatter, "block request {hash:.4}"),
        Message::Block(block) => write!(formatter, "block {}", format_block(block.header.compute_id())),
        Message::Attestation(attestation) => write!(formatter, "attestation {}", format_vote(attestation.vote)),
        other => write!(formatter, "{:.100}", format!("{other:?}")),
    })
}
