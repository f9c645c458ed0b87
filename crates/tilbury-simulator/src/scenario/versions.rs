//! The protocol versions of random scenarios.

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tilbury_types::{
    LATEST_PROTOCOL_VERSION, PROTOCOL_VERSION_2, PROTOCOL_VERSION_3, PROTOCOL_VERSION_5, ProtocolRules, Term,
    VersionSchedule,
};

use super::Scenario;
use super::generator::create_generator_stream;
use crate::Random;

/// Every node that can join a network executes this version, because peers refuse a release before 0.5.0.
const UNIVERSAL_VERSION: u16 = PROTOCOL_VERSION_5;

impl Scenario {
    /// Draws the first and the scheduled protocol version. Its separate stream changes no other draw.
    pub(super) fn draw_versions(&mut self) {
        let random = &mut create_named_stream(self.seed, b"protocol");
        match random.random_range(0..100) {
            // New chains run the latest version.
            0..80 => {}
            // Existing chains switch to it while some nodes run the previous release.
            80..90 => {
                self.protocol_version = LATEST_PROTOCOL_VERSION - 1;
                self.draw_schedule(random, LATEST_PROTOCOL_VERSION);
            }
            90..95 => self.draw_upgrade_from_version_1(random),
            // A chain keeps any earlier version until its authority schedules another.
            _ => self.protocol_version = random.random_range(PROTOCOL_VERSION_2..LATEST_PROTOCOL_VERSION),
        }
        // Half of the runs keep the lighter load, under which blocks can be empty.
        let rules = ProtocolRules::for_version(self.get_first_round_version());
        self.clients.has_compound_transactions = rules.has_compound_transactions && random.random();
    }

    /// Derives the scenario of a regression seed. It has the faults of [`Self::generate`], on a chain of version 1 or 2.
    pub fn generate_for_version_2(seed: u64) -> Self {
        let random = &mut create_generator_stream(seed);
        let mut scenario = Self::draw_without_versions(seed, random);
        scenario.protocol_version = PROTOCOL_VERSION_2;
        if random.random_ratio(1, 6) {
            scenario.draw_upgrade_from_version_1(random);
            return scenario;
        }
        let random = &mut create_named_stream(seed, b"versions");
        if random.random_ratio(1, 12) {
            scenario.draw_schedule(random, PROTOCOL_VERSION_3);
        }
        scenario
    }

    /// Derives the scenario of a regression seed of `version`, which is 4 or 5. Half of the scenarios of
    /// [`Self::generate_for_version_2`] without an upgrade move to it. A quarter of those switch to it from version 3.
    pub fn generate_for_version(seed: u64, version: u16) -> Self {
        let mut scenario = Self::generate_for_version_2(seed);
        let random = &mut create_named_stream(seed, b"version4");
        if scenario.version_1_slot_count.is_none() && scenario.version_schedule.is_none() && random.random() {
            scenario.clients.has_compound_transactions = true;
            scenario.protocol_version = version;
            if random.random_ratio(1, 4) {
                scenario.protocol_version = PROTOCOL_VERSION_3;
                scenario.draw_schedule(random, version);
            }
        }
        scenario
    }

    fn draw_upgrade_from_version_1(&mut self, random: &mut Random) {
        self.version_1_slot_count = Some(random.random_range(0..2 * self.parameters.epoch_length));
        // The old chain can already have passed two handoffs.
        self.handoff_count += 2;
    }

    /// Schedules `version`. Fewer than a third of the seats lack it, and any other nodes.
    fn draw_schedule(&mut self, random: &mut Random, version: u16) {
        let mut seats = self.list_nodes();
        let other_nodes = seats.split_off(self.parameters.seat_count.into());
        seats.shuffle(random);
        self.upgraded_nodes = seats.split_off(random.random_range(0..seats.len().div_ceil(3)));
        self.upgraded_nodes.extend(other_nodes.into_iter().filter(|_| random.random_ratio(1, 3)));
        self.version_schedule = Some(VersionSchedule { version, term: Term(random.random_range(1..=2)) });
        if version <= UNIVERSAL_VERSION {
            self.upgraded_nodes = self.list_nodes();
        }
    }
}

fn create_named_stream(seed: u64, name: &[u8; 8]) -> Random {
    Random::seed_from_u64(seed ^ u64::from_le_bytes(*name))
}
