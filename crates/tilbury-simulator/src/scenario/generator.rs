//! Random scenarios.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tilbury_types::{Height, Stake, Term};

use super::{
    BASE_STAKE, DamagedFiles, Direction, DiskDamage, FalseClaim, Fault, FaultKind, MessageKind, Scenario, Strategy,
    Timing, Trigger,
};
use crate::Random;

const STRATEGIES: [Strategy; 10] = [
    Strategy::Withhold,
    Strategy::ReleaseLate,
    Strategy::Twins,
    Strategy::WithholdBatches,
    Strategy::Equivocate,
    Strategy::Forge,
    Strategy::Forge,
    Strategy::Forge,
    Strategy::Prolong,
    Strategy::SplitVotes,
];
const DAMAGED_FILES: [DamagedFiles; 4] =
    [DamagedFiles::All, DamagedFiles::All, DamagedFiles::Log, DamagedFiles::Signer];

impl Scenario {
    /// Derives a scenario from `seed`. Most run the latest protocol version.
    pub fn generate(seed: u64) -> Self {
        let mut scenario = Self::draw_without_versions(seed, &mut create_generator_stream(seed));
        scenario.draw_versions();
        scenario
    }

    /// Draws every choice but the protocol versions. A change to these draws changes the scenario of each regression seed.
    pub(super) fn draw_without_versions(seed: u64, random: &mut Random) -> Self {
        let seat_count = draw_seat_count(random);
        let mut scenario = Self::new(seed, seat_count);
        scenario.parameters.switch_delay = random.random_range(2..=4);
        scenario.parameters.epoch_length = scenario.parameters.switch_delay + random.random_range(6..=10);
        scenario.swap_count = random.random_range(1..=seat_count / 3).max(random.random_range(1..=seat_count / 3));
        scenario.stakes = draw_stakes(random, seat_count + scenario.swap_count);
        scenario.timing = draw_timing(random);
        scenario.certificate_sample_interval = if random.random_ratio(1, 32) { 1 } else { 32 };
        // Nodes then prune their blocks, so that a node which falls behind needs a snapshot.
        if random.random_ratio(1, 6) {
            scenario.snapshot_interval_blocks = 4;
        }

        let mut faulty_validators = draw_faulty_validators(random, &scenario);
        let byzantine_count = match random.random_range(0..4) {
            0 => 0,
            1 => random.random_range(0..=faulty_validators.len()),
            _ => faulty_validators.len() * usize::from(random.random_ratio(3, 4)),
        };
        let damaged_validators = faulty_validators.split_off(byzantine_count);
        let common_strategy = random.random_ratio(2, 3).then(|| draw_item(random, &STRATEGIES));
        for validator in faulty_validators {
            let strategy = common_strategy.unwrap_or_else(|| draw_item(random, &STRATEGIES));
            scenario.byzantine_validators.push((validator, strategy));
            scenario.permanent_validators.extend(random.random_ratio(3, 4).then_some(validator));
        }
        let fault_count = random.random_range(0..=5);
        scenario.faults = (0..fault_count).map(|_| draw_fault(random, &scenario, &damaged_validators)).collect();
        // A Byzantine newcomer. The adversary gives up keys if its share of an elected set would reach a third.
        if let Some(strategy) = common_strategy.filter(|_| random.random_ratio(1, 8)) {
            scenario.byzantine_validators.push((seat_count, strategy));
        }
        scenario.false_sources = draw_false_sources(&scenario);
        let timing = &scenario.timing;
        let is_local = timing.round_trips_ms == [[2]] && timing.vote_delay_ms == 0 && timing.clock_skew_ms == 0;
        if is_local && timing.jitter_ms <= 5 && random.random() {
            scenario.parameters.slot_duration_ms = 250;
        }
        if random.random_ratio(1, 3) {
            let fault = draw_gray_failure(random, &scenario);
            scenario.faults.push(fault);
        }
        scenario
    }
}

/// Returns the stream from which the scenario of `seed` is drawn. The run itself uses the stream of `seed`.
pub(super) fn create_generator_stream(seed: u64) -> Random {
    Random::seed_from_u64(!seed)
}

