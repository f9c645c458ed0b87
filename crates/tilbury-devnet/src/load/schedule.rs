//! The transactions of one load shard, in the order of their intended send times.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::{AssetId, ResultCode};

use super::generator::Generator;
use crate::label::{RecipientGroup, TransferClass, TransferLabel};
use crate::plan::{Plan, ReplayRow, SigningTime, compute_replay_hash, read_replay_file};

/// One transaction before it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlannedTransaction {
    /// The intended send time, from the start of the measurement.
    pub(crate) at_us: u64,
    pub(super) sender: u32,
    pub(crate) legs: Vec<PlannedLeg>,
    /// `None` if it has no idempotency key.
    pub(super) key_lifetime: Option<KeyLifetime>,
    /// The times at which the payer sends it again to another gateway.
    pub(super) retry_times_us: Vec<u64>,
    /// Whether the payer asks for a proof once it is final.
    pub(super) has_status_query: bool,
}

/// One payment of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PlannedLeg {
    pub(super) class: TransferClass,
    pub(super) group: RecipientGroup,
    pub(super) kind: LegKind,
    pub(crate) recipient: u32,
    pub(super) asset: AssetId,
    pub(super) amount: u64,
    /// The code of its receipt, if that does not depend on the order of execution.
    pub(crate) expected_code: Option<ResultCode>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LegKind {
    Transfer,
    Invoice,
    ExpiredInvoice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyLifetime {
    /// The key of an order whose ID is a UUIDv7. It lasts ten minutes.
    Timed,
    /// The key of an order with a name.
    Permanent,
}

impl PlannedLeg {
    pub(super) fn new(plan: &Plan, recipient: u32, amount: u64) -> Self {
        let group = plan.get_recipient_group(recipient);
        let (class, kind) = (TransferClass::Regular, LegKind::Transfer);
        Self { class, group, kind, recipient, asset: PAYMENT_ASSET, amount, expected_code: None }
    }
}

impl PlannedTransaction {
    pub(super) fn new(at_us: u64, sender: u32, leg: PlannedLeg) -> Self {
        Self { at_us, sender, legs: vec![leg], key_lifetime: None, retry_times_us: Vec::new(), has_status_query: false }
    }

    pub(super) fn get_label(&self, leg: &PlannedLeg) -> TransferLabel {
        TransferLabel { class: leg.class, group: leg.group, at_us: self.at_us }
    }
}

/// The transactions that the load shards of a plan send through the SDK.
pub(crate) struct Schedule<'a> {
    plan: &'a Plan,
    /// The rows of `--transfers`.
    replay_rows: Option<Vec<ReplayRow>>,
}

impl<'a> Schedule<'a> {
    /// Reads the transfer file of `plan`, if it has one.
    pub(crate) fn load(plan: &'a Plan) -> Result<Self> {
        let Some(path) = &plan.workload.transfers else { return Ok(Self { plan, replay_rows: None }) };
        let rows = read_replay_file(path)?;
        let is_same_file = plan.replay_hash == Some(compute_replay_hash(&rows));
        ensure!(is_same_file, "{} has other rows than the plan's", path.display());
        Ok(Self { plan, replay_rows: Some(rows) })
    }

    /// Returns the transactions of shard `shard_index`.
    pub(crate) fn list_transactions(
        &self,
        shard_index: u32,
    ) -> impl Iterator<Item = PlannedTransaction> + Send + use<> {
        let plan = self.plan;
        let regular: Box<dyn Iterator<Item = PlannedTransaction> + Send> = match self.replay_rows {
            Some(_) => Box::new(self.plan_replay(shard_index).into_values()),
            None => Box::new(Generator::new(plan, shard_index, SigningTime::Live)),
        };
        let mut burst_generator = Generator::new(plan, plan.load_shard_count, SigningTime::Live);
        let (at_us, sender) = (plan.workload.burst_at_ms * 1000, plan.cluster.options.accounts - 1);
        let burst_count = if shard_index == 0 { plan.workload.burst_transfers } else { 0 };
        let burst = (0..burst_count)
            .map(move |_| PlannedTransaction::new(at_us, sender, burst_generator.draw_leg(TransferClass::Burst)));
        let (mut regular, mut burst) = (regular.peekable(), burst.peekable());
        std::iter::from_fn(move || {
            regular.next_if(|planned| planned.at_us < at_us).or_else(|| burst.next()).or_else(|| regular.next())
        })
    }

