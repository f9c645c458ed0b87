//! The random transactions of a traffic mix.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::{AssetId, PROTOCOL_VERSION_5, ResultCode};

use super::arrivals::Arrivals;
use super::schedule::{KeyLifetime, LegKind, PlannedLeg, PlannedTransaction};
use crate::label::TransferClass;
use crate::plan::{
    BRIDGE_ACCOUNT, MAX_DEFAULT_SUPPLY, MULTI_ASSET_ACCOUNT_COUNT, Plan, SigningTime, TrafficShares, ZIPF_EXPONENT,
};

const MAX_RETRY_DELAY_US: u64 = 3_000_000;
const MAX_AMOUNT: u64 = 10_000;
const LARGEST_PAYER_ACCOUNT: u32 = 1;
/// Number of accounts after that of the largest payer that send multi-leg transactions.
const CUSTODIAN_COUNT: u32 = 5;
/// A custodian sends the payments of each interval of this length in one transaction, at the interval's end.
const CUSTODIAN_INTERVAL_US: u64 = 20_000;
const MAX_CUSTODIAN_LEG_COUNT: usize = 1024;
/// The lowest account that is in no genesis.
pub(super) const FIRST_NEW_ACCOUNT: u32 = 1 << 30;

/// Yields transactions in the order of their intended send times.
pub(super) struct Generator {
    plan: Plan,
    shares: TrafficShares,
    arrivals: Arrivals,
    random_source: Xoshiro256PlusPlus,
    /// The stream keeps the senders whose account has this remainder and divisor.
    sender_class: (u32, u32),
    next_new_account: u32,
    /// The unsent transaction of each custodian. All have the same send time.
    open_transactions: BTreeMap<u32, PlannedTransaction>,
    ready_transactions: VecDeque<PlannedTransaction>,
}

impl Generator {
    pub(super) fn new(plan: &Plan, shard_index: u32, signing_time: SigningTime) -> Self {
        // A shard on a machine of one region sends the transfers of that region's payers only.
        let class_count = plan.cluster.regions.get_external_count() as u32;
        let seed = plan.seed ^ (u64::from(shard_index + 1) << 48) ^ ((signing_time as u64) << 47);
        Self {
            plan: plan.clone(),
            shares: plan.workload.get_shares(signing_time),
            arrivals: Arrivals::new(signing_time),
            random_source: Xoshiro256PlusPlus::seed_from_u64(seed),
            sender_class: (shard_index % class_count, class_count),
            next_new_account: FIRST_NEW_ACCOUNT + 2 * shard_index + signing_time as u32,
            open_transactions: BTreeMap::new(),
            ready_transactions: VecDeque::new(),
        }
    }