/// Makes the Byzantine validators of every second scenario false sources. Its separate stream changes no other draw.
fn draw_false_sources(scenario: &Scenario) -> Vec<(usize, FalseClaim)> {
    let random = &mut Random::seed_from_u64(!scenario.seed.rotate_left(32));
    let source_count = if random.random() { scenario.byzantine_validators.len() } else { 0 };
    let validators = scenario.byzantine_validators.iter().take(source_count);
    validators.map(|(validator, _)| (*validator, draw_item(random, &FalseClaim::ALL))).collect()
}

fn draw_item<T: Copy>(random: &mut Random, items: &[T]) -> T {
    *items.choose(random).expect("items is not empty")
}

/// The cost of a run grows with the square of the seat count, so most runs are small.
fn draw_seat_count(random: &mut Random) -> usize {
    match random.random_range(0..200) {
        0 => 45,
        1 => random.random_range(21..=44),
        2..12 => random.random_range(11..=20),
        12..80 => random.random_range(7..=10),
        _ => random.random_range(4..=6),
    }
}

/// Returns equal stakes, or multiples of the base stake with a Zipf distribution.
fn draw_stakes(random: &mut Random, validator_count: usize) -> Vec<Stake> {
    let max_multiple: u64 = draw_item(random, &[1, 1, 3, 12]);
    let compute_stake = |rank: u64| Stake(BASE_STAKE.0 * (max_multiple / rank).max(1));
    let mut stakes: Vec<Stake> = (1..=validator_count as u64).map(compute_stake).collect();
    stakes.shuffle(random);
    stakes
}

fn draw_timing(random: &mut Random) -> Timing {
    let reference = Timing::build_reference();
    Timing {
        round_trips_ms: match random.random_range(0..4) {
            0 => vec![vec![2]],
            1 => vec![vec![random.random_range(20..=300)]],
            _ => reference.round_trips_ms.clone(),
        },
        jitter_ms: draw_item(random, &[0, 5, 30]),
        vote_delay_ms: draw_item(random, &[0, 0, 0, 200]),
        execution_ms: 1..=draw_item(random, &[5, 60]),
        sync_ms: 1..=draw_item(random, &[2, 20]),
        clock_skew_ms: draw_item(random, &[0, 50]),
        ..reference
    }
}

/// Returns as many seated validators as stay below a third of the first set. Half of the time they are consecutive.
fn draw_faulty_validators(random: &mut Random, scenario: &Scenario) -> Vec<usize> {
    let seat_count = usize::from(scenario.parameters.seat_count);
    let mut validators: Vec<usize> = (0..seat_count).collect();
    match random.random() {
        true => validators.shuffle(random),
        false => validators.rotate_left(random.random_range(0..seat_count)),
    }
    let total_stake: u64 = scenario.stakes[..seat_count].iter().map(|stake| stake.0).sum();
    let mut faulty_stake = 0;
    validators.retain(|validator| {
        let is_below_third = 3 * (faulty_stake + scenario.stakes[*validator].0) < total_stake;
        faulty_stake += if is_below_third { scenario.stakes[*validator].0 } else { 0 };
        is_below_third
    });
    validators
}

fn draw_fault(random: &mut Random, scenario: &Scenario, damaged_validators: &[usize]) -> Fault {
    let mut nodes = scenario.list_nodes();
    let node_count = nodes.len();
    nodes.shuffle(random);
    let kind = draw_fault_kind(random, !damaged_validators.is_empty());
    match kind {
        FaultKind::Crash(DiskDamage::Wipe(_) | DiskDamage::Rollback(_)) => {
            nodes = damaged_validators.to_vec();
            nodes.shuffle(random);
            nodes.truncate(random.random_range(1..=nodes.len()));
        }
        FaultKind::SelectiveLoss(_) if random.random_ratio(2, 3) => {}
        FaultKind::Crash(_) | FaultKind::Loss(_) | FaultKind::Delay(_) if random.random_ratio(2, 5) => {}
        _ => {
            let max_count = draw_item(random, &[1, node_count / 3, node_count / 2, 2 * node_count / 3]);
            nodes.truncate(random.random_range(max_count.div_ceil(2)..=max_count));
        }
    }
    nodes.sort_unstable();
    let (trigger, delay_ms) = draw_trigger(random, scenario);
    let max_duration_ms = draw_item(random, &[500, 2000, 2000, 5000, 5000, 12_000]);
    Fault { trigger, delay_ms, duration_ms: Some(random.random_range(50..=max_duration_ms)), nodes, kind }
}

