//! The transfers of one load shard, in the order of their intended send times.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Exp1, Zipf};
use tilbury_types::ResultCode;

use crate::label::TransferLabel;
use crate::plan::{BRIDGE_ACCOUNT, MAX_DEFAULT_SUPPLY, Plan, compute_replay_hash, read_replay_file};

/// In every period of this length, one interval of `BURST_LENGTH_US` has `BURST_FACTOR` times the rate of the rest.
const BURST_PERIOD_US: u64 = 5_000_000;
const BURST_LENGTH_US: u64 = 250_000;
const BURST_FACTOR: f64 = 2.0;
const ZIPF_EXPONENT: f64 = 1.0;
const BRIDGE_PROBABILITY: f64 = 0.01;
const RETRY_PROBABILITY: f64 = 0.01;
const OVERDRAFT_PROBABILITY: f64 = 0.002;
const MAX_RETRY_DELAY_US: u64 = 3_000_000;
const MAX_AMOUNT: u64 = 10_000;
/// The popularity rank of terminal 0. The terminal processes get steady traffic, but not the hottest lanes.
const FIRST_TERMINAL_RANK: u32 = 10;

/// One transfer before it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlannedTransfer {
    pub(crate) label: TransferLabel,
    pub(crate) sender: u32,
    pub(crate) recipient: u32,
    pub(crate) amount: u64,
    /// The code of its receipt, if that does not depend on the order of execution.
    pub(crate) expected_code: Option<ResultCode>,
    /// The times at which the payer sends the same bytes to another gateway.
    pub(crate) retry_times_us: Vec<u64>,
}

/// Returns the transfers of shard `shard_index` of `plan`.
pub(crate) fn plan_transfers(
    plan: &Plan,
    shard_index: u32,
) -> Result<impl Iterator<Item = PlannedTransfer> + Send + use<>> {
    let regular: Box<dyn Iterator<Item = PlannedTransfer> + Send> = match &plan.workload.transfers {
        Some(path) => Box::new(plan_replay(plan, path, shard_index)?.into_iter()),
        None => Box::new(Generator::new(plan, shard_index)),
    };
    let mut burst_generator = Generator::new(plan, plan.load_shard_count);
    let (label, sender) =
        (TransferLabel { is_burst: true, at_us: plan.workload.burst_at_ms * 1000 }, plan.cluster.options.accounts - 1);
    let burst_count = if shard_index == 0 { plan.workload.burst_transfers } else { 0 };
    let burst = (0..burst_count).map(move |_| burst_generator.draw_payment(label, sender));
    let (mut regular, mut burst) = (regular.peekable(), burst.peekable());
    Ok(std::iter::from_fn(move || {
        regular
            .next_if(|transfer| transfer.label.at_us < label.at_us)
            .or_else(|| burst.next())
            .or_else(|| regular.next())
    }))
}

fn plan_replay(plan: &Plan, path: &Path, shard_index: u32) -> Result<Vec<PlannedTransfer>> {
    let (rows, shard_count) = (read_replay_file(path)?, plan.load_shard_count);
    ensure!(plan.replay_hash == Some(compute_replay_hash(&rows)), "{} has other rows than the plan's", path.display());
    let mut transfers: Vec<Option<PlannedTransfer>> = Vec::new();
    for row in rows {
        let at_us = row.at_ms * 1000;
        if let Some(original) = row.original_index.and_then(|index| transfers[index].as_mut()) {
            original.retry_times_us.push(at_us);
        }
        transfers.push((row.original_index.is_none() && row.from % shard_count == shard_index).then(|| {
            PlannedTransfer {
                label: TransferLabel { is_burst: false, at_us },
                sender: row.from,
                recipient: row.to,
                amount: row.amount,
                expected_code: None,
                retry_times_us: Vec::new(),
            }
        }));
    }
    Ok(transfers.into_iter().flatten().collect())
}

/// Poisson arrivals with bursts. All shards have their bursts at the same times.
struct Generator {
    plan: Plan,
    random_source: Xoshiro256PlusPlus,
    sender_ranks: Zipf<f64>,
    terminal_ranks: Zipf<f64>,
    /// The stream keeps the senders whose account has this remainder and divisor.
    sender_class: (u32, u32),
    time_us: f64,
}

impl Generator {
    fn new(plan: &Plan, stream_index: u32) -> Self {
        let build_zipf = |count: u32| Zipf::new(count.max(1).into(), ZIPF_EXPONENT).expect("count is positive");
        // A shard on a machine of one region sends the transfers of that region's payers only.
        let class_count = plan.cluster.regions.get_external_count() as u32;
        Self {
            plan: plan.clone(),
            random_source: Xoshiro256PlusPlus::seed_from_u64(plan.seed ^ (u64::from(stream_index + 1) << 48)),
            // Neither the bridge's account nor the last one, which sends `--burst-transfers`, is a regular sender.
            sender_ranks: build_zipf(plan.cluster.options.accounts - 2),
            terminal_ranks: build_zipf(plan.workload.terminals),
            sender_class: (stream_index % class_count, class_count),
            time_us: 0.0,
        }
    }

    fn is_in_burst(&self, time_us: u64) -> bool {
        let mut random_source =
            Xoshiro256PlusPlus::seed_from_u64(self.plan.seed.wrapping_add(time_us / BURST_PERIOD_US));
        let burst_start_us = random_source.random_range(0..BURST_PERIOD_US - BURST_LENGTH_US);
        (burst_start_us..burst_start_us + BURST_LENGTH_US).contains(&(time_us % BURST_PERIOD_US))
    }

