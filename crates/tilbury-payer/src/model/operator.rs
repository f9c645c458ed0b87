//! An operator who owes the same payments every month and has accidents.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tilbury_types::{
    Action, Address, Amount, AssetId, AssetRecord, Ed25519SecretKey, Lane, Reference, ShortBytes, Transfer,
};

use super::ledger::{CHAIN_ID, Faults, Ledger, MAX_LAG_BLOCK_COUNT};
use super::process::RunResult;
use super::scenarios::Scenario;
use crate::sender::Sender;
use crate::{BatchName, Journal, PayerConfig};

const MONTH_COUNT: u8 = 5;
const VALIDITY: Duration = Duration::from_secs(6);
/// Number of blocks after which every sent transaction has expired or is visible through any gateway.
pub(super) const QUIET_BLOCK_COUNT: u64 = 20 + MAX_LAG_BLOCK_COUNT;
/// The recipients of a payroll. One of them has two equal rows.
pub(super) const RECIPIENT_INDICES: [u8; 4] = [1, 2, 3, 3];

pub(super) struct Operator {
    pub(super) ledger: Ledger,
    /// The key with each copy of its journal. Runs use the first.
    pub(super) senders: Vec<Sender>,
}

pub(super) fn get_recipient(index: u8) -> Address {
    Address([index; 32])
}

pub(super) fn get_key() -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed([1; 32])
}

pub(super) fn create_sender(journal: Journal) -> Sender {
    let (supply, fee, issuer) = (Amount(0), Amount(0), get_recipient(9));
    let assets = vec![AssetRecord { code: "USD".into(), decimals: 2, supply, fee, issuer }];
    let config = PayerConfig { validity: VALIDITY, ..PayerConfig::default() };
    Sender { chain_id: CHAIN_ID, assets, signer: get_key().into(), journal, config, refusal: None }
}

pub(super) fn build_transfer(recipient: Address, amount: u64, reference: Reference) -> Transfer {
    Transfer { recipient, lane: Lane(0), asset: AssetId(0), amount: Amount(amount), reference }
}

pub(super) fn build_payroll(reference: &str, get_amount: impl Fn(u8) -> u64) -> Vec<Action> {
    let reference = Reference::Invoice(ShortBytes::new(reference.as_bytes()).unwrap());
    let build_row =
        |index| Action::Transfer(build_transfer(get_recipient(index), get_amount(index), reference.clone()));
    RECIPIENT_INDICES.map(build_row).into()
}

impl Operator {
    pub(super) fn new(seed: u64) -> Self {
        let senders = vec![create_sender(Journal::open_in_memory(&CHAIN_ID).unwrap())];
        Self { ledger: Ledger::new(StdRng::seed_from_u64(seed)), senders }
    }

    pub(super) fn draw_event(&mut self, probability: f64) -> bool {
        self.ledger.random.random_bool(probability)
    }

    pub(super) fn draw_faults(&mut self) -> Faults {
        let random = &mut self.ledger.random;
        Faults {
            call_limit: random.random_bool(0.4).then(|| random.random_range(0..17)),
            update_limit: random.random_bool(0.2).then(|| random.random_range(0..3)),
            loss_probability: *[0.0, 0.0, 0.4, 1.0].choose(random).unwrap(),
            max_delay_block_count: *[0, 0, 5, 14].choose(random).unwrap(),
            clock_lag_ms: 0,
            send_limit: None,
            is_output_lost: random.random_bool(0.15),
            is_withholding: random.random_bool(0.1),
            lag_block_count: *[0, 0, 2, MAX_LAG_BLOCK_COUNT].choose(random).unwrap(),
        }
    }

    pub(super) fn run_payer(&mut self, name: &BatchName, actions: &[Action], faults: Faults) -> RunResult {
        self.ledger.run_payer(&self.senders[0], (name, actions), faults, None)
    }

