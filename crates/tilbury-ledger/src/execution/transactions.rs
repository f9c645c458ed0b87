//! The sequential part of execution: replay checks, fees and actions, in block order.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{
    Action, Address, Amount, Batch, PlainTransfer, ResultCode, Transaction, TransactionBody, Transfer,
};

use super::preparation::{PreparedEntry, PreparedRun};
use crate::error::check_condition;
use crate::governance::{FeeTerms, Governance};
use crate::parallel::{WARM_GROUP_LENGTH, warm_cache};
use crate::receipts::{Outcome, get_entry};
use crate::staking::{ActionContext, Staking};
use crate::state::accounts::{AccountIndex, WorkingSet};
use crate::state::key_table::KeyWriter;
use crate::state::replay::{ReplayKey, ReplayWriter};

/// The state during the execution of a block.
pub(super) struct Executor<'a> {
    pub(super) batches: &'a [Arc<Batch>],
    pub(super) time_ms: u64,
    pub(super) accounts: WorkingSet,
    pub(super) replay: ReplayWriter<'a>,
    pub(super) keys: KeyWriter,
    pub(super) fee_pools: Vec<Amount>,
    pub(super) staking: Staking,
    pub(super) governance: Governance,
    pub(super) action_counts: BTreeMap<Address, usize>,
}

