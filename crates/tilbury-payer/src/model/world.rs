//! The machines of one account, and a scheduler for the payers that run on them.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::{Context, Waker};

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use rand::RngExt;
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{Address, Amount, Authorization, Lane, Leg, Reference, ShortBytes, Transaction, Transfer};

use super::gateway::Gateway;
use super::network::Network;
use crate::chain::FinalReceipt;
use crate::journal::convert_detail;
use crate::run::Run;
use crate::sender::Sender;
use crate::{BatchName, Fate, Journal, PayError, PayerConfig, Row, RowResult, Signer, TransactionFile};

/// A recipient's index, an amount, and an invoice, which can be empty.
pub(crate) type Payment<'a> = (usize, u64, &'a str);
pub(crate) type Outcome = Result<Vec<RowResult>, PayError>;
/// Receives what a process returns, unless it is killed.
pub(super) type Slot<T> = Rc<RefCell<Option<T>>>;

pub(crate) fn get_address(index: usize) -> Address {
    derive_account_key(index).get_address()
}

pub(crate) fn build_transfer((index, amount, invoice): Payment) -> Transfer {
    let reference = if invoice.is_empty() {
        Reference::None
    } else {
        Reference::Invoice(ShortBytes::new(invoice.as_bytes()).unwrap())
    };
    Transfer { recipient: get_address(index), lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(amount), reference }
}

pub(crate) fn build_rows(payments: &[Payment]) -> Vec<Row> {
    (2..).zip(payments).map(|(line_number, it)| Row { line_number, leg: Leg::Transfer(build_transfer(*it)) }).collect()
}

/// Returns the batch of a file if `name` ends in `.csv`, and an unnamed one if it is empty.
pub(crate) fn parse_name(name: &str) -> BatchName {
    match name {
        "" => BatchName::Unnamed,
        _ if name.ends_with(".csv") => BatchName::Derived(name.into()),
        _ => BatchName::Explicit(name.into()),
    }
}

