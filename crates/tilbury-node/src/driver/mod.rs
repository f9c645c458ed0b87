//! The driver thread: it feeds events to the replica and executes its effects. It takes no decision of its own.

mod inbox;
mod outbox;
mod publisher;

use std::time::Duration;

use tilbury_consensus::SlotClock;
use tilbury_replica::{NetworkEvent, Replica, ReplicaEffect, ReplicaInput};
use tilbury_types::Time;

pub(crate) use self::inbox::Inbox;
pub(crate) use self::outbox::Outbox;
pub(crate) use self::publisher::Publisher;
use crate::clock::{get_monotonic_us, get_time_us};
use crate::faults::InjectedFaults;
use crate::workers::Workers;
use crate::{NodeError, telemetry};

/// Time between two measurements of the round trips, and between two samples for the metrics.
const SAMPLE_INTERVAL_US: u64 = 500_000;
/// Payers leave a gateway by its delivery delay, so the age of that figure adds to the latency of their transfers.
const DELIVERY_DELAY_INTERVAL_US: u64 = 20_000;

/// The replica's clocks.
pub(crate) struct ReplicaClock {
    slot_clock: SlotClock,
    faults: InjectedFaults,
}

impl ReplicaClock {
    pub(crate) fn new(faults: InjectedFaults) -> Self {
        Self { slot_clock: SlotClock::default(), faults }
    }

    pub(crate) fn read_time(&mut self) -> Time {
        let offset_us = self.faults.get_clock_offset_ms().saturating_mul(1000);
        self.slot_clock.read_time(get_monotonic_us(), get_time_us().saturating_add_signed(offset_us))
    }
}

pub(crate) struct Driver {
    pub(crate) replica: Replica,
    pub(crate) clock: ReplicaClock,
    pub(crate) inbox: Inbox,
    pub(crate) outbox: Outbox,
    pub(crate) workers: Workers,
    pub(crate) publisher: Publisher,
}

impl Driver {
    /// Runs until it is dropped or a thread has stopped.
    pub(crate) async fn run_loop(&mut self) -> Result<(), NodeError> {
        let mut next_sample_us = 0;
        let mut next_delivery_delay_us = 0;
        loop {
            let now_us = get_monotonic_us();
            if now_us >= next_sample_us {
                next_sample_us = now_us + SAMPLE_INTERVAL_US;
                self.submit_input(ReplicaInput::Network(NetworkEvent::RoundTrips(self.outbox.list_round_trips())))
                    .await?;
                self.publisher.publish_sample(&self.replica);
            }
            if now_us >= next_delivery_delay_us {
                next_delivery_delay_us = now_us + DELIVERY_DELAY_INTERVAL_US;
                self.publisher.publish_delivery_delay(&self.replica);
            }
            let timeout = Duration::from_micros(self.replica.get_next_deadline_us().saturating_sub(now_us));
            let input = self.inbox.receive_input(timeout).await?;
            self.inbox.replies.answer_lookup(self.replica.get_mempool());
            self.submit_input(input).await?;
        }
    }

    async fn submit_input(&mut self, input: ReplicaInput) -> Result<(), NodeError> {
        let time = self.clock.read_time();
        self.publisher.latency.record_input(time, &input);
        for effect in self.replica.handle(time, input) {
            self.publisher.latency.record_effect(time, &effect);
            match effect {
                ReplicaEffect::Send(outbound) => self.outbox.queue_message(outbound),
                ReplicaEffect::Signed(signed) => self.publisher.trace_signature(&signed),
                ReplicaEffect::Run(job) => self.workers.start_job(job)?,
                ReplicaEffect::Reply(id, results) => self.inbox.replies.answer_transactions(id, results),
                ReplicaEffect::EvidenceReply(id, result) => self.inbox.replies.answer_evidence(id, result),
                ReplicaEffect::Publish(update) => self.publisher.publish_update(update).await?,
                ReplicaEffect::Warn(warning) => telemetry::report_warning(&warning),
            }
        }
        self.outbox.flush_messages(time);
        self.workers.throttle.set_vote_waiting(self.replica.get_engine().is_checking_block());
        if let Some(status) = self.publisher.publish_status(&self.replica) {
            self.outbox.update_idle_period(&status, time);
        }
        Ok(())
    }
}
