//! An operator who owes the same payments every month and has accidents, and the reference model of what is owed.
//!
//! The reference model counts, per month and recipient, the successful transactions that were signed in that month.
//! The operator never confirms a repeated payment, so the count must never exceed the number of rows.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures_util::FutureExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tilbury_types::{
    Action, Address, Amount, AssetId, AssetRecord, Ed25519SecretKey, Lane, Receipt, ReceiptDetail, Reference,
    ResultCode, ShortBytes, Stake, StakingAction, TransactionId, Transfer,
};

use super::ledger::{CHAIN_ID, Connection, Faults, Ledger, MAX_LAG_BLOCK_COUNT};
use crate::payer::row::{Row, get_transfer};
use crate::payer::run::Run;
use crate::payer::sender::Sender;
use crate::payer::{BatchName, Fate, Journal, PayError, PayerConfig, Progress, RowResult};

const MONTH_COUNT: u8 = 3;
const RUN_COUNT_PER_MONTH: usize = 7;
const VALIDITY: Duration = Duration::from_secs(6);
/// Number of blocks after which every sent transaction has expired or is visible through any gateway.
const QUIET_BLOCK_COUNT: u64 = 20 + MAX_LAG_BLOCK_COUNT;
/// The recipients of a payroll. One of them has two equal rows.
const RECIPIENT_INDICES: [u8; 4] = [1, 2, 3, 3];

/// What the operator does between the runs of one month, besides losing, copying and restoring journals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scenario {
    /// Reruns the file, on any machine and at any time.
    Rerun,
    /// Changes amounts, reverts the changes, and removes and restores rows.
    Edit,
    /// Saves the file under new names with a spreadsheet, which can rewrite the references.
    SaveAs,
    /// Retries a run without a result under another name, and then runs the first command again.
    Retry,
    /// Refunds one payment again and again.
    Refund,
    /// Reruns a staking action without a name until it has a result.
    Bond,
}

pub(super) struct Operator {
    ledger: Ledger,
    /// The key with each copy of its journal. Runs use the first.
    senders: Vec<Sender>,
    month: u8,
    /// The month of every signed transaction.
    signing_months: HashMap<TransactionId, u8>,
    /// The transactions that a run has reported as not paid.
    unpaid_ids: HashSet<TransactionId>,
    /// Number of runs that have reported a fate as pruned.
    pruning_report_count: usize,
    pub(super) log: Vec<String>,
}

fn get_recipient(index: u8) -> Address {
    Address([index; 32])
}

fn create_sender(journal: Journal) -> Sender {
    let (supply, fee, issuer) = (Amount(0), Amount(0), get_recipient(9));
    let assets = vec![AssetRecord { code: "USD".into(), decimals: 2, supply, fee, issuer }];
    let config = PayerConfig { validity: VALIDITY, ..PayerConfig::default() };
    Sender { chain_id: CHAIN_ID, assets, signer: Ed25519SecretKey::from_seed([1; 32]).into(), journal, config }
}

fn build_transfer(recipient: Address, amount: u64, reference: Reference) -> Transfer {
    Transfer { recipient, lane: Lane(0), asset: AssetId(0), amount: Amount(amount), reference }
}

fn build_payroll(reference: &str, get_amount: impl Fn(u8) -> u64) -> Vec<Action> {
    let reference = Reference::Invoice(ShortBytes::new(reference.as_bytes()).unwrap());
    let build_row =
        |index| Action::Transfer(build_transfer(get_recipient(index), get_amount(index), reference.clone()));
    RECIPIENT_INDICES.map(build_row).into()
}

impl Operator {
    pub(super) fn new(seed: u64) -> Self {
        let senders = vec![create_sender(Journal::open_in_memory(&CHAIN_ID).unwrap())];
        let (signing_months, unpaid_ids, pruning_report_count, log) = Default::default();
        Self {
            ledger: Ledger::new(StdRng::seed_from_u64(seed)),
            senders,
            month: 0,
            signing_months,
            unpaid_ids,
            pruning_report_count,
            log,
        }
    }