fn draw_fault_kind(random: &mut Random, is_damage_allowed: bool) -> FaultKind {
    match random.random_range(0..if is_damage_allowed { 22 } else { 18 }) {
        0 | 1 => FaultKind::Partition(Direction::Both),
        2 => FaultKind::Partition(Direction::Inbound),
        3 => FaultKind::Partition(Direction::Outbound),
        4 => FaultKind::BufferedPartition,
        5 => FaultKind::FlappingPartition(random.random_range(100..=1500)),
        6 => FaultKind::Loss(random.random_range(5..=70)),
        7 | 8 => FaultKind::Delay(random.random_range(200..=3000)),
        9 => FaultKind::Pause,
        10 => FaultKind::ClockOffset(draw_item(random, &[300, 1500, 6000]) * random.random_range(-100..=100) / 100),
        11 => FaultKind::SlowDisk(random.random_range(100..=2000)),
        12..15 => FaultKind::Crash(DiskDamage::None),
        15..18 => FaultKind::SelectiveLoss(random.random_range(15..=70)),
        18 | 19 => FaultKind::Crash(DiskDamage::Wipe(draw_item(random, &DAMAGED_FILES))),
        _ => FaultKind::Crash(DiskDamage::Rollback(draw_item(random, &DAMAGED_FILES))),
    }
}

/// Returns a fault that leaves up to half of the nodes running and sending statuses, but slow or incomplete.
fn draw_gray_failure(random: &mut Random, scenario: &Scenario) -> Fault {
    let mut nodes = scenario.list_nodes();
    nodes.shuffle(random);
    nodes.truncate(random.random_range(1..=nodes.len() / 2));
    nodes.sort_unstable();
    let kind = match random.random_range(0..11) {
        0 => FaultKind::WithholdProposals,
        1 => FaultKind::DelayProposals(random.random_range(100..=1500)),
        2 => FaultKind::DelayMessages(random.random_range(100..=1500)),
        3 => FaultKind::DelayFsync(random.random_range(100..=1500)),
        4 => FaultKind::LimitUpload(1),
        5 => FaultKind::LimitDownload(1),
        6 => FaultKind::SlowCpu(random.random_range(2..=30)),
        7 => FaultKind::PacketLoss(random.random_range(1..=10)),
        8 => FaultKind::BlockUdp,
        9 => FaultKind::SendBatchesToProposerOnly,
        _ => FaultKind::DropMessages(MessageKind::Gossip, Direction::Inbound),
    };
    let (trigger, delay_ms) = draw_trigger(random, scenario);
    Fault { trigger, delay_ms, duration_ms: Some(random.random_range(1000..=10_000)), nodes, kind }
}

/// Two thirds of the faults start at a handoff.
fn draw_trigger(random: &mut Random, scenario: &Scenario) -> (Trigger, u64) {
    let parameters = &scenario.parameters;
    let term = Term(random.random_range(1..=scenario.handoff_count));
    let root_height = parameters.get_root_height(term).0;
    let height = match random.random_range(0..6) {
        0 => {
            let count = random.random_range(1..=usize::from(parameters.seat_count));
            return (Trigger::Votes { term, count }, draw_item(random, &[0, 0, 20, 100]));
        }
        1..4 => random.random_range(root_height - 2..=root_height + 2),
        _ => random.random_range(1..=root_height),
    };
    (Trigger::Proposal(Height(height)), random.random_range(0..parameters.slot_duration_ms))
}
