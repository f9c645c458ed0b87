//! Seeded random fault schedules.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tilbury_types::Term;

use super::{Fault, FaultAction, FaultTarget, Plan, ProcessName};

/// Faults at a given time end this long before the measurement does, so that the run shows the recovery.
const FINAL_RECOVERY_MS: u64 = 5000;
const MAX_FAULT_SLOT_COUNT: u64 = 20;
/// A wiped validator is assumed to stay fenced for this many epochs. It needs at most two while the chain runs.
const FENCED_EPOCH_COUNT: u64 = 3;

#[derive(Clone, Copy)]
enum FaultKind {
    KillSeats,
    PauseSeats,
    Partition,
    RestartAll,
    KillGateway,
    KillConsumer,
    Wipe,
}

const HANDOFF_KINDS: [FaultKind; 4] =
    [FaultKind::KillSeats, FaultKind::PauseSeats, FaultKind::Partition, FaultKind::RestartAll];
const WEIGHTED_KINDS: [(FaultKind, u32); 7] = [
    (FaultKind::KillSeats, 4),
    (FaultKind::PauseSeats, 3),
    (FaultKind::Partition, 3),
    (FaultKind::RestartAll, 1),
    (FaultKind::KillGateway, 2),
    (FaultKind::KillConsumer, 4),
    (FaultKind::Wipe, 2),
];

struct Generator<'a> {
    plan: &'a Plan,
    random_source: Xoshiro256PlusPlus,
    /// The time and the stake of each wipe of a validator.
    wipes: Vec<(u64, u64)>,
}

/// Draws non-overlapping faults with a mean gap of `gap_ms`, and one further fault at the root of each term.
pub(crate) fn generate_faults(plan: &Plan, gap_ms: u64) -> Vec<Fault> {
    let mut generator = Generator { plan, random_source: Xoshiro256PlusPlus::seed_from_u64(!plan.seed), wipes: vec![] };
    let end_ms = plan.duration_ms.saturating_sub(FINAL_RECOVERY_MS);
    let mut faults = Vec::new();
    let mut time_ms = 0;
    while time_ms < end_ms {
        time_ms += generator.random_source.random_range(gap_ms / 2..=gap_ms * 3 / 2);
        let kind = WEIGHTED_KINDS.choose_weighted(&mut generator.random_source, |entry| entry.1);
        let fault = generator.draw_fault(kind.expect("the weights are positive").0, time_ms);
        let at_ms = Some(time_ms);
        time_ms += fault.duration_ms.unwrap_or(FINAL_RECOVERY_MS);
        if time_ms <= end_ms {
            faults.push(Fault { at_ms, ..fault });
        }
    }
    let parameters = &plan.cluster.genesis.parameters;
    for term in 1..=end_ms / parameters.slot_duration_ms / parameters.epoch_length {
        let kind = *HANDOFF_KINDS.choose(&mut generator.random_source).expect("HANDOFF_KINDS is not empty");
        let at_height = Some(parameters.get_root_height(Term(term)).0 + generator.random_source.random_range(0..=1));
        faults.push(Fault { at_height, ..generator.draw_fault(kind, 0) });
    }
    faults
}

impl Generator<'_> {
    fn draw_fault(&mut self, kind: FaultKind, time_ms: u64) -> Fault {
        let (action, nodes) = match kind {
            FaultKind::KillSeats => (FaultAction::Kill, self.draw_seats()),
            FaultKind::PauseSeats => (FaultAction::Pause, self.draw_seats()),
            FaultKind::Partition => {
                let mut side = self.draw_seats();
                let is_gateway_included = self.random_source.random_bool(0.5);
                side.extend(is_gateway_included.then(|| self.draw_gateway()));
                (FaultAction::Partition, side)
            }
            FaultKind::RestartAll => (FaultAction::RestartAll, Vec::new()),
            FaultKind::KillGateway => (FaultAction::Kill, vec![self.draw_gateway()]),
            FaultKind::KillConsumer => {
                let consumer = self.plan.list_consumers().into_iter().choose(&mut self.random_source);
                (FaultAction::Kill, consumer.map(FaultTarget::Process).into_iter().collect())
            }
            FaultKind::Wipe => (FaultAction::Wipe, vec![self.draw_wipe_target(time_ms)]),
        };
        let slot_ms = self.plan.cluster.genesis.parameters.slot_duration_ms;
        let duration_ms =
            action.get_inverse().map(|_| self.random_source.random_range(slot_ms..=MAX_FAULT_SLOT_COUNT * slot_ms));
        Fault { duration_ms, ..Fault::new(action, nodes) }
    }

    /// Draws up to half of the seats, so that some faults leave a quorum and others do not.
    fn draw_seats(&mut self) -> Vec<FaultTarget> {
        let seat_count = self.plan.cluster.options.validators;
        let count = self.random_source.random_range(1..=seat_count.div_ceil(2));
        (0..seat_count).map(FaultTarget::Seat).sample(&mut self.random_source, count.into())
    }

    fn draw_gateway(&mut self) -> FaultTarget {
        FaultTarget::Process(ProcessName::Gateway(
            self.random_source.random_range(..self.plan.cluster.options.gateways).into(),
        ))
    }

    /// Draws a validator if the fenced stake then stays at most a quarter of a set, and otherwise a gateway.
    fn draw_wipe_target(&mut self, time_ms: u64) -> FaultTarget {
        let parameters = &self.plan.cluster.genesis.parameters;
        let fenced_ms = FENCED_EPOCH_COUNT * parameters.epoch_length * parameters.slot_duration_ms;
        let fenced_stake: u64 = self.wipes.iter().filter(|wipe| wipe.0 + fenced_ms > time_ms).map(|wipe| wipe.1).sum();
        let set_stake: u64 =
            (0..parameters.seat_count.into()).map(|index| self.plan.cluster.options.get_seated_stake(index).0).sum();
        let index = self.random_source.random_range(..self.plan.cluster.options.get_validator_count());
        let stake = self.plan.cluster.options.get_seated_stake(index).0;
        if (fenced_stake + stake) * 4 > set_stake || self.random_source.random_bool(0.2) {
            return self.draw_gateway();
        }
        self.wipes.push((time_ms, stake));
        FaultTarget::Process(ProcessName::Validator(index as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::build_test_plan;

    #[test]
    fn schedule_is_valid_repeatable_and_limits_wipes() {
        let plan = build_test_plan(&["--duration-s", "3600", "--seed", "7"]);
        let faults = generate_faults(&plan, 3000);
        assert_eq!(faults, generate_faults(&plan, 3000));
        faults.iter().for_each(|fault| fault.validate(&plan).unwrap());
        assert_eq!(faults.iter().filter(|fault| fault.at_height.is_some()).count(), 23);
        let is_validator_wipe = |fault: &&Fault| {
            fault.action == FaultAction::Wipe
                && matches!(fault.nodes[0], FaultTarget::Process(ProcessName::Validator(_)))
        };
        let wipe_times_ms: Vec<_> = faults.iter().filter(is_validator_wipe).filter_map(|fault| fault.at_ms).collect();
        assert!(wipe_times_ms.len() > 1);
        assert!(wipe_times_ms.windows(2).all(|pair| pair[1] - pair[0] >= 3 * 200 * 750));
    }
}
