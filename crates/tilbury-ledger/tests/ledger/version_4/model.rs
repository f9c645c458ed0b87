//! Compares the ledger with a reference model, which uses ordered maps and reverts by copying itself.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tilbury_types::{
    Action, Address, Amount, ChainId, KeyedReceiptId, REWARD_ADDRESS, ResultCode as Code, TransactionId, Transfer,
    encode,
};

use super::generator::Generator;
use super::*;
use crate::governance::{EURO, add_asset, load_snapshot};
use crate::test_chain::describe_network;

const QUOTA: usize = 40;
const ASSETS: [AssetId; 2] = [PAYMENT_ASSET, EURO];

/// Returns the fee and the account price.
fn get_fees(asset: AssetId) -> (u64, u64) {
    if asset == EURO { (1, 0) } else { (10, 100) }
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Account {
    /// By asset.
    balances: [u64; 3],
    outgoing_sequence: u64,
    incoming_sequence: u64,
}

#[derive(Clone)]
struct Entry {
    asset: AssetId,
    expiry_s: u32,
    is_long: bool,
    /// The value of [`Model::step_index`] when it was added.
    step_index: u64,
}

#[derive(Clone)]
struct Model {
    chain_id: ChainId,
    /// The issuer of [`EURO`], and the account that is frozen in it.
    issuer: Address,
    frozen_address: Address,
    time_s: u32,
    /// Counts the calls of [`Self::revert_on_error`]. Within one, earlier short entries count against the long limits too.
    step_index: u64,
    accounts: BTreeMap<Address, Account>,
    /// By the encoding of a key with its owner, or of an invoice.
    entries: BTreeMap<Vec<u8>, Entry>,
    executed_ids: BTreeSet<TransactionId>,
    /// The offline transactions without a refusal, with their expiry.
    completed_ids: BTreeSet<(TransactionId, u64)>,
    /// The asset and fee of each leg of the current transaction.
    fees: Vec<(AssetId, u64)>,
}

fn check_condition(is_valid: bool, code: Code) -> Result<(), Code> {
    is_valid.then_some(()).ok_or(code)
}

impl Model {
    fn change_balance(&mut self, address: Address, asset: AssetId, change: i64) -> Result<(), Code> {
        let balance = &mut self.accounts.entry(address).or_default().balances[usize::from(asset.0)];
        *balance = balance.checked_add_signed(change).ok_or(Code::INSUFFICIENT_FUNDS)?;
        Ok(())
    }

    fn revert_on_error<T, E>(&mut self, run_step: impl FnOnce(&mut Self) -> Result<T, E>) -> Result<T, E> {
        self.step_index += 1;
        let saved = self.clone();
        run_step(self).inspect_err(|_| *self = saved)
    }

    /// `codes` are those for an invalid deadline, a repetition and a full quota.
    fn add_entry(&mut self, name: Vec<u8>, asset: AssetId, deadline_s: u32, codes: [Code; 3]) -> Result<(), Code> {
        check_condition((self.time_s..=self.time_s + 15 * DAY_S).contains(&deadline_s), codes[0])?;
        check_condition(!self.entries.contains_key(&name), codes[1])?;
        let entries = self.entries.values().filter(|entry| entry.asset == asset);
        let (total_count, long_count) = (
            entries.clone().count(),
            entries.filter(|entry| entry.is_long || entry.step_index == self.step_index).count(),
        );
        let is_long = deadline_s > self.time_s + 900;
        let max_long_count = if deadline_s > self.time_s + 2 * DAY_S { QUOTA / 2 } else { QUOTA };
        check_condition(total_count < QUOTA + QUOTA / 5 && (!is_long || long_count < max_long_count), codes[2])?;
        let expiry_s = deadline_s.next_multiple_of(if is_long { 3600 } else { 60 });
        self.entries.insert(name, Entry { asset, expiry_s, is_long, step_index: self.step_index });
        Ok(())
    }

    fn charge_fee(&mut self, compound: &Compound, sender: Address, position: usize, fee: u64) -> Result<(), Code> {
        self.fees[position].1 += fee;
        let asset = self.fees[position].0;
        let total: u64 = self.fees.iter().filter(|it| it.0 == asset).map(|it| it.1).sum();
        check_condition(compound.max_fees.iter().all(|it| it.0 != asset || total <= it.1.0), Code::FEE_ABOVE_MAXIMUM)?;
        self.change_balance(sender, asset, -(fee as i64))
    }

    fn charge_initial_fees(&mut self, compound: &Compound, sender: Address) -> Result<(), Code> {
        self.fees = compound.iterate_legs().map(|(_, leg)| (leg.get_fee_asset(), 0)).collect();
        for (position, (instruction, leg)) in compound.iterate_legs().enumerate() {
            let (owner, asset) = (instruction.get_owner(&sender), leg.get_fee_asset());
            check_condition((sender, asset) != (self.frozen_address, EURO), Code::OWNER_FROZEN)?;
            let price_count = u64::from(position == 0 && (compound.is_offline || !self.accounts.contains_key(&sender)))
                + u64::from(owner != sender && !self.accounts.contains_key(&owner));
            self.accounts.entry(owner).or_default();
            let (is_free, (fee, price)) =
                (leg.get_transfer().is_none() && (sender, asset) == (self.issuer, EURO), get_fees(asset));
            self.charge_fee(compound, sender, position, if is_free { 0 } else { fee + price_count * price })?;
        }
        Ok(())
    }

    /// Returns the result code and the incoming sequence number of the leg at `position`.
    fn execute_leg(&mut self, compound: &Compound, sender: Address, position: usize) -> Result<(Code, u64), Code> {
        let (instruction, leg) = compound.iterate_legs().nth(position).unwrap();
        let owner = instruction.get_owner(&sender);
        check_condition((owner, leg.get_fee_asset()) != (self.frozen_address, EURO), Code::OWNER_FROZEN)?;
        if let Leg::PayInvoice { transfer, expiry_s } = leg {
            let codes = [Code::INVALID_EXPIRY, Code::INVOICE_PAID, Code::INVOICE_QUOTA_EXCEEDED];
            self.add_entry(encode(leg), transfer.asset, *expiry_s, codes)?;
        }
        if let Leg::Governance(request) = leg {
            let change = match request.action {
                GovernanceAction::Mint(_, amount) => amount.0 as i64,
                GovernanceAction::Burn(_, amount) => -(amount.0 as i64),
                _ => unreachable!(),
            };
            check_condition(owner == self.issuer, Code::NOT_ISSUER)?;
            check_condition(change != 0, Code::ZERO_AMOUNT)?;
            return self.change_balance(owner, EURO, change).map(|()| (Code::SUCCESS, 0));
        }
        let Some(&Transfer { recipient, asset, amount, .. }) = leg.get_transfer() else {
            return Ok((Code::CANCELLED, 0));
        };
        check_condition(amount.0 > 0, Code::ZERO_AMOUNT)?;
        check_condition((recipient, asset) != (self.frozen_address, EURO), Code::RECIPIENT_FROZEN)?;
        if !self.accounts.contains_key(&recipient) {
            self.charge_fee(compound, sender, position, get_fees(asset).1)?;
        }
        self.change_balance(owner, asset, -(amount.0 as i64))?;
        self.change_balance(recipient, asset, amount.0 as i64)?;
        let account = self.accounts.get_mut(&recipient).unwrap();
        account.incoming_sequence += 1;
        Ok((Code::SUCCESS, account.incoming_sequence))
    }

    /// Uses the keys of `group`, or returns the code of each of its instructions.
    fn use_keys(&mut self, group: &[Instruction], sender: Address) -> Result<(), Vec<Code>> {
        let codes = Vec::from_iter(group.iter().map(|instruction| {
            let (key, codes) = (instruction.key?, [Code::INVALID_DEADLINE, Code::KEY_USED, Code::QUOTA_EXCEEDED]);
            let name = encode(&(instruction.get_owner(&sender), key.id));
            self.add_entry(name, instruction.legs[0].get_fee_asset(), key.deadline_s, codes).err()
        }));
        let list_refusals = || codes.iter().map(|code| code.unwrap_or(Code::OTHER_INSTRUCTION_REFUSED)).collect();
        codes.iter().all(Option::is_none).then_some(()).ok_or_else(list_refusals)
    }

    fn execute_instructions(&mut self, compound: &Compound, sender: Address) -> Vec<(Code, u64)> {
        let mut results = Vec::new();
        for group in compound.instructions.chunks(if compound.is_atomic { usize::MAX } else { 1 }) {
            let positions = results.len()..results.len() + group.iter().map(|it| it.legs.len()).sum::<usize>();
            if let Err(codes) = self.revert_on_error(|model| model.use_keys(group, sender)) {
                results.extend(group.iter().zip(codes).flat_map(|(it, code)| vec![(code, 0); it.legs.len()]));
                continue;
            }
            for positions in Vec::from_iter(positions).chunks(if compound.is_atomic { usize::MAX } else { 1 }) {
                let outcome: Result<Vec<_>, _> = self.revert_on_error(|model| {
                    positions
                        .iter()
                        .map(|it| model.execute_leg(compound, sender, *it).map_err(|code| (it, code)))
                        .collect()
                });
                results.extend(outcome.unwrap_or_else(|(failed, code)| {
                    positions.iter().map(|it| (if it == failed { code } else { Code::ABORTED }, 0)).collect()
                }));
            }
        }
        results
    }

    fn execute_transaction(&mut self, transaction @ Transaction { body, .. }: &Transaction) -> Vec<Receipt> {
        let (Action::Compound(compound), sender, id) = (&body.action, body.sender, body.compute_id(&self.chain_id))
        else {
            unreachable!()
        };
        let is_skipped = body.valid_until_ms < u64::from(self.time_s) * 1000
            || self.executed_ids.contains(&id)
            || compound.previous.is_some_and(|previous| !self.completed_ids.contains(&(previous, body.valid_until_ms)))
            || transaction.iterate_signatures().count() < compound.list_parties(&sender).len()
            || self.revert_on_error(|model| model.charge_initial_fees(compound, sender)).is_err();
        if is_skipped {
            return Vec::new();
        }
        self.executed_ids.insert(id);
        let (results, mut receipts, mut sponsored) =
            (self.execute_instructions(compound, sender), Vec::new(), Vec::new());
        if compound.is_offline && !results.iter().any(|(code, _)| code.is_refusal()) {
            self.completed_ids.insert((id, body.valid_until_ms));
        }
        for instruction in &compound.instructions {
            let (owner, leg_count) = (instruction.get_owner(&sender), instruction.legs.len() as u16);
            for (leg_index, leg) in (0..).zip(&instruction.legs) {
                let position = receipts.len();
                let ((code, sequence), fee) = (results[position], Amount(self.fees[position].1));
                let receipt_id =
                    instruction.key.filter(|_| !code.is_refusal()).map_or(id.to_receipt_id(position), |key| {
                        let prefix = key.id.compute_receipt_prefix(&self.chain_id, &owner);
                        KeyedReceiptId { prefix, deadline_s: key.deadline_s, leg_count, leg_index }.to_id()
                    });
                let detail = leg.to_receipt_detail(&owner, sequence);
                receipts.push(Receipt { id: receipt_id, sender: owner, outgoing_sequence: 0, fee, code, detail });
                if owner != sender {
                    let (id, detail) = (id.to_receipt_id(results.len() + position), leg.to_fee_detail(&owner));
                    sponsored.push(Receipt { id, sender, outgoing_sequence: 0, fee, code: Code::SPONSORED, detail });
                    receipts[position].fee = Amount(0);
                }
            }
        }
        receipts.append(&mut sponsored);
        for receipt in &mut receipts {
            let account = self.accounts.get_mut(&receipt.sender).unwrap();
            account.outgoing_sequence += 1;
            receipt.outgoing_sequence = account.outgoing_sequence;
        }
        receipts
    }
}

fn read_accounts(chain: &TestChain, addresses: &[Address]) -> BTreeMap<Address, Account> {
    let records = addresses.iter().filter_map(|address| Some((*address, chain.ledger.get_account(address)?)));
    BTreeMap::from_iter(records.map(|(address, record)| {
        let balances = [0, 1, 2].map(|index| record.get_balance(AssetId(index)).0);
        let incoming_sequence = record.incoming_sequences.iter().map(|(_, sequence)| sequence).sum();
        (address, Account { balances, outgoing_sequence: record.outgoing_sequence, incoming_sequence })
    }))
}

/// Accounts 0 to 3 hold both assets. Account 0 issues [`EURO`], and account 3 is frozen in it.
pub(super) fn create_chain() -> TestChain {
    let mut builder = describe_network(6, 3);
    builder.account_balance = Amount(50_000);
    let mut chain = TestChain::from_version_4_builder(&builder);
    chain.execute_as_authority(add_asset("EUR", 0));
    chain.execute_legs(0, None, &[build_governance_leg(EURO, GovernanceAction::Mint(EURO, Amount(4000)))]);
    chain.execute_legs(
        0,
        None,
        &[1, 2, 3].map(|index| Leg::Transfer(Transfer { asset: EURO, ..build_transfer(index, 0, 1000) })),
    );
    chain.execute_legs(0, None, &[build_governance_leg(EURO, GovernanceAction::Freeze(EURO, get_address(3)))]);
    assert_eq!(ASSETS.map(|asset| chain.set_key_quota(asset, Some(QUOTA as u32))), [Code::QUOTA_SET; 2]);
    chain
}

/// Returns the result codes that have occurred.
fn check_seed(mut chain: TestChain, seed: u64) -> BTreeSet<u16> {
    let (random, addresses) = (&mut StdRng::seed_from_u64(seed), Vec::from_iter((0..60).map(get_address)));
    let mut model = Model {
        chain_id: chain.chain_id,
        issuer: addresses[0],
        frozen_address: addresses[3],
        time_s: 0,
        step_index: 0,
        accounts: read_accounts(&chain, &addresses),
        entries: BTreeMap::new(),
        executed_ids: BTreeSet::new(),
        completed_ids: BTreeSet::new(),
        fees: Vec::new(),
    };
    let (mut sent, mut codes, mut restored) = (Vec::new(), BTreeSet::new(), None);
    while chain.get_height() < 22 {
        chain.next_slot += [0, 0, 0, 0, 40, 900, 90_000].choose(random).unwrap();
        model.time_s = chain.next_slot as u32;
        model.entries.retain(|_, entry| model.time_s <= entry.expiry_s);
        // Two of these addresses have no account yet.
        let active_addresses = [&addresses[..4], &addresses[2 * chain.get_height() as usize..][..3]].concat();
        for _ in 0..30 {
            sent.push(Generator { random, chain: &chain, addresses: &active_addresses }.generate_transaction(&sent));
        }
        let transactions = Vec::from_iter(sent[sent.len().saturating_sub(45)..].sample(random, 40).cloned());
        let expected =
            Vec::from_iter(transactions.iter().flat_map(|transaction| model.execute_transaction(transaction)));
        let executed = chain.add_block(&transactions, &[]);
        let mut receipts = executed.receipts.iter().filter(|receipt| receipt.sender != REWARD_ADDRESS);
        expected
            .iter()
            .map(Some)
            .chain([None])
            .for_each(|expected| assert_eq!(receipts.next(), expected, "seed {seed}"));
        assert_eq!(read_accounts(&chain, &addresses), model.accounts, "seed {seed}");
        chain.assert_supplies();
        codes.extend(expected.iter().map(|receipt| receipt.code.0));
        restored = restored.or_else(|| (chain.get_height() == 16).then(|| load_snapshot(&chain)));
    }
    chain.assert_replays(&mut restored.unwrap(), 16);
    codes
}

/// `LEDGER_MODEL_SEED_COUNT` sets the number of seeds.
pub(crate) fn get_seed_count() -> u64 {
    std::env::var("LEDGER_MODEL_SEED_COUNT").map_or(12, |text| text.parse().unwrap())
}

#[test]
fn random_compound_transactions_have_the_receipts_and_balances_of_the_model() {
    let chain = create_chain();
    let codes = BTreeSet::from_iter((0..get_seed_count()).flat_map(|seed| check_seed(chain.clone(), seed)));
    assert_eq!(codes, [0, 1, 2, 17, 19, 20].into_iter().chain(24..=34).collect());
}
