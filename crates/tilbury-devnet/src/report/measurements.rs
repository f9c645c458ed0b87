//! The merged result files of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tilbury_types::{ChainId, ChainParameters, Height, Seat};

use crate::faults::{FAULT_LOG_SUFFIX, FaultEvent};
use crate::files::{read_compressed, read_json_lines};
use crate::plan::{Plan, ProcessName};
use crate::results::{
    Deliveries, FinalizedRecord, FleetResult, LoadResult, NodeSummary, PartResult, RESULT_EXTENSION, ResourceUsage,
    Violations,
};
use crate::usage::{Usage, UsageSample};

/// What a report does if a load shard or a fleet shard has no result file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingShards {
    /// It fails.
    Refuse,
    /// It gives the figures of the other parts, and leaves the payments unjudged.
    Allow,
}

pub(super) struct Measurements {
    pub(super) parameters: ChainParameters,
    /// The measurement, in Unix microseconds.
    pub(super) period: Range<u64>,
    pub(super) nodes: BTreeMap<ProcessName, NodeSummary>,
    pub(super) usage: BTreeMap<ProcessName, ResourceUsage>,
    pub(super) node_samples: BTreeMap<ProcessName, Vec<UsageSample>>,
    /// The samples of each machine that runs no node.
    pub(super) client_samples: Vec<Vec<UsageSample>>,
    /// Describes the shards that have no result file.
    pub(super) missing_shards: Option<String>,
    pub(super) validator_sets: Vec<Vec<Seat>>,
    pub(super) loads: Vec<LoadResult>,
    pub(super) fleets: Vec<FleetResult>,
    /// Of the fleet, the terminal processes and the bridge.
    pub(super) deliveries: Deliveries,
    /// In time order.
    pub(super) faults: Vec<FaultEvent>,
    /// The earliest finalization of each height on any node.
    pub(super) chain: BTreeMap<Height, FinalizedRecord>,
    pub(super) warnings: Vec<String>,
    pub(super) violations: Violations,
}

impl Measurements {
    /// Returns the measurements of a run of `plan` that has no results.
    pub(super) fn new(plan: &Plan, start_us: u64) -> Self {
        Self {
            parameters: plan.cluster.genesis.parameters,
            period: start_us..start_us + plan.duration_ms * 1000,
            nodes: BTreeMap::new(),
            usage: BTreeMap::new(),
            node_samples: BTreeMap::new(),
            client_samples: Vec::new(),
            missing_shards: None,
            validator_sets: Vec::new(),
            loads: Vec::new(),
            fleets: Vec::new(),
            deliveries: Deliveries::default(),
            faults: Vec::new(),
            chain: BTreeMap::new(),
            warnings: Vec::new(),
            violations: Violations::default(),
        }
    }

    /// Reads every result file and fault log in or below `directories`.
    pub(super) fn read_directories(
        plan: &Plan,
        directories: &[PathBuf],
        missing_shards: MissingShards,
    ) -> Result<Self> {
        let mut measurements = Self::new(plan, plan.get_start_time_ms()? * 1000);
        let (expected_chain_id, mut part_names) = (plan.cluster.genesis.compute_chain_id(), BTreeSet::new());
        for entry in directories.iter().flat_map(walkdir::WalkDir::new) {
            let path = entry.context("cannot list the result files")?.into_path();
            if path.to_string_lossy().ends_with(FAULT_LOG_SUFFIX) {
                measurements.faults.extend(read_json_lines::<FaultEvent>(&path)?);
            } else if path.extension().is_some_and(|extension| extension == RESULT_EXTENSION) {
                let (chain_id, part_name, result): (ChainId, String, PartResult) = read_compressed(&path)?;
                ensure!(chain_id == expected_chain_id, "{} is the result of another plan", path.display());
                ensure!(part_names.insert(part_name), "{} is the second result of its part", path.display());
                measurements.add_result(result);
            }
        }
        measurements.faults.sort_by_key(|event| event.time_us);
        for (kind, count, expected_count) in [
            ("load", measurements.loads.len(), plan.load_shard_count),
            ("fleet", measurements.fleets.len(), plan.fleet_shard_count),
        ] {
            if count != expected_count as usize {
                let message = format!("{count} of {expected_count} {kind} shards have a result file");
                ensure!(missing_shards == MissingShards::Allow, message);
                measurements.missing_shards = Some(message);
            }
        }
        ensure!(
            !measurements.validator_sets.is_empty(),
            "the host {} has no result file",
            plan.cluster.get_lead_host()
        );
        for node in plan.cluster.nodes.iter().filter(|node| !measurements.nodes.contains_key(&node.name)) {
            measurements.warnings.push(format!("{} has no result, and counts as down", node.name));
        }
        Ok(measurements)
    }

    fn add_result(&mut self, result: PartResult) {
        match result {
            PartResult::Host(host) => {
                self.client_samples.extend(host.nodes.is_empty().then_some(host.samples.machine));
                self.node_samples.extend(host.samples.nodes);
                host.nodes.into_iter().for_each(|(name, summary)| self.add_node(name, summary));
                self.usage.extend(host.usage);
                self.validator_sets.extend(host.validator_sets);
                self.deliveries.merge_from(&host.deliveries);
                self.warnings.extend(host.warnings);
                self.violations.merge_from(&host.violations);
            }
            PartResult::Load(load) => {
                self.violations.merge_from(&load.violations);
                self.loads.push(*load);
            }
            PartResult::Fleet(fleet) => {
                self.deliveries.merge_from(&fleet.deliveries);
                self.fleets.push(*fleet);
            }
        }
    }

    pub(super) fn add_node(&mut self, name: ProcessName, summary: NodeSummary) {
        for record in &summary.finalized {
            let earliest = self.chain.entry(record.block.height).or_insert(*record);
            earliest.time_us = earliest.time_us.min(record.time_us);
        }
        self.violations.merge_from(&summary.violations);
        self.nodes.insert(name, summary);
    }

    /// Returns the samples of the node `name` that overlap `period`.
    pub(super) fn get_usage(&self, name: ProcessName, period: &Range<u64>) -> Option<Usage<'_>> {
        Usage::select_samples(self.node_samples.get(&name)?, period)
    }

    /// Returns the Unix time `time_us` as milliseconds since the start of the measurement.
    pub(super) fn get_offset_ms(&self, time_us: u64) -> i64 {
        (time_us as i64 - self.period.start as i64) / 1000
    }

    pub(super) fn get_slot_start_us(&self, record: &FinalizedRecord) -> u64 {
        self.parameters.get_slot_start_ms(record.slot) * 1000
    }

    /// Returns the number of slots that start within `period`.
    pub(super) fn count_slots(&self, period: &Range<u64>) -> u64 {
        let get_first_slot_from = |time_us: u64| self.parameters.get_slot(time_us.div_ceil(1000) - 1).0 + 1;
        get_first_slot_from(period.end) - get_first_slot_from(period.start)
    }

    /// Iterates over the finalized blocks whose slot starts within the measurement.
    pub(super) fn list_measured_blocks(&self) -> impl Iterator<Item = &FinalizedRecord> {
        self.chain.values().filter(|record| self.period.contains(&self.get_slot_start_us(record)))
    }
}
