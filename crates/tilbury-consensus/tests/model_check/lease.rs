//! One honest seat with the product's [`LeaseTable`], and two processes with one vote key and the product's [`HeldLease`].
//!
//! Two quorums share such a seat, so it suffices that both processes never count its lease at once. A request that arrives
//! was sent at any earlier time, which covers delays, pauses, repetitions and reordering. A response arrives at once,
//! because a later one only shortens the time for which its lease is counted. Both processes have the slowest allowed clock.

use stateright::{Model, Property};
use tilbury_consensus::{HeldLease, LeaseExtension, LeaseRequest, LeaseTable};
use tilbury_types::{BlsPublicKey, Hash};

use crate::{SAFETY_PROPERTY, find_counterexample};

const LEASE_US: u64 = 3_000_000;
const TICK_US: u64 = LEASE_US / 2;
const VOTE_KEY: BlsPublicKey = BlsPublicKey([1; 48]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum OmittedRule {
    CountFromSending,
    WaitAfterRestart,
    StoreBeforeExtending,
    BoundedClockDrift,
}

#[derive(Clone, Copy)]
struct LeaseModel {
    tick_count: u64,
    max_grant_count: u8,
    max_delay_tick_count: u64,
    extensions: &'static [LeaseExtension],
    omitted_rule: Option<OmittedRule>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    tick: u64,
    table: LeaseTable,
    stored_extension: LeaseExtension,
    restart_count: u8,
    grant_count: u8,
    held_leases: [HeldLease; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceTime,
    Request { process: usize, send_tick: u64, extension: LeaseExtension },
    RelayedRequest { process: usize },
    WriteSignerFile,
    RestartSeat,
}

fn get_request_id(process: usize) -> Hash {
    Hash([1 + process as u8; 32])
}

impl LeaseModel {
    fn read_process_clock_us(&self, process: usize, tick: u64) -> u64 {
        let drift_percent = if self.omitted_rule == Some(OmittedRule::BoundedClockDrift) { 2 } else { 1 };
        process as u64 * 1_000_000_000 + tick * (100 * TICK_US).div_ceil(100 + drift_percent)
    }

    fn is_counted(&self, state: &State, process: usize) -> bool {
        state.held_leases[process].find_end_us(self.read_process_clock_us(process, state.tick)).is_some()
    }

    fn build_request(&self, process: usize, send_tick: u64) -> LeaseRequest {
        let send_us = self.read_process_clock_us(process, send_tick);
        LeaseRequest { request_id: get_request_id(process), send_us, needs_statements: false }
    }

    fn record_grant(&self, state: &mut State, process: usize, mut request: LeaseRequest, extension: LeaseExtension) {
        let now_us = self.read_process_clock_us(process, state.tick);
        if self.omitted_rule == Some(OmittedRule::CountFromSending) {
            request.send_us = now_us;
        }
        state.held_leases[process].record_grant(now_us, &request, extension);
        state.grant_count += 1;
    }
}

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            tick: 0,
            table: LeaseTable::new(LEASE_US),
            stored_extension: LeaseExtension::NONE,
            restart_count: 0,
            grant_count: 0,
            held_leases: [HeldLease::new(LEASE_US); 2],
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.tick < self.tick_count).then_some(Action::AdvanceTime));
        if state.grant_count == self.max_grant_count {
            return;
        }
        actions.extend((state.restart_count < 2).then_some(Action::RestartSeat));
        actions.extend([0, 1].map(|process| Action::RelayedRequest { process }));
        actions.push(Action::WriteSignerFile);
        for process in 0..2 {
            for send_tick in state.tick.saturating_sub(self.max_delay_tick_count)..=state.tick {
                actions.extend(self.extensions.iter().map(|&extension| Action::Request {
                    process,
                    send_tick,
                    extension,
                }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, now_us) = (previous.clone(), previous.tick * TICK_US);
        let is_omitted = |rule| self.omitted_rule == Some(rule);
        match action {
            Action::AdvanceTime => state.tick += 1,
            Action::Request { process, send_tick, extension } => {
                let request = self.build_request(process, send_tick);
                let stored_extension = if is_omitted(OmittedRule::StoreBeforeExtending) {
                    LeaseExtension::MAX
                } else {
                    state.stored_extension
                };
                if let Some(extension) =
                    state.table.grant_lease(now_us, VOTE_KEY, &request, extension, stored_extension)
                {
                    self.record_grant(&mut state, process, request, extension);
                } else {
                    // An expired request adds a clock sample.
                    state.grant_count += u8::from(state.table != previous.table);
                }
            }
            Action::RelayedRequest { process } => {
                if state.table.grant_relayed_lease(now_us, VOTE_KEY, &get_request_id(process)) {
                    self.record_grant(
                        &mut state,
                        process,
                        self.build_request(process, previous.tick),
                        LeaseExtension::NONE,
                    );
                }
            }
            Action::WriteSignerFile => state.stored_extension = state.table.get_max_extension(now_us),
            Action::RestartSeat => {
                state.restart_count += 1;
                state.table = match is_omitted(OmittedRule::WaitAfterRestart) {
                    true => LeaseTable::new(LEASE_US),
                    false => LeaseTable::new_after_restart(LEASE_US, now_us, state.stored_extension),
                };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY_PROPERTY, |model: &Self, state| {
                !(model.is_counted(state, 0) && model.is_counted(state, 1))
            }),
            Property::sometimes("the lease passes to the second process", |model: &Self, state: &State| {
                state.held_leases[0].find_end_us(0).is_some() && model.is_counted(state, 1)
            }),
        ]
    }
}

const ORDINARY: LeaseModel = LeaseModel {
    tick_count: 6,
    max_grant_count: 4,
    max_delay_tick_count: 3,
    extensions: &[LeaseExtension::NONE],
    omitted_rule: None,
};
const EXTENDED: LeaseModel = LeaseModel {
    tick_count: 6,
    max_grant_count: 3,
    max_delay_tick_count: 2,
    extensions: &[LeaseExtension::NONE, LeaseExtension(1), LeaseExtension(3)],
    ..ORDINARY
};

#[test]
fn seat_leases_a_key_to_one_process_across_delays_restarts_and_extensions() {
    for model in [ORDINARY, EXTENDED] {
        assert_eq!(find_counterexample(model), None);
    }
}

#[test]
fn exclusion_needs_each_lease_rule() {
    for (model, omitted_rule) in [
        (ORDINARY, OmittedRule::CountFromSending),
        (ORDINARY, OmittedRule::WaitAfterRestart),
        (ORDINARY, OmittedRule::BoundedClockDrift),
        (EXTENDED, OmittedRule::StoreBeforeExtending),
    ] {
        let steps = find_counterexample(LeaseModel { omitted_rule: Some(omitted_rule), ..model });
        println!("without {omitted_rule:?}: {steps:?}");
        assert!(steps.is_some(), "{omitted_rule:?}");
    }
}