impl Executor<'_> {
    /// Executes `runs`, whose parties are loaded.
    pub(super) fn execute_runs(&mut self, runs: &[PreparedRun]) -> Vec<Outcome> {
        let mut outcomes = Vec::with_capacity(runs.iter().map(|run| run.entries.len()).sum());
        for run in runs {
            let indices = run.parties.list_indices();
            for (entries, indices) in run.entries.chunks(WARM_GROUP_LENGTH).zip(indices.chunks(2 * WARM_GROUP_LENGTH)) {
                warm_cache(indices.iter().map(|index| self.accounts[*index].is_controlled.into()));
                warm_cache(entries.iter().map(|entry| self.replay.load_slot(&entry.replay_key)));
                let items = entries.iter().zip(indices.as_chunks().0);
                outcomes.extend(items.filter_map(|(entry, parties)| self.execute_transaction(entry, *parties)));
            }
        }
        outcomes
    }

    /// Returns the outcome of `entry`, or `None` if it is skipped.
    #[inline]
    fn execute_transaction(&mut self, entry: &PreparedEntry, parties: [AccountIndex; 2]) -> Option<Outcome> {
        if self.replay.contains(&entry.replay_key) {
            return None;
        }
        match entry.plain_transfer.filter(|_| !self.accounts[parties[0]].is_controlled) {
            // No decoded field is needed: the sender's own key has signed, and it has no signer set and no freeze.
            Some(transfer) => {
                let terms = FeeTerms::for_transfer(transfer.asset);
                self.charge_and_run(entry, parties[0], terms, |it, fee| {
                    it.execute_transfer(transfer, parties, fee, terms)
                })
            }
            None => self.execute_decoded(entry, parties),
        }
    }

    #[inline(never)]
    fn execute_decoded(&mut self, entry: &PreparedEntry, parties: [AccountIndex; 2]) -> Option<Outcome> {
        let transaction @ Transaction { body, .. } = &get_entry(self.batches, entry.position).to_transaction();
        self.governance.check_controls(transaction).ok()?;
        let salt_second = entry.salt_second.and_then(|second| self.choose_salt_second(body, second));
        let (entry, terms) = (PreparedEntry { salt_second, ..*entry }, FeeTerms::from_body(body));
        self.charge_and_run(&entry, parties[0], terms, |it, fee| it.execute_action(&body.action, parties, fee, terms))
    }

    /// Returns the bucket of the single-use salt of `body`, for which preparation has chosen `default_second`.
    fn choose_salt_second(&self, body: &TransactionBody, default_second: u64) -> Option<u64> {
        if !self.governance.get_rules().has_long_lived_salts {
            return (!matches!(body.action, Action::Staking(_))).then_some(default_second);
        }
        // Another signer of a shared account can hold an offline transaction of the same row.
        let is_shared = self.governance.get_controls(&body.sender).is_some_and(|controls| controls.signers.is_some());
        let long_second = ReplayKey::get_salt_second(self.time_ms, true);
        Some(if is_shared && self.replay.has_salt_capacity(long_second) { long_second } else { default_second })
    }

    /// Charges the fee unless the transaction is skipped, and then calls `run_action`, which can raise the fee.
    #[inline]
    fn charge_and_run(
        &mut self,
        entry: &PreparedEntry,
        sender: AccountIndex,
        terms: FeeTerms,
        run_action: impl FnOnce(&mut Self, &mut Amount) -> Result<u64, ResultCode>,
    ) -> Option<Outcome> {
        let sender = &mut self.accounts[sender];
        let mut fee = self.governance.compute_fee(terms, sender.get_account(), sender.is_new()).ok()?;
        let account = sender.modify_account();
        account.debit(terms.asset, fee).expect("compute_fee has checked the balance");
        let outgoing_sequence = account.increment_outgoing_sequence();
        let result = if let Some(salt_second) = entry.salt_second {
            self.check_salt(entry, salt_second)
                .and_then(|key| run_action(self, &mut fee).inspect(|_| self.replay.insert(&key)))
        } else {
            run_action(self, &mut fee)
        };
        self.replay.insert(&entry.replay_key);
        self.fee_pools[usize::from(terms.asset.0)].0 += fee.0;
        let (incoming_sequence, code) = (result.unwrap_or(0), result.err().unwrap_or(ResultCode::SUCCESS));
        Some(Outcome { position: entry.position, outgoing_sequence, incoming_sequence, fee, code })
    }

    /// Returns the key that marks the single-use salt of `entry` as used, unless it is used already.
    fn check_salt(&self, entry: &PreparedEntry, expiry_second: u64) -> Result<ReplayKey, ResultCode> {
        let entry = get_entry(self.batches, entry.position);
        let new_key = ReplayKey::from_salt(&entry.get_sender(), entry.get_salt(), expiry_second);
        let is_used = new_key.iterate_salt_buckets(self.time_ms).any(|key| self.replay.contains(&key));
        check_condition(!is_used, ResultCode::SALT_USED).map(|()| new_key)
    }

    /// Returns the incoming sequence number. A transfer that creates an account adds its price to `fee`.
    #[inline]
    fn execute_transfer(
        &mut self,
        PlainTransfer { lane, asset, amount }: PlainTransfer,
        [sender, recipient]: [AccountIndex; 2],
        fee: &mut Amount,
        terms: FeeTerms,
    ) -> Result<u64, ResultCode> {
        check_condition(amount.0 > 0, ResultCode::ZERO_AMOUNT)?;
        let working = &self.accounts[recipient];
        let is_frozen = working.is_controlled && self.governance.is_frozen(&working.get_account().address, asset);
        check_condition(!is_frozen, ResultCode::RECIPIENT_FROZEN)?;
        let price = if working.is_new() { self.governance.get_account_price(asset) } else { Amount(0) };
        check_condition(fee.0.saturating_add(price.0) <= terms.max_fee.0, ResultCode::FEE_ABOVE_MAXIMUM)?;
        let total = amount.checked_add(price).ok_or(ResultCode::INSUFFICIENT_FUNDS)?;
        self.accounts[sender].modify_account().debit(asset, total).ok_or(ResultCode::INSUFFICIENT_FUNDS)?;
        fee.0 += price.0;
        let recipient = self.accounts[recipient].modify_account();
        recipient.credit(asset, amount);
        Ok(recipient.increment_incoming_sequence(lane))
    }

    fn execute_action(
        &mut self,
        action: &Action,
        parties: [AccountIndex; 2],
        fee: &mut Amount,
        terms: FeeTerms,
    ) -> Result<u64, ResultCode> {
        let (sender, governance) = (self.accounts[parties[0]].modify_account(), &mut self.governance);
        match *action {
            Action::Transfer(Transfer { lane, asset, amount, .. }) => {
                self.execute_transfer(PlainTransfer { lane, asset, amount }, parties, fee, terms)
            }
            Action::Compound(_) => unreachable!("no block up to LATEST_PROTOCOL_VERSION has a compound transaction"),
            Action::Staking(ref action) => {
                let context =
                    ActionContext { sender, governance, time_ms: self.time_ms, action_counts: &mut self.action_counts };
                self.staking.execute_action(action, context).map(|()| 0)
            }
            Action::Governance(ref request) => {
                let (open_term, has_candidate) =
                    (self.staking.get_open_term(), |owner: &_| self.staking.has_candidate(owner));
                let restricted_address =
                    governance.execute_action(&request.action, sender, open_term, self.time_ms, has_candidate)?;
                self.fee_pools.resize(governance.state.assets.len(), Amount(0));
                restricted_address.inspect(|address| self.accounts.load_account(address).is_controlled = true);
                Ok(0)
            }
        }
    }
}