    fn draw_event(&mut self, probability: f64) -> bool {
        self.ledger.random.random_bool(probability)
    }

    fn draw_faults(&mut self) -> Faults {
        let random = &mut self.ledger.random;
        Faults {
            call_limit: random.random_bool(0.4).then(|| random.random_range(0..14)),
            update_limit: random.random_bool(0.2).then(|| random.random_range(0..3)),
            loss_probability: *[0.0, 0.0, 0.4, 1.0].choose(random).unwrap(),
            max_delay_block_count: *[0, 0, 5, 14].choose(random).unwrap(),
            is_withholding: random.random_bool(0.1),
            lag_block_count: *[0, 0, 2, MAX_LAG_BLOCK_COUNT].choose(random).unwrap(),
        }
    }

    /// Runs the payer, and compares what it reports with the ledger. Returns whether each row is reported as paid, or
    /// `None` if a row has no result.
    fn run_payer(&mut self, name: &BatchName, actions: &[Action], faults: Faults) -> Result<Option<Vec<bool>>, String> {
        let rows: Vec<_> =
            (1..).zip(actions).map(|(line_number, action)| Row { line_number, action: action.clone() }).collect();
        let (mut connection, mut signed_ids) = (Connection::new(&mut self.ledger, faults), Vec::new());
        let mut record_progress = |progress| match progress {
            Progress::Signed(ids) => signed_ids.extend(ids),
            Progress::Pruned(_) => self.pruning_report_count += 1,
            _ => {}
        };
        let result = Run::start(&self.senders[0], name, &rows).and_then(|mut run| {
            let future = run.pay_rows(&mut connection, &mut record_progress);
            future.now_or_never().expect("the model's chain never waits").map(|()| run.list_results())
        });
        let statuses = result.as_ref().map(|results| results.iter().map(RowResult::get_status).collect::<Vec<_>>());
        let amounts: Vec<_> = actions.iter().filter_map(|action| Some(get_transfer(action)?.amount.0)).collect();
        self.log.push(format!("{name:?} {amounts:?} {faults:?} signed {}: {statuses:?}", signed_ids.len()));
        self.signing_months.extend(signed_ids.into_iter().map(|id| (id, self.month)));
        let results = match result {
            Err(PayError::Storage(error)) => return Err(format!("the journal failed: {error}")),
            Err(_) => return Ok(None),
            Ok(results) => results,
        };
        let mut paid_ids = self.ledger.list_successful_ids();
        for (result, action) in results.iter().zip(actions) {
            let Some((id, fate)) = result.id.zip(result.fate) else { continue };
            if !fate.is_paid() {
                self.unpaid_ids.insert(id);
                continue;
            }
            let receipt = self.ledger.receipts.iter().find(|(entry, _)| entry.receipt.id == id);
            let paid_transfer = receipt.and_then(|(entry, _)| Some(entry.receipt.get_payment()?.0));
            if !paid_ids.remove(&id) || self.signing_months[&id] != self.month || paid_transfer != get_transfer(action)
            {
                return Err(format!("a row is reported as paid by {id}, which did not pay it"));
            }
        }
        Ok(results.iter().map(|result| result.fate.map(Fate::is_paid)).collect())
    }

