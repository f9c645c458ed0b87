//! The state of one run, and its event loop.

use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use tilbury_types::{ChainId, Genesis, Term, fixtures};

use crate::adversary::Adversary;
use crate::block_store::BlockStore;
use crate::checks::{CheckResult, FinalChain, LightClients, Liveness, StatementRecord};
use crate::cluster::event::{Event, EventQueue};
use crate::cluster::faults::FaultState;
use crate::cluster::node::Node;
use crate::keys::{IndexedSet, get_registration};
use crate::workload::{ACCOUNT_COUNT, STANDBY_STAKE, Workload};
use crate::{EventLog, GENESIS_TIME_MS, Random, Report, Scenario, Strategy};

/// Time between the periodic checks.
pub(crate) const TICK_INTERVAL_MS: u64 = 25;
/// Time from the start of the nodes to the genesis time. It covers the wait of a starting validator.
const STARTUP_MS: u64 = 4500;

pub(crate) struct Simulation<'scenario, 'log> {
    pub(crate) scenario: &'scenario Scenario,
    pub(crate) log: Option<EventLog<'log>>,
    pub(crate) genesis: Genesis,
    pub(crate) chain_id: ChainId,
    pub(crate) random: Random,
    pub(crate) queue: EventQueue,
    pub(crate) nodes: Vec<Node>,
    pub(crate) store: BlockStore,
    /// The first set and every set that an election chose on any fork.
    pub(crate) elected_sets: Vec<Rc<IndexedSet>>,
    pub(crate) faults: FaultState,
    pub(crate) adversary: Adversary,
    pub(crate) workload: Workload,
    pub(crate) final_chain: FinalChain,
    pub(crate) statements: StatementRecord,
    pub(crate) liveness: Liveness,
    pub(crate) light_clients: LightClients,
    pub(crate) report: Report,
}

impl<'scenario, 'log> Simulation<'scenario, 'log> {
    pub(crate) fn new(scenario: &'scenario Scenario, log: Option<EventLog<'log>>) -> Self {
        let seat_count = usize::from(scenario.parameters.seat_count);
        let registrations = (scenario.stakes.iter().enumerate()).map(|(validator, stake)| {
            get_registration(validator, if validator < seat_count { *stake } else { STANDBY_STAKE })
        });
        let (genesis, allocations) =
            fixtures::build_genesis_with_validators(scenario.parameters, registrations.collect(), ACCOUNT_COUNT);
        let mut random = Random::seed_from_u64(scenario.seed);
        let twins = scenario.byzantine_validators.iter().filter(|(_, strategy)| *strategy == Strategy::Twins);
        let skew_ms = scenario.timing.clock_skew_ms;
        let nodes: Vec<Node> = ((0..scenario.stakes.len()).map(Some))
            .chain(vec![None; scenario.gateway_count])
            .chain(twins.map(|(validator, _)| Some(*validator)))
            .map(|validator| Node::new(validator, random.random_range(-skew_ms..=skew_ms)))
            .collect();
        let (store, final_chain) = (BlockStore::new(&genesis), FinalChain::new(&genesis, &allocations));
        Self {
            scenario,
            log,
            chain_id: genesis.compute_chain_id(),
            random,
            queue: EventQueue::new(GENESIS_TIME_MS - STARTUP_MS),
            elected_sets: vec![store.get_block(&final_chain.get_tip().hash).child_set.clone()],
            store,
            faults: FaultState::default(),
            adversary: Adversary::new(scenario),
            workload: Workload::new(scenario),
            final_chain,
            statements: StatementRecord::default(),
            liveness: Liveness::new(nodes.len()),
            light_clients: LightClients::new(&genesis),
            report: Report::default(),
            nodes,
            genesis,
        }
    }

    pub(crate) fn get_now_ms(&self) -> u64 {
        self.queue.get_now_ms()
    }

    /// Runs until all faults have ended, every honest node has recovered and enough handoffs are final.
    pub(crate) fn run_to_completion(&mut self) -> CheckResult {
        (0..self.nodes.len()).for_each(|node| self.start_process(node));
        self.queue.schedule_event(0, Event::Tick);
        self.queue.schedule_event(STARTUP_MS, Event::Submission);
        self.queue.schedule_event(STARTUP_MS + self.scenario.parameters.slot_duration_ms, Event::SlotStart);
        loop {
            match self.queue.pop_event().expect("a tick is always scheduled") {
                Event::Process(id, event) => self.handle_process_event(id, event)?,
                Event::FaultStart(index) => self.start_fault(index),
                Event::FaultEnd(index) => self.end_fault(index)?,
                Event::Submission => self.submit_transfers()?,
                Event::SlotStart => {
                    self.queue.schedule_event(self.scenario.parameters.slot_duration_ms, Event::SlotStart);
                    self.start_adversary_slot()?;
                    self.submit_staking_transactions()?;
                    self.recover_fenced_signers();
                }
                Event::Tick => {
                    self.queue.schedule_event(TICK_INTERVAL_MS, Event::Tick);
                    self.check_liveness()?;
                    if self.is_recovered() {
                        self.finish_light_clients()?;
                        self.complete_report();
                        return Ok(());
                    }
                }
            }
        }
    }

    pub(crate) fn record_elected_set(&mut self, set: &Rc<IndexedSet>) {
        if !self.elected_sets.iter().any(|known| Rc::ptr_eq(known, set)) {
            let stakes = set.set.get_seats().iter().map(|seat| seat.stake.0);
            self.log_event(format_args!("elected {:?}", Vec::from_iter(set.validators.iter().zip(stakes))));
            self.elected_sets.push(set.clone());
        }
    }

    /// Returns the set of `term` on the final chain, or the latest elected set if that election is not final.
    pub(crate) fn get_final_set(&self, term: Term) -> &Rc<IndexedSet> {
        let height = self.store.parameters.get_election_height(term).previous().unwrap_or_default();
        let block = self.final_chain.get_block(height.min(self.final_chain.get_tip().height));
        &self.store.get_block(&block.hash).child_elected_set
    }
}
