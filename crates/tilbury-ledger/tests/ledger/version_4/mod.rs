//! The rules that protocol version 4 adds.

pub(crate) mod admissions;
mod atomicity;
mod fees;
pub(crate) mod generator;
pub(crate) mod hold_properties;
pub(crate) mod holds;
pub(crate) mod keys;
pub(crate) mod migration;
pub(crate) mod model;
mod quotas;

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_authority_key};
use tilbury_types::{
    AssetId, BatchEntry, Compound, GovernanceAction, GovernanceRequest, IdempotencyKey, Instruction, KeyId, Leg,
    Receipt, ResultCode, Transaction,
};

use crate::test_chain::{TestChain, build_transfer, get_address};

pub(crate) const DAY_S: u32 = 86_400;
pub(crate) const CANCEL: Leg = Leg::Cancel { fee_asset: PAYMENT_ASSET };

pub(crate) fn build_key(id_byte: u8, deadline_s: u32) -> Option<IdempotencyKey> {
    Some(IdempotencyKey { id: KeyId([id_byte; 16]), deadline_s })
}

pub(crate) fn build_payment(recipient_index: usize, amount: u64) -> Leg {
    Leg::Transfer(build_transfer(recipient_index, 0, amount))
}

pub(crate) fn build_invoice(recipient_index: usize, amount: u64, expiry_s: u32) -> Leg {
    Leg::PayInvoice { transfer: build_transfer(recipient_index, 0, amount), expiry_s }
}

pub(crate) fn build_governance_leg(fee_asset: AssetId, action: GovernanceAction) -> Leg {
    Leg::Governance(Box::new(GovernanceRequest { fee_asset, action }))
}

pub(crate) fn build_instruction(owner_index: usize, key: Option<IdempotencyKey>, legs: Vec<Leg>) -> Instruction {
    Instruction { owner: Some(get_address(owner_index)), key, legs }
}

pub(crate) fn join_instructions(is_atomic: bool, instructions: impl Into<Vec<Instruction>>) -> Compound {
    Compound { is_atomic, instructions: instructions.into(), ..Compound::default() }
}

impl TestChain {
    /// Signs `compound` with the accounts `key_indices`, of which the first is the sender.
    pub(crate) fn sign_compound(&mut self, key_indices: &[usize], compound: Compound) -> Transaction {
        let single = self.sign_action(&derive_account_key(key_indices[0]), compound.into());
        if key_indices.len() == 1 { single } else { self.sign_jointly(key_indices, &single.body) }
    }

    /// Adds a block with the result of [`Self::sign_compound`], and returns its receipts.
    pub(crate) fn execute_compound(&mut self, key_indices: &[usize], compound: Compound) -> Vec<Receipt> {
        let transaction = self.sign_compound(key_indices, compound);
        let receipts = self.add_block(&[transaction], &[]).receipts.to_vec();
        self.assert_supplies();
        receipts
    }

    /// Adds a block with one instruction of the account `owner_index`, and returns the result codes.
    pub(crate) fn execute_legs(
        &mut self,
        owner_index: usize,
        key: Option<IdempotencyKey>,
        legs: &[Leg],
    ) -> Vec<ResultCode> {
        list_codes(&self.execute_compound(&[owner_index], Compound::new(key, legs.to_vec())))
    }

    pub(crate) fn set_key_quota(&mut self, asset: AssetId, quota: Option<u32>) -> ResultCode {
        let compound = Compound::new(None, vec![Leg::SetKeyQuota { fee_asset: AssetId(0), asset, quota }]);
        let transaction = self.sign_action(&derive_authority_key(), compound.into());
        self.execute_transactions(&[transaction])[0]
    }

    pub(crate) fn execute_as_authority(&mut self, action: GovernanceAction) {
        let transaction = self.sign_as_authority(action);
        assert_eq!(self.execute_transactions(&[transaction])[0], ResultCode::SUCCESS);
    }

    pub(crate) fn to_entry(&self, transaction: &Transaction) -> BatchEntry {
        BatchEntry::new(&self.chain_id, transaction.clone()).unwrap()
    }

    fn list_balances<const COUNT: usize>(&self) -> [u64; COUNT] {
        std::array::from_fn(|index| self.get_balance(&get_address(index), PAYMENT_ASSET))
    }
}

fn list_codes(receipts: &[Receipt]) -> Vec<ResultCode> {
    receipts.iter().map(|receipt| receipt.code).collect()
}

fn list_fees(receipts: &[Receipt]) -> Vec<u64> {
    receipts.iter().map(|receipt| receipt.fee.0).collect()
}