    /// Returns `true` with `probability`. A probability of 0 consumes no random number.
    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random_source.random_bool(probability.min(1.0))
    }

    /// Draws a Zipf rank from 1 to `count`. Rank 1 has `first_share` instead of its own, unless that is 0.
    fn draw_rank(&mut self, count: u32, exponent: f64, first_share: f64) -> u32 {
        if self.draw_event(first_share) || count <= 1 {
            return 1;
        }
        let ranks = Zipf::new(count.into(), exponent).expect("count is positive");
        let mut ranks = ranks.sample_iter(&mut self.random_source).map(|rank: f64| rank as u32);
        ranks.find(|rank| *rank > 1 || first_share == 0.0).expect("the iterator is infinite")
    }

    fn draw_terminal_account(&mut self) -> u32 {
        let (terminal_count, terminal_share) = (self.plan.workload.terminals, 1.0 - self.shares.without_terminal);
        if terminal_count == 0 || self.draw_event(self.shares.bridge) {
            return BRIDGE_ACCOUNT;
        }
        let largest_share =
            self.shares.largest_terminal / (terminal_share * (1.0 - self.shares.bridge)).max(f64::EPSILON);
        let exponent = self.plan.get_terminal_exponent(self.plan.workload.get_rate_at(self.arrivals.get_second()));
        let rank = self.draw_rank(terminal_count, exponent, largest_share);
        self.plan.get_ranked_account(rank)
    }

    fn draw_account_without_terminal(&mut self) -> u32 {
        let accounts = self.plan.list_accounts_without_terminal();
        if accounts.is_empty() || self.draw_event(self.shares.new_account / self.shares.without_terminal) {
            let next_account = self.next_new_account.wrapping_add(2 * self.plan.load_shard_count);
            return std::mem::replace(&mut self.next_new_account, next_account | FIRST_NEW_ACCOUNT);
        }
        if self.draw_event(self.shares.largest_account / (self.shares.without_terminal - self.shares.new_account)) {
            return accounts.start;
        }
        self.random_source.random_range(accounts)
    }

    /// Draws a plain transfer that succeeds.
    pub(super) fn draw_leg(&mut self, class: TransferClass) -> PlannedLeg {
        let recipient = match class {
            TransferClass::WithoutTerminal => self.draw_account_without_terminal(),
            TransferClass::Regular | TransferClass::Burst => self.draw_terminal_account(),
        };
        let amount = self.random_source.random_range(1..=MAX_AMOUNT);
        let expected_code = self.plan.cluster.options.initial_balance.is_none().then_some(ResultCode::SUCCESS);
        PlannedLeg { class, expected_code, ..PlannedLeg::new(&self.plan, recipient, amount) }
    }

    /// Draws a payment of `sender` of any kind, which may be declined.
    fn draw_payment(&mut self, sender: u32) -> PlannedLeg {
        let has_terminal = !self.draw_event(self.shares.without_terminal);
        let mut leg = self.draw_leg(if has_terminal { TransferClass::Regular } else { TransferClass::WithoutTerminal });
        let asset_count = self.plan.cluster.options.get_asset_count();
        if asset_count > 1 && sender < MULTI_ASSET_ACCOUNT_COUNT {
            leg.asset = AssetId(PAYMENT_ASSET.0 + self.draw_rank(asset_count.into(), ZIPF_EXPONENT, 0.0) as u16 - 1);
        }
        if has_terminal && leg.recipient != BRIDGE_ACCOUNT && self.draw_event(self.shares.invoice) {
            leg.kind = LegKind::Invoice;
        }
        if self.draw_event(self.shares.overdraft) {
            leg.amount = MAX_DEFAULT_SUPPLY + 1;
            leg.expected_code = leg.expected_code.and(Some(ResultCode::INSUFFICIENT_FUNDS));
        } else if leg.kind == LegKind::Invoice && self.draw_event(self.shares.expired_invoice) {
            (leg.kind, leg.expected_code) = (LegKind::ExpiredInvoice, Some(ResultCode::INVALID_EXPIRY));
        }
        leg
    }

    fn draw_transaction(&mut self, at_us: u64, sender: u32, leg: PlannedLeg) -> PlannedTransaction {
        let mut transaction = PlannedTransaction::new(at_us, sender, leg);
        if self.draw_event(self.shares.retry) {
            transaction.retry_times_us.push(at_us + self.random_source.random_range(0..MAX_RETRY_DELAY_US));
        }
        if self.draw_event(self.shares.keyed) {
            // The draw comes first, so that both protocol versions get the same transfers.
            let is_permanent = self.draw_event(self.shares.permanent_key)
                && self.plan.cluster.options.protocol_version > PROTOCOL_VERSION_5;
            transaction.key_lifetime = Some(if is_permanent { KeyLifetime::Permanent } else { KeyLifetime::Timed });
        }
        transaction.has_status_query = self.draw_event(self.shares.status_query);
        transaction
    }

    fn draw_sender(&mut self, is_custodial: bool) -> u32 {
        let flood_accounts = self.plan.list_flood_accounts();
        if self.arrivals.signing_time == SigningTime::Presigned && !flood_accounts.is_empty() {
            return self.random_source.random_range(flood_accounts);
        }
        // The regular senders follow the bridge's account, and precede those of the flood and of `--burst-transfers`.
        let max_sender = if is_custodial { LARGEST_PAYER_ACCOUNT + CUSTODIAN_COUNT } else { u32::MAX };
        self.draw_rank(max_sender.min(flood_accounts.start - 1), ZIPF_EXPONENT, self.shares.largest_payer)
    }

    /// Plans the next payment, and returns `None` at the end of the measurement.
    fn plan_payment(&mut self) -> Option<()> {
        let arrival_us = self.arrivals.draw_arrival_us(&self.plan, &mut self.random_source);
        let is_due = |_: &u32, it: &mut PlannedTransaction| arrival_us.is_none_or(|time_us| it.at_us <= time_us);
        self.ready_transactions.extend(self.open_transactions.extract_if(.., is_due).map(|(_, it)| it));
        let (at_us, is_custodial) = (arrival_us?, self.draw_event(self.shares.custodial));
        let sender = self.draw_sender(is_custodial);
        if sender % self.sender_class.1 != self.sender_class.0 {
            return Some(());
        }
        let leg = self.draw_payment(sender);
        if !is_custodial {
            let transaction = self.draw_transaction(at_us, sender, leg);
            self.ready_transactions.push_back(transaction);
        } else if let Some(transaction) = self.open_transactions.get_mut(&sender) {
            transaction.legs.push(leg);
            if transaction.legs.len() == MAX_CUSTODIAN_LEG_COUNT {
                transaction.at_us = at_us;
                self.ready_transactions.extend(self.open_transactions.remove(&sender));
            }
        } else {
            let end_us = (at_us + 1).next_multiple_of(CUSTODIAN_INTERVAL_US) - 1;
            let transaction = self.draw_transaction(end_us, sender, leg);
            self.open_transactions.insert(sender, transaction);
        }
        Some(())
    }
}

impl Iterator for Generator {
    type Item = PlannedTransaction;

    fn next(&mut self) -> Option<PlannedTransaction> {
        while self.ready_transactions.is_empty() && self.plan_payment().is_some() {}
        self.ready_transactions.pop_front()
    }
}