    /// Checks that nothing is paid twice, and that nothing is paid which was reported as not paid.
    fn check_ledger(&self) -> Result<(), String> {
        let mut counts = HashMap::<_, usize>::new();
        for receipt in self.ledger.receipts.iter().map(|(entry, _)| &entry.receipt) {
            if receipt.code != ResultCode::SUCCESS {
                continue;
            }
            if self.unpaid_ids.contains(&receipt.id) {
                return Err(format!("{} is reported as not paid, and has succeeded", receipt.id));
            }
            let recipient_index = receipt.get_payment().map_or(0, |(transfer, _)| transfer.recipient.0[0]);
            let (month, row_count) = (
                self.signing_months[&receipt.id],
                RECIPIENT_INDICES.iter().filter(|index| **index == recipient_index).count(),
            );
            let count = counts.entry((month, recipient_index)).or_default();
            *count += 1;
            if *count > row_count.max(1) {
                return Err(format!("recipient {recipient_index} is paid twice in month {month}"));
            }
        }
        Ok(())
    }

    /// Continues with a new journal, a copy of the current one, or an older one.
    fn replace_journal(&mut self) {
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
        self.log.push(format!("the journal is {event}"));
    }

    fn prune_receipts(&mut self) {
        self.ledger.append_blocks(10_000);
        self.ledger.pruned_count =
            self.ledger.random.random_range(self.ledger.pruned_count..=self.ledger.receipts.len());
        self.log.push(format!("{} of {} receipts are pruned", self.ledger.pruned_count, self.ledger.receipts.len()));
    }

    /// Lets time pass, and perhaps replaces the journal or prunes receipts.
    fn draw_accidents(&mut self, has_stable_salts: bool) {
        let block_count = *[0, 0, 1, 3, 40, 2000].choose(&mut self.ledger.random).unwrap();
        self.ledger.append_blocks(block_count);
        if self.draw_event(0.35) {
            // Only the chain's rule stops a transaction that is in flight from another journal, and only by its salt.
            if !(has_stable_salts && self.ledger.is_version_2) {
                self.ledger.append_blocks(QUIET_BLOCK_COUNT);
            }
            self.replace_journal();
        }
        if self.draw_event(0.06) {
            self.prune_receipts();
        }
    }

    fn run_with_faults(&mut self, name: &BatchName, actions: &[Action]) -> Result<Option<Vec<bool>>, String> {
        let faults = self.draw_faults();
        self.run_payer(name, actions, faults)
    }

    fn run_scenario(&mut self, scenario: Scenario) -> Result<(), String> {
        let month = u64::from(self.month);
        let (name, mut amounts) = (BatchName::Explicit(format!("month {month}")), [100, 100, 200, 300]);
        match scenario {
            Scenario::Retry => return self.run_retries(&name),
            Scenario::Bond => return self.run_bond(),
            _ => {}
        }
        let refund = self.receive_payment();
        for _ in 0..RUN_COUNT_PER_MONTH {
            let random = &mut self.ledger.random;
            let (name, mut actions) = match scenario {
                Scenario::Edit => {
                    amounts[random.random_range(1..4)] = *[100, 90].choose(random).unwrap();
                    let removed_recipient = get_recipient(random.random_range(1..8));
                    let mut actions = build_payroll("salary", |index| amounts[usize::from(index)]);
                    actions.retain(|action| get_transfer(action).unwrap().recipient != removed_recipient);
                    (name.clone(), actions)
                }
                Scenario::SaveAs => {
                    let name = BatchName::Derived(format!("/{month}/{}.csv", random.random_range(0..3)));
                    (
                        name,
                        build_payroll(["0123", "123"].choose(random).unwrap(), |index| 1000 * month + u64::from(index)),
                    )
                }
                Scenario::Refund => {
                    ([BatchName::Unnamed, name.clone()].choose(random).unwrap().clone(), vec![refund.clone()])
                }
                _ => (name.clone(), build_payroll("salary", |index| amounts[usize::from(index)])),
            };
            actions.shuffle(random);
            self.run_with_faults(&name, &actions)?;
            self.draw_accidents(matches!(scenario, Scenario::Rerun | Scenario::Refund));
        }
        Ok(())
    }