pub(crate) struct World {
    pub(crate) network: Rc<RefCell<Network>>,
    /// The settings of the next process.
    pub(crate) config: PayerConfig,
    /// Whether the next process signs with a token, which cannot read the key's secret.
    pub(crate) has_token: bool,
    pub(crate) refusal: Option<String>,
    /// The machine of the next process. While a process runs there, the next one shares its settings.
    pub(crate) machine_index: usize,
    machines: Vec<Option<Rc<Sender>>>,
    processes: Vec<LocalBoxFuture<'static, ()>>,
    /// The rows and the results of each run that has ended.
    pub(super) reports: Rc<RefCell<Vec<(Row, RowResult)>>>,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            network: RefCell::new(Network::new(seed)).into(),
            config: PayerConfig { max_part_length: 2, ..PayerConfig::default() },
            has_token: false,
            refusal: None,
            machine_index: 0,
            machines: vec![None; 3],
            processes: Vec::new(),
            reports: Rc::default(),
        }
    }

    pub(super) fn draw_index(&self, count: usize) -> usize {
        self.network.borrow_mut().random.random_range(0..count)
    }

    /// Returns a backup of the machine's journal.
    pub(crate) fn copy_journal(&mut self) -> Journal {
        let database = self.load_machine().journal.database.migrate_in_memory(&crate::migrations::FORMAT);
        Journal::from_database(database.unwrap(), None).unwrap()
    }

    /// Gives the machine's next process `journal`, or a new one.
    pub(crate) fn replace_journal(&mut self, journal: Option<Journal>) {
        self.machines[self.machine_index] = journal.map(|journal| self.create_sender(journal));
    }

    fn create_sender(&self, journal: Journal) -> Rc<Sender> {
        let network = self.network.borrow();
        let (key, assets) = (network.key.clone(), network.ledger.get_finalized_state().get_governance().assets.clone());
        let signer = match self.has_token {
            true => Signer::External {
                account: key.get_address(),
                sign_id: Box::new(move |id| Ok(Authorization::Ed25519(key.sign(&id.to_message())))),
            },
            false => Signer::Key(key),
        };
        Rc::new(Sender { assets, signer, journal, config: self.config, refusal: self.refusal.clone() })
    }

    pub(super) fn load_machine(&mut self) -> Rc<Sender> {
        let sender = match self.machines[self.machine_index].take().map(Rc::try_unwrap) {
            Some(Err(shared_sender)) => shared_sender,
            Some(Ok(sender)) => self.create_sender(sender.journal),
            None => {
                let network = self.network.borrow();
                self.create_sender(Journal::open_in_memory(&network.chain_id, &network.key.get_address()).unwrap())
            }
        };
        self.machines[self.machine_index].insert(sender).clone()
    }

    pub(super) fn start_process<T: 'static>(
        &mut self,
        run_process: impl AsyncFnOnce(&Sender, &mut Gateway) -> T + 'static,
    ) -> Slot<T> {
        let (sender, mut gateway, slot) = (self.load_machine(), Gateway::new(self.network.clone()), Slot::default());
        let own_slot = slot.clone();
        self.processes
            .push(async move { _ = own_slot.replace(Some(run_process(&sender, &mut gateway).await)) }.boxed_local());
        slot
    }

    /// Starts a payer of `rows`, which sends the transactions of `file` if there is one.
    pub(super) fn start_payer(
        &mut self,
        name: BatchName,
        rows: Vec<Row>,
        file: Option<TransactionFile>,
    ) -> Slot<Outcome> {
        let (network, reports) = (self.network.clone(), self.reports.clone());
        let label = format!("run {} on machine {}", network.borrow().log.len(), self.machine_index);
        network.borrow_mut().log.push(format!("{label} starts: {name:?}, is_offline {}, {rows:?}", file.is_some()));
        self.start_process(async move |sender, gateway| {
            let mut run = Run::start(sender, &name, &rows, file.as_ref())?;
            let outcome = run.pay_rows(gateway, &mut drop).await.map(|()| run.list_results());
            network.borrow_mut().log.push(format!("{label} ends: {outcome:?}"));
            let results = outcome?;
            reports.borrow_mut().extend(rows.iter().cloned().zip(results.clone()));
            run.finish().map_or(Ok(()), |run| run.mark_reported(&sender.journal))?;
            Ok(results)
        })
    }

    /// Starts a process that builds and signs an offline file.
    pub(super) fn start_build(&mut self, name: BatchName, rows: Vec<Row>) -> Slot<Result<TransactionFile, PayError>> {
        let (day_count, key) = (1 + self.draw_index(7) as u64, self.network.borrow().key.clone());
        self.start_process(async move |sender, gateway| {
            let mut file = Run::start(sender, &name, &rows, None)?.build_file(gateway, name, day_count).await?;
            file.sign_transactions(key.get_address(), |message| Ok(key.sign(message))).unwrap();
            Ok(TransactionFile::from_bytes(&file.to_bytes(), file.chain_id).unwrap())
        })
    }

    /// Sends the transactions of `file` without a payer, in any order.
    pub(super) fn send_raw_file(&self, file: &TransactionFile) {
        let transactions = file
            .transactions
            .iter()
            .map(|it| Transaction { body: it.body.clone(), authorization: it.combine_signatures() });
        self.network.borrow_mut().in_flight.extend(transactions);
    }

    /// Runs or kills a process, or delivers a transaction.
    pub(super) fn run_step(&mut self) {
        if self.processes.is_empty() || self.draw_index(8) == 0 {
            return self.network.borrow_mut().deliver_transaction();
        }
        let (index, mut context) = (self.draw_index(self.processes.len()), Context::from_waker(Waker::noop()));
        let is_killed = self.network.borrow_mut().draw_fault(0.02);
        if is_killed || self.processes[index].poll_unpin(&mut context).is_ready() {
            drop(self.processes.remove(index));
        }
    }

    pub(super) fn run_steps(&mut self) {
        (0..self.draw_index(30)).for_each(|_| self.run_step());
    }

    pub(super) fn kill_processes(&mut self) {
        self.processes.clear();
    }

    pub(super) fn run_until_idle(&mut self) {
        while !(self.processes.is_empty() && self.network.borrow().in_flight.is_empty()) {
            self.run_step();
        }
    }

    /// Ends the faults, and returns the result of the process with `slot`.
    pub(super) fn await_process<T>(&mut self, slot: &Slot<T>) -> T {
        self.network.borrow_mut().has_faults = false;
        self.run_until_idle();
        slot.take().unwrap()
    }

    pub(crate) fn execute_rows(&mut self, name: BatchName, rows: Vec<Row>) -> Outcome {
        let slot = self.start_payer(name, rows, None);
        self.await_process(&slot)
    }

    pub(crate) fn pay_batch(&mut self, name: &str, payments: &[Payment]) -> Outcome {
        self.execute_rows(parse_name(name), build_rows(payments))
    }

    pub(crate) fn build_file(&mut self, name: BatchName, rows: Vec<Row>) -> Result<TransactionFile, PayError> {
        let slot = self.start_build(name, rows);
        self.await_process(&slot)
    }

    pub(crate) fn submit_file(&mut self, file: &TransactionFile) -> Outcome {
        let slot = self.start_payer(file.batch.clone(), file.list_rows(), Some(file.clone()));
        self.await_process(&slot)
    }

    /// Returns the account's successful transfers.
    pub(crate) fn list_payments(&self) -> Vec<Transfer> {
        self.network.borrow().receipts.iter().filter_map(|it| Some(it.receipt.get_payment()?.0.clone())).collect()
    }

    /// Checks every reported fate against the ledger.
    pub(super) fn check_reports(&self) -> Result<(), String> {
        let network = self.network.borrow();
        for (row, result) in self.reports.borrow().iter() {
            let leg = convert_detail(&row.leg.to_receipt_detail(&network.key.get_address(), 0));
            let is_row =
                |it: &&FinalReceipt| Some(it.receipt.id) == result.id && convert_detail(&it.receipt.detail) == leg;
            let receipt = network.receipts.iter().find(is_row);
            let is_true = match result.fate {
                Some(Fate::Executed { height, code }) => {
                    receipt.is_some_and(|it| (it.height, it.receipt.code) == (height, code))
                }
                Some(Fate::NeverExecuted { height }) => {
                    receipt.is_none_or(|it| self.config.deadline_s.is_some() && it.height >= height)
                }
                None => true,
            };
            if !is_true {
                return Err(format!("{result:?} is false of {row:?}"));
            }
        }
        Ok(())
    }
}
