//! The readable log of a replayed run.

use std::fmt;

use tilbury_consensus::{Message, Status};
use tilbury_replica::ChainUpdate;

use crate::cluster::{Cluster, Observation};
use crate::format::{format_block, format_gossip, format_message, format_sync_message, to_run_seconds};
use crate::message::{Content, SentMessage};

/// Receives one line per logged event.
pub struct EventLog<'a> {
    /// Also logs every input of the node with this index. The effects of all nodes are always logged.
    pub traced_node: Option<usize>,
    /// Receives the lines.
    pub write_line: &'a mut dyn FnMut(&str),
}

/// Writes to an [`EventLog`], if the run has one.
pub(crate) struct Logger<'a>(pub(crate) Option<EventLog<'a>>);

impl Logger<'_> {
    pub(crate) fn log_event(&mut self, now_us: u64, text: fmt::Arguments<'_>) {
        if let Some(log) = &mut self.0 {
            (log.write_line)(&format!("{:>8.3} {text}", to_run_seconds(now_us / 1000)));
        }
    }

    pub(crate) fn log_message(&mut self, now_us: u64, message: &SentMessage) {
        let text = match &message.content {
            _ if self.0.is_none() => return,
            Content::Consensus(Message::Status(_) | Message::Signer(_)) => return,
            Content::Consensus(message) => format_message(message),
            Content::Gossip(gossip) => format_gossip(gossip),
            Content::Sync(message) => format_sync_message(message),
        };
        match message.recipients[..] {
            [recipient] => self.log_event(now_us, format_args!("n{} sends {text} to n{recipient}", message.sender)),
            _ => self.log_event(now_us, format_args!("n{} sends {text}", message.sender)),
        }
    }

    pub(crate) fn log_observation(&mut self, cluster: &Cluster<'_>, node: usize, observation: &Observation) {
        let text = match (observation, cluster.find_process(node)) {
            _ if self.0.is_none() => return,
            (Observation::Traced(text), _) => format!("receives {text}"),
            (Observation::Executed { executed, batches, is_built: true, .. }, _) => {
                let weight: usize = batches.iter().map(|batch| batch.get_weight()).sum();
                format!("builds {} of weight {weight}", format_block(executed.id))
            }
            (Observation::Warned(warning), _) => format!("warns: {warning}"),
            (Observation::Published(ChainUpdate::Finalized(finalization), _), _) => {
                format!("finalizes {}", format_block(finalization.get_last_block().executed.id))
            }
            (Observation::StatusChanged(previous), Some(process)) => {
                let text = format_status(&process.status);
                if text == format_status(previous) {
                    return;
                }
                text
            }
            _ => return,
        };
        self.log_event(cluster.get_now_us(), format_args!("n{node} {text}"));
    }
}

fn format_status(status: &Status) -> String {
    let [head, decided, finalized] = [status.head, status.decided, status.finalized].map(format_block);
    let flags = [(!status.is_caught_up, " behind"), (status.is_syncing, " syncing"), (status.is_yielding, " yielding")];
    let flags: String = flags.into_iter().filter_map(|(is_set, name)| is_set.then_some(name)).collect();
    let (round, signing) = (status.round, status.signing);
    format!("is in t{} r{} head {head} decided {decided} final {finalized} {signing:?}{flags}", round.term, round.round)
}