    /// Adds a payment to the operator, and returns its refund.
    fn receive_payment(&mut self) -> Action {
        let (id, sender) = (TransactionId([self.month; 32]), get_recipient(8));
        let transfer = build_transfer(self.senders[0].signer.get_address(), 50, Reference::None);
        let (detail, code) = (ReceiptDetail::Transfer { transfer, incoming_sequence: 1 }, ResultCode::SUCCESS);
        self.ledger.incoming_receipts.push(Receipt { id, sender, outgoing_sequence: 1, fee: Amount(0), code, detail });
        Action::Transfer(build_transfer(sender, 50, Reference::Refund(id)))
    }

    fn run_retries(&mut self, name: &BatchName) -> Result<(), String> {
        let actions = build_payroll("bonus", |index| 5000 + 10 * u64::from(self.month) + u64::from(index));
        let faults = Faults { update_limit: Some(0), call_limit: None, ..self.draw_faults() };
        let signed_count = self.signing_months.len();
        if self.run_payer(name, &actions, faults)?.is_none() && self.signing_months.len() > signed_count {
            self.ledger.append_blocks(u64::from(self.month % 2) * QUIET_BLOCK_COUNT);
            // The retry can run on a copy of the journal.
            let uses_copy = self.draw_event(0.5);
            if uses_copy {
                self.senders.insert(0, create_sender(self.senders[0].journal.create_copy()));
            }
            self.run_with_faults(&BatchName::Explicit(format!("retry {}", self.month)), &actions)?;
            if uses_copy {
                self.ledger.append_blocks(QUIET_BLOCK_COUNT);
                self.senders.swap(0, 1);
            }
            self.run_with_faults(name, &actions)?;
        }
        Ok(())
    }

    fn run_bond(&mut self) -> Result<(), String> {
        let actions = [Action::Staking(StakingAction::Bond(Stake(100 + u64::from(self.month))))];
        let pruning_report_count = self.pruning_report_count;
        for run_index in 0..RUN_COUNT_PER_MONTH + 2 {
            // The last runs have no faults, and must not be refused.
            let mut faults = self.draw_faults();
            if run_index >= RUN_COUNT_PER_MONTH {
                (faults, self.ledger.failure_probability) = (Faults::default(), 0.0);
            }
            let results = self.run_payer(&BatchName::Unnamed, &actions, faults)?;
            if results == Some(vec![true]) {
                return Ok(());
            }
            if self.draw_event(0.3) {
                self.prune_receipts();
            }
        }
        let is_pruned = self.pruning_report_count > pruning_report_count;
        if is_pruned { Ok(()) } else { Err("the rerun of an interrupted action has no result".into()) }
    }

    /// Starts a month. The operator confirms the pruned history of every journal, which this month's rows are not in.
    fn start_month(&mut self) -> Result<(), String> {
        self.ledger.append_blocks(10_000);
        self.month += 1;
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
            let scenario = *[Rerun, Edit, SaveAs, Retry, Refund, Bond].choose(&mut self.ledger.random).unwrap();
            self.log.push(format!("month {}: {scenario:?}", self.month));
            self.ledger.failure_probability = 0.15;
            self.run_scenario(scenario)?;
            self.ledger.append_blocks(QUIET_BLOCK_COUNT);
            self.check_ledger()?;
        }
        self.start_month()?;
        self.ledger.failure_probability = 0.0;
        // Running a batch without rows reports whatever it has left open.
        for month in 1..self.month {
            self.run_payer(&BatchName::Explicit(format!("month {month}")), &[], Faults::default())?;
        }
        // A payment whose fate is pruned stays open until the operator confirms its repetition.
        self.senders[0].config.allows_repeats = self.pruning_report_count > 0;
        let actions = build_payroll("salary", |index| 100 * u64::from(index));
        match self.run_payer(&BatchName::Explicit("last month".into()), &actions, Faults::default())? {
            Some(results) if !results.contains(&false) => self.check_ledger(),
            _ => Err("the next month's identical payroll is not paid".into()),
        }
    }
}