    /// Continues with a new journal, a copy of the current one, or an older one.
    pub(super) fn replace_journal(&mut self) {
        let event = match self.ledger.random.random_range(0..3) {
            0 => {
                self.senders.insert(0, create_sender(Journal::open_in_memory(&CHAIN_ID).unwrap()));
                "lost"
            }
            1 => {
                self.senders.insert(0, create_sender(self.senders[0].journal.create_copy()));
                "copied"
            }
            _ => {
                self.senders.shuffle(&mut self.ledger.random);
                "restored"
            }
        };
        self.ledger.reports.log.push(format!("the journal is {event}"));
    }

    pub(super) fn prune_receipts(&mut self) {
        self.ledger.append_blocks(10_000);
        self.ledger.pruned_count =
            self.ledger.random.random_range(self.ledger.pruned_count..=self.ledger.receipts.len());
        if self.draw_event(0.4) {
            self.ledger.pruned_count = self.ledger.receipts.len();
        }
        self.ledger.reports.log.push(format!(
            "{} of {} receipts are pruned",
            self.ledger.pruned_count,
            self.ledger.receipts.len()
        ));
    }

    /// Lets time pass, and perhaps replaces the journal or prunes receipts. Returns whether the journal is replaced.
    pub(super) fn draw_accidents(&mut self, has_stable_salts: bool) -> bool {
        let block_count = *[0, 0, 1, 3, 40, 2000].choose(&mut self.ledger.random).unwrap();
        self.ledger.append_blocks(block_count);
        let is_replaced = self.draw_event(0.35);
        if is_replaced {
            // Only the chain's rule stops a transaction that is in flight from another journal, and only by its salt.
            if !(has_stable_salts && self.ledger.is_version_2) {
                self.ledger.append_blocks(QUIET_BLOCK_COUNT);
            }
            self.replace_journal();
        }
        if self.draw_event(0.06) {
            self.prune_receipts();
        }
        is_replaced
    }

    pub(super) fn run_with_faults(&mut self, name: &BatchName, actions: &[Action]) -> RunResult {
        let faults = self.draw_faults();
        self.run_payer(name, actions, faults)
    }

    /// Starts a month. The operator confirms the pruned history of every journal, which this month's rows are not in.
    fn start_month(&mut self) -> Result<(), String> {
        // Offline transactions expire within a day.
        self.ledger.append_blocks(120_000);
        self.ledger.reports.month += 1;
        for _ in 0..self.senders.len() {
            self.senders.rotate_left(1);
            self.senders[0].config.accepts_history_gap = true;
            self.run_payer(&BatchName::Explicit("empty".into()), &[], Faults::default())?;
            self.senders[0].config.accepts_history_gap = false;
        }
        Ok(())
    }

    /// Runs several months with accidents, and then one without, whose identical payroll must be paid in full.
    pub(super) fn run_months(&mut self) -> Result<(), String> {
        use Scenario::*;
        for _ in 0..MONTH_COUNT {
            self.start_month()?;
            let scenario =
                *[Rerun, Edit, SaveAs, EditAndSaveAs, Retry, Refund, Bond, ChangeSigner, PaySingly, Correct, Overlap]
                    .choose(&mut self.ledger.random)
                    .unwrap();
            self.ledger.reports.log.push(format!("month {}: {scenario:?}", self.ledger.reports.month));
            self.ledger.failure_probability = 0.15;
            self.run_scenario(scenario)?;
            self.ledger.append_blocks(QUIET_BLOCK_COUNT);
            self.ledger.check_payments()?;
        }
        self.start_month()?;
        self.ledger.failure_probability = 0.0;
        // Running a batch without rows reports whatever it has left open.
        for month in 1..self.ledger.reports.month {
            self.run_payer(&BatchName::Explicit(format!("month {month}")), &[], Faults::default())?;
        }
        // A payment whose fate is pruned stays open until the operator confirms its repetition.
        self.senders[0].config.allows_repeats = self.ledger.reports.pruning_report_count > 0;
        let actions = build_payroll("salary", |index| 100 * u64::from(index));
        match self.run_payer(&BatchName::Explicit("last month".into()), &actions, Faults::default())? {
            Some(results) if !results.contains(&false) => self.ledger.check_payments(),
            _ => Err("the next month's identical payroll is not paid".into()),
        }
    }
}