    /// Returns the distinct senders and recipients of the rows that shard `shard_index` replays.
    pub(super) fn list_replay_accounts(&self, shard_index: u32) -> Vec<u32> {
        let accounts = self.iterate_rows(shard_index).flat_map(|(_, row)| [row.from, row.to]);
        HashSet::<u32>::from_iter(accounts).into_iter().collect()
    }

    /// Iterates over the rows of shard `shard_index`, each with its index in the file. One shard has all rows of a
    /// sender, which keeps their order.
    fn iterate_rows(&self, shard_index: u32) -> impl Iterator<Item = (usize, &ReplayRow)> {
        let rows = self.replay_rows.iter().flatten().enumerate();
        rows.filter(move |(_, row)| row.from % self.plan.load_shard_count == shard_index)
    }

    /// Returns the transfers of shard `shard_index` by the index of their first row.
    fn plan_replay(&self, shard_index: u32) -> BTreeMap<usize, PlannedTransaction> {
        let mut transfers = BTreeMap::new();
        for (row_index, row) in self.iterate_rows(shard_index) {
            let at_us = row.at_ms * 1000;
            transfers
                .entry(row.original_index.unwrap_or(row_index))
                .and_modify(|original: &mut PlannedTransaction| original.retry_times_us.push(at_us))
                .or_insert_with(|| {
                    PlannedTransaction::new(at_us, row.from, PlannedLeg::new(self.plan, row.to, row.amount))
                });
        }
        transfers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::generator::FIRST_NEW_ACCOUNT;
    use crate::plan::{BRIDGE_ACCOUNT, build_test_plan};

    fn list_transfers(arguments: &[&str], shard_index: u32) -> Vec<PlannedTransaction> {
        Schedule::load(&build_test_plan(arguments)).unwrap().list_transactions(shard_index).collect()
    }

    #[test]
    fn shards_add_up_to_the_rate_and_repeat_with_the_seed() {
        let arguments = ["--rate", "10000", "--duration-s", "20", "--load-shards", "2"];
        let shards = [list_transfers(&arguments, 0), list_transfers(&arguments, 1)];
        assert_eq!(shards[0], list_transfers(&arguments, 0));
        assert_ne!(shards[0], shards[1]);
        assert!(shards[0].is_sorted_by_key(|transfer| transfer.at_us));
        // The standard deviation of the count is 447.
        assert!((shards[0].len() + shards[1].len()).abs_diff(200_000) < 2000);
    }

    #[test]
    fn rate_follows_the_schedule() {
        let transfers =
            list_transfers(&["--rate", "2000", "--duration-s", "20", "--rate-schedule", "5:8000,10:0,15:4000"], 0);
        let count_phase = |index| transfers.iter().filter(|transfer| transfer.at_us / 5_000_000 == index).count();
        // The standard deviation of a count is at most 200.
        assert_eq!([0, 1, 2, 3].map(|index| (count_phase(index) + 1000) / 2000), [5, 20, 0, 10]);
    }

    #[test]
    fn traffic_is_uneven_and_has_every_kind_of_transfer() {
        let transfers = list_transfers(&["--rate", "10000", "--duration-s", "10"], 0);
        let get_percent = |matches: &dyn Fn(&PlannedTransaction) -> bool| {
            (transfers.iter().filter(|transfer| matches(transfer)).count() as f64 * 100.0 / transfers.len() as f64)
                .round()
        };
        assert_eq!(get_percent(&|transfer| transfer.sender == 1), 19.0);
        assert_eq!(get_percent(&|transfer| transfer.legs[0].recipient == 42), 22.0);
        assert_eq!(get_percent(&|transfer| transfer.legs[0].recipient == BRIDGE_ACCOUNT), 1.0);
        assert_eq!(get_percent(&|transfer| !transfer.retry_times_us.is_empty()), 1.0);
        assert!(
            transfers.iter().any(|transfer| transfer.legs[0].expected_code == Some(ResultCode::INSUFFICIENT_FUNDS))
        );
    }

    #[test]
    fn national_mix_has_the_documented_shares() {
        let transactions = list_transfers(&["--mix", "national", "--rate", "40000", "--duration-s", "10"], 0);
        assert!(transactions.is_sorted_by_key(|planned| planned.at_us));
        let legs = Vec::from_iter(transactions.iter().flat_map(|it| it.legs.iter().map(move |leg| (it, leg))));
        assert!(legs.len().abs_diff(400_000) < 3000, "{}", legs.len());
        let get_percent = |matches: &dyn Fn(&PlannedTransaction, &PlannedLeg) -> bool| {
            (legs.iter().filter(|(planned, leg)| matches(planned, leg)).count() as f64 * 100.0 / legs.len() as f64)
                .round()
        };
        assert_eq!(get_percent(&|planned, _| planned.sender == 1), 25.0);
        assert_eq!(get_percent(&|_, leg| leg.recipient == 42), 40.0);
        assert_eq!(get_percent(&|planned, _| planned.legs.len() > 1), 20.0);
        assert_eq!(get_percent(&|_, leg| leg.recipient > 50), 30.0);
        assert_eq!(get_percent(&|_, leg| leg.recipient >= FIRST_NEW_ACCOUNT), 2.0);
        assert_eq!(get_percent(&|_, leg| leg.kind != LegKind::Transfer), 35.0);
        assert_eq!(get_percent(&|_, leg| leg.asset == AssetId(3)), 18.0);
        assert_eq!(get_percent(&|_, leg| leg.expected_code != Some(ResultCode::SUCCESS)), 1.0);
    }

    #[test]
    fn each_block_pays_the_requested_number_of_terminals_at_every_rate_that_can() {
        let arguments = "--mix national --accounts 50000 --terminals 3000 --terminals-per-block 1000 --slot-ms 1000 \
                         --rate 1000 --rate-schedule 5:5000,10:25000 --duration-s 15";
        let mut terminals_by_block = vec![HashSet::new(); 15];
        for planned in list_transfers(&Vec::from_iter(arguments.split(' ')), 0) {
            let recipients =
                planned.legs.iter().map(|leg| leg.recipient).filter(|account| (1..=3000).contains(account));
            terminals_by_block[planned.at_us as usize / 1_000_000].extend(recipients);
        }
        let find_median_count = |blocks: &[HashSet<u32>]| {
            let mut counts = Vec::from_iter(blocks.iter().map(HashSet::len));
            *counts.select_nth_unstable(2).1
        };
        let hundreds = terminals_by_block.chunks(5).map(|blocks| (find_median_count(blocks) + 50) / 100);
        // The first rate has only 280 payments per block for the terminals other than the largest payee.
        assert_eq!(Vec::from_iter(hundreds), [3, 10, 10]);
    }

    #[test]
    fn only_protocol_version_6_has_permanent_keys() {
        for (version, expected_permanent_counts) in [("5", 0..1), ("6", 380..530)] {
            let arguments =
                ["--mix", "national", "--rate", "25000", "--duration-s", "5", "--protocol-version", version];
            let transactions = list_transfers(&arguments, 0);
            let count_keys = |lifetime| transactions.iter().filter(|it| it.key_lifetime == Some(lifetime)).count();
            // There are about 101,000 transactions.
            assert!((89_000..93_000).contains(&count_keys(KeyLifetime::Timed)));
            assert!(expected_permanent_counts.contains(&count_keys(KeyLifetime::Permanent)));
        }
    }

    #[test]
    fn flood_comes_from_its_own_accounts() {
        let plan = build_test_plan(&["--mix", "national", "--presign-above", "1000", "--flood-accounts", "30"]);
        let list_senders = |signing_time| {
            let senders = Generator::new(&plan, 0, signing_time).take(5000).map(|planned| planned.sender);
            Vec::from_iter(std::collections::BTreeSet::from_iter(senders))
        };
        assert_eq!(list_senders(SigningTime::Live), Vec::from_iter(1..69));
        assert_eq!(list_senders(SigningTime::Presigned), Vec::from_iter(69..99));
    }

    #[test]
    fn burst_of_one_sender_is_merged_in_time_order() {
        let transfers = list_transfers(&["--duration-s", "2", "--burst-transfers", "500", "--burst-at-ms", "1000"], 0);
        assert!(transfers.is_sorted_by_key(|transfer| transfer.at_us));
        assert!(
            transfers
                .iter()
                .all(|transfer| (transfer.legs[0].class == TransferClass::Burst) == (transfer.sender == 99))
        );
        assert_eq!(transfers.iter().filter(|transfer| transfer.legs[0].class == TransferClass::Burst).count(), 500);
    }
}
