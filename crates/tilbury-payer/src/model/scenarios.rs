//! The ways in which an operator comes close to paying twice.

use std::collections::HashSet;

use futures_util::FutureExt;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use sha2::{Digest, Sha256};
use tilbury_types::{
    Action, Amount, Authorization, GovernanceState, Receipt, ReceiptDetail, Reference, ResultCode, Stake,
    StakingAction, Transaction, TransactionId, encode, to_single_use_salt,
};

use super::ledger::{CHAIN_ID, Connection, Faults, Ledger};
use super::operator::{
    Operator, QUIET_BLOCK_COUNT, build_payroll, build_transfer, create_sender, get_key, get_recipient,
};
use super::process::number_rows;
use crate::refund_lock::add_refund_lock;
use crate::row::get_transfer;
use crate::run::Run;
use crate::{BatchName, OfflineTerms, Signer, TransactionFile};

const RUN_COUNT_PER_MONTH: usize = 7;

/// What the operator does between the runs of one month, besides losing, copying and restoring journals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scenario {
    /// Reruns the file, on any machine and at any time.
    Rerun,
    /// Changes amounts, reverts the changes, and removes and restores rows.
    Edit,
    /// Saves the file under new names with a spreadsheet, which can rewrite the references.
    SaveAs,
    /// Changes every amount, and saves the file under new names.
    EditAndSaveAs,
    /// Retries a run without a result under another name, and then runs the first command again.
    Retry,
    /// Refunds one payment again and again.
    Refund,
    /// Reruns a staking action without a name until it has a result, with or without `--allow-repeat`.
    Bond,
    /// Reruns the file with a key file, a token or offline signatures, perhaps after version 0.2.0 has paid it.
    ChangeSigner,
    /// Pays one row as a single payment, and then runs the file.
    PaySingly,
    /// Pays an unpaid row as another batch with a rewritten reference, and then runs the file again.
    Correct,
    /// Runs the file or a copy, on the same machine or another, while the first run is suspended.
    Overlap,
}

/// Returns the salts that a key file and any other signer of version 0.2.0 give a row of the batch `name`.
fn derive_salts(name: &str, action: &Action, occurrence: usize) -> [u64; 2] {
    [get_key().to_seed(), get_key().get_address().0].map(|prefix| {
        let digest = Sha256::new_with_prefix(b"tilbury payer salt").chain_update(prefix);
        let digest = digest.chain_update(encode(&("row", name, action, occurrence as u64))).finalize();
        to_single_use_salt(u64::from_le_bytes(*digest.first_chunk().unwrap()))
    })
}

