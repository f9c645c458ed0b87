//! The least times that a run could have: those of nodes that need no time, on its network and with its finality rule.
//!
//! A transfer travels from its payer through the nearest gateway to a proposer, and enters the first block whose slot
//! starts after that. Each seat votes when the proposal reaches it, and a node holds the block as justified once the votes
//! of a quorum have reached it. That makes the parent final, whose proof goes from a terminal's nearest gateway to it.

use serde::Serialize;
use tilbury_api::FinalityMode;
use tilbury_types::{Seat, SeatIndex};

use super::block_phases::CompletionTimes;
use super::find_median;
use crate::histogram::{DurationHistogram, Quantiles};
use crate::plan::{ClusterPlan, Regions};

/// The CPU time of one signature in a large batch on a core with AVX2, and that of the rest of a transfer. Both are
/// calculated from instruction counts and memory traffic (`journal/full-size-0.5.0.md`).
const SIGNATURE_LIMIT_US: f64 = 2.3;
const TRANSFER_LIMIT_US: f64 = 1.2;
/// Number of evenly spaced send times within a slot.
const SEND_TIME_COUNT: u32 = 150;

/// Returns the least CPU time of a validator for one transfer, if each needs `signature_count` signatures on average.
pub(super) fn compute_cpu_limit_us(signature_count: f64) -> f64 {
    signature_count * SIGNATURE_LIMIT_US + TRANSFER_LIMIT_US
}

/// The limits of the times in a [`super::TimeColumn`], without faults and for the first set of validators.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Limits {
    /// The length of a slot.
    pub slot_ms: u64,
    /// From the send time until the terminal has the proof. It is `None` with commit certificates.
    pub latency_ms: Option<Quantiles>,
    /// Until the proposal reaches the seats, which is the limit of both their acks and their executions.
    pub received: Option<CompletionTimes>,
    /// Until the block is justified at the seats.
    pub justified: Option<CompletionTimes>,
    /// Until the block is final at the gateways. It is `None` with commit certificates.
    pub finalized: Option<CompletionTimes>,
}

/// Every index is that of a participant within its role, which determines its region.
pub(super) struct NetworkModel<'a> {
    cluster: &'a ClusterPlan,
    /// The validator of each seat, in the order in which they propose.
    seats: Vec<usize>,
    /// The time from a proposal until a quorum's votes for it arrive, by the proposer's region and the receiver's.
    quorum_times_ms: Vec<Vec<f64>>,
}

impl<'a> NetworkModel<'a> {
    pub(super) fn new(cluster: &'a ClusterPlan) -> Self {
        let set = cluster.genesis.build_validator_set().expect("the run started from this genesis");
        let find_validator = |seat: &Seat| cluster.find_validator(&seat.vote_key).expect("each seat is of the genesis");
        let seats = Vec::from_iter(set.get_seats().iter().map(find_validator));
        let regions = &cluster.regions;
        let compute_quorum_time_ms = |proposer, receiver| {
            let get_arrival_ms = |voter| regions.get_delay_ms(proposer, voter) + regions.get_delay_ms(voter, receiver);
            let mut votes = Vec::from_iter((0..).map(SeatIndex).zip(seats.iter().copied().map(get_arrival_ms)));
            votes.sort_by(|first, second| first.1.total_cmp(&second.1));
            let is_quorum = |count: &usize| set.is_quorum(set.sum_stake(votes[..*count].iter().map(|(seat, _)| *seat)));
            votes[(1..votes.len()).find(is_quorum).unwrap_or(votes.len()) - 1].1
        };
        let list_times_ms =
            |proposer| (0..regions.get_count()).map(|it| compute_quorum_time_ms(proposer, it)).collect();
        let quorum_times_ms = (0..regions.get_count()).map(list_times_ms).collect();
        Self { cluster, seats, quorum_times_ms }
    }

    pub(super) fn get_regions(&self) -> &Regions {
        &self.cluster.regions
    }

    fn get_quorum_time_ms(&self, proposer: usize, receiver: usize) -> f64 {
        let region_count = self.quorum_times_ms.len();
        self.quorum_times_ms[proposer % region_count][receiver % region_count]
    }

    /// Returns the least time until `receiver` holds the block of the median proposer as justified.
    pub(super) fn find_median_quorum_time_ms(&self, receiver: usize) -> f64 {
        find_median(self.seats.iter().map(|proposer| self.get_quorum_time_ms(*proposer, receiver))).unwrap_or(0.0)
    }

    /// Returns the times of `receivers`, given the function of the proposer and a receiver.
    fn summarize_phase(
        &self,
        receivers: &[usize],
        get_time_ms: impl Fn(usize, usize) -> f64,
    ) -> Option<CompletionTimes> {
        let list_times_ms = |proposer: &usize| receivers.iter().map(|it| get_time_ms(*proposer, *it)).collect();
        CompletionTimes::from_blocks(self.seats.iter().map(list_times_ms))
    }

    fn compute_latency(&self) -> Quantiles {
        let (regions, slot_ms) = (self.get_regions(), self.cluster.options.slot_ms as f64);
        let find_gateway = |client| regions.sort_gateways(client, self.cluster.get_gateways().len())[0];
        let clients = Vec::from_iter((0..regions.get_count()).map(|client| (client, find_gateway(client))));
        let get_proposer = |slot: usize| self.seats[slot % self.seats.len()];
        let mut latency = DurationHistogram::default();
        for step in 0..self.seats.len() as u32 * SEND_TIME_COUNT {
            let send_ms = f64::from(step) * slot_ms / f64::from(SEND_TIME_COUNT);
            for &(payer, payer_gateway) in &clients {
                let accepted_ms = send_ms + regions.get_delay_ms(payer, payer_gateway);
                let mut slot = (send_ms / slot_ms) as usize;
                while accepted_ms + regions.get_delay_ms(payer_gateway, get_proposer(slot)) > slot as f64 * slot_ms {
                    slot += 1;
                }
                for &(terminal, gateway) in &clients {
                    let final_ms =
                        (slot + 1) as f64 * slot_ms + self.get_quorum_time_ms(get_proposer(slot + 1), gateway);
                    let latency_ms = final_ms + regions.get_delay_ms(gateway, terminal) - send_ms;
                    latency.record_interval(0, (latency_ms * 1000.0) as u64);
                }
            }
        }
        latency.compute_quantiles(0)
    }

    pub(super) fn compute_limits(&self, finality: FinalityMode) -> Limits {
        let (slot_ms, is_direct_child) = (self.cluster.options.slot_ms, finality == FinalityMode::DirectChild);
        let gateways = Vec::from_iter(0..self.cluster.get_gateways().len());
        let get_final_ms = |proposer, gateway| slot_ms as f64 + self.get_quorum_time_ms(proposer, gateway);
        Limits {
            slot_ms,
            latency_ms: is_direct_child.then(|| self.compute_latency()),
            received: self
                .summarize_phase(&self.seats, |proposer, seat| self.get_regions().get_delay_ms(proposer, seat)),
            justified: self.summarize_phase(&self.seats, |proposer, seat| self.get_quorum_time_ms(proposer, seat)),
            finalized: self.summarize_phase(&gateways, get_final_ms).filter(|_| is_direct_child),
        }
    }
}