    /// Draws arrivals at the rate of a burst of the busiest phase, and drops a share of those at other times.
    fn draw_arrival_us(&mut self) -> Option<u64> {
        let burst_share = BURST_LENGTH_US as f64 / BURST_PERIOD_US as f64;
        let peak_rate = f64::from(self.plan.workload.get_peak_rate());
        let mean_rate = peak_rate / f64::from(self.plan.load_shard_count / self.sender_class.1);
        let burst_rate = mean_rate * BURST_FACTOR / (1.0 + (BURST_FACTOR - 1.0) * burst_share);
        loop {
            let unit_gap: f64 = Exp1.sample(&mut self.random_source);
            self.time_us += unit_gap * 1e6 / burst_rate;
            let time_us = Some(self.time_us as u64).filter(|time_us| *time_us < self.plan.duration_ms * 1000)?;
            let phase_share = f64::from(self.plan.workload.get_rate_at(time_us / 1_000_000)) / peak_rate;
            // A probability of 1 consumes no random number.
            if self.random_source.random_bool(phase_share / if self.is_in_burst(time_us) { 1.0 } else { BURST_FACTOR })
            {
                return Some(time_us);
            }
        }
    }

    fn draw_payment(&mut self, label: TransferLabel, sender: u32) -> PlannedTransfer {
        let terminal_count = self.plan.workload.terminals;
        let recipient = if terminal_count == 0 || self.random_source.random_bool(BRIDGE_PROBABILITY) {
            BRIDGE_ACCOUNT
        } else {
            let rank = self.terminal_ranks.sample(&mut self.random_source) as i64;
            let terminal_index = (rank - i64::from(FIRST_TERMINAL_RANK)).rem_euclid(terminal_count.into());
            self.plan.get_terminal_account(terminal_index as u32)
        };
        let amount = self.random_source.random_range(1..=MAX_AMOUNT);
        let expected_code = self.plan.cluster.options.initial_balance.is_none().then_some(ResultCode::SUCCESS);
        PlannedTransfer { label, sender, recipient, amount, expected_code, retry_times_us: Vec::new() }
    }
}

impl Iterator for Generator {
    type Item = PlannedTransfer;

    fn next(&mut self) -> Option<PlannedTransfer> {
        let (at_us, sender) = loop {
            let (at_us, sender) = (self.draw_arrival_us()?, self.sender_ranks.sample(&mut self.random_source) as u32);
            if sender % self.sender_class.1 == self.sender_class.0 {
                break (at_us, sender);
            }
        };
        let mut transfer = self.draw_payment(TransferLabel { is_burst: false, at_us }, sender);
        if self.random_source.random_bool(OVERDRAFT_PROBABILITY) {
            transfer.amount = MAX_DEFAULT_SUPPLY + 1;
            transfer.expected_code = transfer.expected_code.and(Some(ResultCode::INSUFFICIENT_FUNDS));
        }
        if self.random_source.random_bool(RETRY_PROBABILITY) {
            transfer.retry_times_us.push(at_us + self.random_source.random_range(0..MAX_RETRY_DELAY_US));
        }
        Some(transfer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::build_test_plan;

    fn list_transfers(arguments: &[&str], shard_index: u32) -> Vec<PlannedTransfer> {
        plan_transfers(&build_test_plan(arguments), shard_index).unwrap().collect()
    }

    #[test]
    fn shards_add_up_to_the_rate_and_repeat_with_the_seed() {
        let arguments = ["--rate", "10000", "--duration-s", "20", "--load-shards", "2"];
        let shards = [list_transfers(&arguments, 0), list_transfers(&arguments, 1)];
        assert_eq!(shards[0], list_transfers(&arguments, 0));
        assert_ne!(shards[0], shards[1]);
        assert!(shards[0].is_sorted_by_key(|transfer| transfer.label.at_us));
        // The standard deviation of the count is 447.
        assert!((shards[0].len() + shards[1].len()).abs_diff(200_000) < 2000);
    }

    #[test]
    fn rate_follows_the_schedule() {
        let transfers =
            list_transfers(&["--rate", "2000", "--duration-s", "20", "--rate-schedule", "5:8000,10:0,15:4000"], 0);
        let count_phase = |index| transfers.iter().filter(|transfer| transfer.label.at_us / 5_000_000 == index).count();
        // The standard deviation of a count is at most 200.
        assert_eq!([0, 1, 2, 3].map(|index| (count_phase(index) + 1000) / 2000), [5, 20, 0, 10]);
    }

    #[test]
    fn traffic_is_uneven_and_has_every_kind_of_transfer() {
        let transfers = list_transfers(&["--rate", "10000", "--duration-s", "10"], 0);
        let get_percent = |matches: &dyn Fn(&PlannedTransfer) -> bool| {
            (transfers.iter().filter(|transfer| matches(transfer)).count() as f64 * 100.0 / transfers.len() as f64)
                .round()
        };
        assert_eq!(get_percent(&|transfer| transfer.sender == 1), 19.0);
        assert_eq!(get_percent(&|transfer| transfer.recipient == 42), 22.0);
        assert_eq!(get_percent(&|transfer| transfer.recipient == BRIDGE_ACCOUNT), 1.0);
        assert_eq!(get_percent(&|transfer| !transfer.retry_times_us.is_empty()), 1.0);
        assert!(transfers.iter().any(|transfer| transfer.expected_code == Some(ResultCode::INSUFFICIENT_FUNDS)));
    }

    #[test]
    fn burst_of_one_sender_is_merged_in_time_order() {
        let transfers = list_transfers(&["--duration-s", "2", "--burst-transfers", "500", "--burst-at-ms", "1000"], 0);
        assert!(transfers.is_sorted_by_key(|transfer| transfer.label.at_us));
        assert!(transfers.iter().all(|transfer| transfer.label.is_burst == (transfer.sender == 99)));
        assert_eq!(transfers.iter().filter(|transfer| transfer.label.is_burst).count(), 500);
    }
}