impl Operator {
    pub(super) fn run_scenario(&mut self, scenario: Scenario) -> Result<(), String> {
        let month = u64::from(self.ledger.reports.month);
        let (name, mut amounts) = (BatchName::Explicit(format!("month {month}")), [100, 100, 200, 300]);
        match scenario {
            Scenario::Retry => return self.run_retries(&name),
            Scenario::Bond => {
                self.senders[0].config.allows_repeats = self.draw_event(0.4);
                let result = self.run_bond();
                self.senders[0].config.allows_repeats = false;
                return result;
            }
            Scenario::ChangeSigner => return self.run_signers(&format!("month {month}")),
            Scenario::PaySingly => return self.run_single_payment(),
            Scenario::Correct => return self.run_correction(&name),
            Scenario::Overlap => return self.run_overlap(&name),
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
                Scenario::EditAndSaveAs => {
                    let stem = random.random_range(0..3).to_string();
                    (self.name_file(&stem), self.draw_corrected_payroll(&format!("wage {month}")))
                }
                Scenario::Refund => {
                    ([BatchName::Unnamed, name.clone()].choose(random).unwrap().clone(), vec![refund.clone()])
                }
                _ => (name.clone(), build_payroll("salary", |index| amounts[usize::from(index)])),
            };
            actions.shuffle(&mut self.ledger.random);
            self.run_with_faults(&name, &actions)?;
            self.draw_accidents(matches!(scenario, Scenario::Rerun | Scenario::Refund));
        }
        Ok(())
    }

    /// Adds a payment to the operator, and returns its refund.
    pub(super) fn receive_payment(&mut self) -> Action {
        let (id, sender) = (TransactionId([self.ledger.reports.month; 32]), get_recipient(8));
        let transfer = build_transfer(self.senders[0].signer.get_address(), 50, Reference::None);
        let (detail, code) = (ReceiptDetail::Transfer { transfer, incoming_sequence: 1 }, ResultCode::SUCCESS);
        self.ledger.incoming_receipts.push(Receipt { id, sender, outgoing_sequence: 1, fee: Amount(0), code, detail });
        Action::Transfer(build_transfer(sender, 50, Reference::Refund(id)))
    }

    fn run_retries(&mut self, name: &BatchName) -> Result<(), String> {
        let actions =
            build_payroll("bonus", |index| 5000 + 10 * u64::from(self.ledger.reports.month) + u64::from(index));
        let faults = Faults { update_limit: Some(0), call_limit: None, ..self.draw_faults() };
        let signed_count = self.ledger.reports.signing_months.len();
        if self.run_payer(name, &actions, faults)?.is_none() && self.ledger.reports.signing_months.len() > signed_count
        {
            self.ledger.append_blocks(u64::from(self.ledger.reports.month % 2) * QUIET_BLOCK_COUNT);
            // The retry can run on a copy of the journal.
            let uses_copy = self.draw_event(0.5);
            if uses_copy {
                self.senders.insert(0, create_sender(self.senders[0].journal.create_copy()));
            }
            self.run_with_faults(&BatchName::Explicit(format!("retry {}", self.ledger.reports.month)), &actions)?;
            if uses_copy {
                self.ledger.append_blocks(QUIET_BLOCK_COUNT);
                self.senders.swap(0, 1);
            }
            self.run_with_faults(name, &actions)?;
        }
        Ok(())
    }

    fn run_bond(&mut self) -> Result<(), String> {
        let actions = [Action::Staking(StakingAction::Bond(Stake(100 + u64::from(self.ledger.reports.month))))];
        let pruning_report_count = self.ledger.reports.pruning_report_count;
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
        let is_pruned = self.ledger.reports.pruning_report_count > pruning_report_count;
        if is_pruned { Ok(()) } else { Err("the rerun of an interrupted action has no result".into()) }
    }

    /// Returns a payroll whose amounts no other month has.
    fn build_monthly_payroll(&self, reference: &str) -> Vec<Action> {
        build_payroll(reference, |index| 1000 * u64::from(self.ledger.reports.month) + u64::from(index))
    }

    fn name_file(&self, stem: &str) -> BatchName {
        BatchName::Derived(format!("/{}/{stem}.csv", self.ledger.reports.month))
    }

    /// Pays `actions` as the batch `name`, with the salts of a key file of version 0.2.0.
    pub(super) fn pay_with_secret_salts(&mut self, name: &str, actions: &[Action]) {
        for (index, action) in actions.iter().enumerate() {
            let occurrence = actions[..index].iter().filter(|other| *other == action).count();
            let [salt, _] = derive_salts(name, action, occurrence);
            let valid_until_ms = (self.ledger.get_time_ms() + 5000).next_multiple_of(1000);
            let transaction = Transaction::sign(&CHAIN_ID, &get_key(), salt, valid_until_ms, action.clone());
            self.ledger.send_transaction(transaction, 0);
        }
        self.ledger.append_blocks(QUIET_BLOCK_COUNT);
    }

    pub(super) fn build_governance(&self) -> GovernanceState {
        let (authority, assets, account_prices) = (get_recipient(9), self.senders[0].assets.clone(), vec![Amount(0)]);
        GovernanceState { protocol_version: 2, schedule: None, authority, block_limit: 1, assets, account_prices }
    }

    /// Returns the signed offline file of `actions`, or `None` if the payer refuses to build it.
    pub(super) fn build_signed_file(&mut self, name: &BatchName, actions: &[Action]) -> Option<TransactionFile> {
        let rows = add_refund_lock(name, number_rows(actions));
        let (authority, governance) = (get_key().get_address(), self.build_governance());
        self.senders[0].signer = Signer::Offline(TransactionFile::new(CHAIN_ID, authority));
        let (terms, mut connection) =
            (OfflineTerms { day_count: 1, governance }, Connection::new(&mut self.ledger, Faults::default(), None));
        let mut run = Run::start(&self.senders[0], name, &rows).unwrap();
        let mut file = run.build_file(&mut connection, name.clone(), &terms).now_or_never().unwrap().ok()?;
        file.sign_rows(authority, |message| Ok(get_key().sign(message))).unwrap();
        Some(file)
    }

    fn run_signers(&mut self, batch_name: &str) -> Result<(), String> {
        let (mut actions, has_edits) = (self.build_monthly_payroll("salary"), self.draw_event(0.3));
        if self.draw_event(0.4) {
            self.pay_with_secret_salts(batch_name, &actions);
        }
        let name = BatchName::Explicit(batch_name.into());
        for _ in 0..RUN_COUNT_PER_MONTH {
            let signer_index = self.ledger.random.random_range(0..3usize);
            if has_edits {
                actions = self.draw_corrected_payroll("salary");
            }
            let sign_id = Box::new(|id: &TransactionId| Ok(Authorization::Ed25519(get_key().sign(&id.to_message()))));
            self.senders[0].signer = match signer_index {
                0 => get_key().into(),
                1 => Signer::External { account: get_key().get_address(), sign_id },
                _ => (self.build_signed_file(&name, &actions).map(Signer::Offline))
                    .unwrap_or(Signer::External { account: get_key().get_address(), sign_id }),
            };
            // A lost offline transaction stays open for hours, so each run needs a timeout.
            let faults = self.draw_faults();
            self.run_signer(batch_name, &actions, Faults { update_limit: faults.update_limit.or(Some(30)), ..faults })?;
            self.senders[0].signer = get_key().into();
            self.draw_accidents(!has_edits);
        }
        Ok(())
    }

    /// Runs the batch `name`, and records each instance of `known_issue_two_kinds_of_signer_pay_a_row_in_flight`: the run
    /// sends a row whose transaction with the other kind's salt neither its journal nor its gateway shows.
    fn run_signer(&mut self, name: &str, actions: &[Action], faults: Faults) -> Result<(), String> {
        let (hidden_ids, earlier_ids) =
            (self.ledger.list_recent_ids(faults.lag_block_count), self.ledger.list_recent_ids(u64::MAX));
        let known_attempts = self.senders[0].journal.load_attempts(name).unwrap();
        self.run_payer(&BatchName::Explicit(name.into()), actions, faults)?;
        let sent_ids = &self.ledger.list_recent_ids(u64::MAX) - &earlier_ids;
        let mut sent_attempts = self.senders[0].journal.load_attempts(name).unwrap();
        sent_attempts.retain(|attempt| sent_ids.contains(&attempt.id));
        let hidden_attempts = (self.senders.iter().flat_map(|sender| sender.journal.load_attempts(name).unwrap()))
            .filter(|it| hidden_ids.contains(&it.id) && known_attempts.iter().all(|known| known.id != it.id));
        for hidden in hidden_attempts {
            let expected_salts = HashSet::from(derive_salts(name, hidden.get_action(), hidden.occurrence));
            let repetitions = sent_attempts.iter().filter(|sent| {
                let salts = [*sent, &hidden].map(|it| to_single_use_salt(it.transaction.body.salt));
                (sent.get_action(), sent.occurrence) == (hidden.get_action(), hidden.occurrence)
                    && HashSet::from(salts) == expected_salts
            });
            self.ledger.reports.exempt_pairs.extend(repetitions.map(|it| (it.id.min(hidden.id), it.id.max(hidden.id))));
        }
        Ok(())
    }

    /// Returns the month's payroll, perhaps with a correction of every amount.
    fn draw_corrected_payroll(&mut self, reference: &str) -> Vec<Action> {
        let first_amount = 1000 * u64::from(self.ledger.reports.month) + 100 * self.ledger.random.random_range(0..3);
        build_payroll(reference, |index| first_amount + u64::from(index))
    }

    fn run_single_payment(&mut self) -> Result<(), String> {
        let actions = self.build_monthly_payroll("invoice");
        self.run_with_faults(&BatchName::Unnamed, &actions[..1])?;
        for _ in 0..2 {
            self.draw_accidents(false);
            self.run_with_faults(&self.name_file("suppliers"), &actions)?;
        }
        Ok(())
    }

    fn run_correction(&mut self, name: &BatchName) -> Result<(), String> {
        let (actions, receipt_count) = (self.build_monthly_payroll("0123"), self.ledger.receipts.len());
        self.ledger.failure_probability = *[0.3, 1.0].choose(&mut self.ledger.random).unwrap();
        let results = self.run_with_faults(name, &actions)?;
        self.ledger.failure_probability = 0.0;
        let Some(index) = results.and_then(|results| results.iter().position(|is_paid| !is_paid)) else {
            return Ok(());
        };
        let correction = self.build_monthly_payroll("123").swap_remove(index);
        self.run_with_faults(&BatchName::Explicit(format!("correction {}", self.ledger.reports.month)), &[correction])?;
        for _ in 0..2 {
            // Without a receipt, only its journal shows that the batch has run.
            if self.ledger.receipts.len() > receipt_count + 1 {
                self.draw_accidents(false);
            }
            self.run_with_faults(name, &actions)?;
        }
        Ok(())
    }

    fn run_overlap(&mut self, name: &BatchName) -> Result<(), String> {
        let actions = self.build_monthly_payroll("salary");
        let other_sender = self.draw_event(0.5).then(|| create_sender(self.senders[0].journal.create_copy()));
        let [name, other_name] = match other_sender.is_some() && self.draw_event(0.5) {
            true => [name.clone(), name.clone()],
            false => ["payroll", "payroll (1)"].map(|stem| self.name_file(stem)),
        };
        let ([faults, other_faults], mut other_result) = ([self.draw_faults(), self.draw_faults()], Ok(None));
        let (call_count, block_count) =
            (self.ledger.random.random_range(0..9), 2000 * self.ledger.random.random_range(0..2));
        // Another journal cannot see what is in flight.
        let quiet_block_count = if other_sender.is_some() { QUIET_BLOCK_COUNT } else { 0 };
        let mut run_other = |ledger: &mut Ledger| {
            ledger.append_blocks(quiet_block_count);
            let sender = other_sender.as_ref().unwrap_or(&self.senders[0]);
            other_result = ledger.run_payer(sender, (&other_name, &actions), other_faults, None);
            ledger.append_blocks(quiet_block_count + block_count);
        };
        self.ledger.run_payer(&self.senders[0], (&name, &actions), faults, Some((call_count, &mut run_other)))?;
        other_result.map(drop)
    }
}
