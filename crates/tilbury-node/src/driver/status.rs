//! Publishes changes of the consensus status to the node's status, trace, log and metrics.

use tilbury_consensus::{SigningStatus, Status};

use super::Driver;
use crate::{TraceEvent, telemetry};

impl Driver {
    pub(super) fn publish_status(&mut self) {
        let status = self.consensus.get_status();
        let previous = self.published_status.replace(status);
        if previous == Some(status) {
            return;
        }
        self.update_idle_period(&status);
        telemetry::record_consensus_status(&status);
        if previous.is_none_or(|it| (it.is_caught_up, it.signing) != (status.is_caught_up, status.signing)) {
            log_state(&status);
        }
        let is_seat_reachable = status.reachable_stake.0 > 0;
        self.context.status.send_if_modified(|published| {
            std::mem::replace(&mut published.is_seat_reachable, is_seat_reachable) != is_seat_reachable
        });
        let event = to_trace_event(&status);
        if previous.is_some_and(|previous| previous.head == status.head && to_trace_event(&previous) == event) {
            return;
        }
        self.context.trace.record_event(event);
        self.context.status.send_modify(|published| {
            published.head = status.head;
            published.justified = status.justified;
            published.term = status.term;
            published.seat = status.seat;
            published.is_caught_up = status.is_caught_up;
            published.is_fenced = is_fenced(&status);
            published.is_quorum_reachable = status.is_quorum_reachable;
        });
    }
}

fn is_fenced(status: &Status) -> bool {
    matches!(status.signing, SigningStatus::Fenced | SigningStatus::DuplicateKey)
}

fn to_trace_event(status: &Status) -> TraceEvent {
    TraceEvent::Status {
        head_height: status.head.height,
        justified: status.justified,
        finalized_height: status.finalized.height,
        seat: status.seat,
        is_caught_up: status.is_caught_up,
        is_fenced: is_fenced(status),
        is_quorum_reachable: status.is_quorum_reachable,
    }
}

fn log_state(status: &Status) {
    let (height, is_caught_up) = (status.finalized.height.0, status.is_caught_up);
    match status.signing {
        SigningStatus::DuplicateKey => {
            tracing::error!(height, "another process signs with this vote key; this node has stopped signing");
        }
        SigningStatus::Fenced => {
            tracing::warn!(
                height,
                is_caught_up,
                "the signer file was missing, corrupt or old; fenced until a later term"
            );
        }
        signing => tracing::info!(height, is_caught_up, ?signing, "consensus state changed"),
    }
}
