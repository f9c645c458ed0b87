//! The authority, which is also an issuer and an m-of-n account. It sends every kind of governance action in turn.

use tilbury_types::{
    Action, Address, Amount, AssetFees, AssetId, Authorization, BatchEntry, ChainId, Ed25519Signature, Genesis,
    GovernanceAction, GovernanceRequest, Lane, Receipt, Reference, ResultCode, STAKING_ASSET, SignerSet, Term,
    Transaction, TransactionBody, TransactionId, Transfer, VersionSchedule, fixtures,
};

use crate::checks::{CheckResult, Violation};

const STEP_COUNT: u64 = 15;
const VALIDITY_MS: u64 = 60 * 60 * 1000;

pub(crate) struct Governor {
    chain_id: ChainId,
    account: Address,
    block_limit: u32,
    /// The version of the chain. Scheduling it cancels any other schedule.
    protocol_version: u16,
    /// Number of its transactions that are final. It sends the next one only then, so each has a known result.
    pub(crate) final_count: u64,
    pending_transaction: Option<(TransactionId, ResultCode)>,
}

/// Returns the three signers that the account has during `round`. Each round replaces one.
fn list_signers(round: u64) -> Vec<Address> {
    (round..round + 3).map(|index| fixtures::derive_network_key(index as usize).get_address()).collect()
}

impl Governor {
    pub(crate) fn new(genesis: &Genesis, protocol_version: u16) -> Self {
        let (chain_id, block_limit) = (genesis.compute_chain_id(), genesis.parameters.max_block_transaction_count);
        Self {
            chain_id,
            account: genesis.authority,
            block_limit,
            protocol_version,
            final_count: 0,
            pending_transaction: None,
        }
    }

    /// Returns the next action and its expected result. Each round has a new asset.
    fn build_action(&self) -> (Action, ResultCode) {
        use GovernanceAction::*;
        let (round, step) = (self.final_count / STEP_COUNT, self.final_count % STEP_COUNT);
        let (asset, holder) = (AssetId(round as u16 + 1), fixtures::derive_account_key(0).get_address());
        let fees = AssetFees { fee: Amount(step), account_price: Amount(3) };
        let transfer =
            Transfer { recipient: holder, lane: Lane(0), asset, amount: Amount(100), reference: Reference::None };
        let succeed = |action| (action, ResultCode::SUCCESS);
        let (action, code) = match step {
            0 => succeed(SetSigners(SignerSet::new(2, list_signers(round)).expect("the keys differ"))),
            1 => succeed(AddAsset { code: format!("T{round}"), decimals: 2, fees, issuer: self.account }),
            2 => succeed(Mint(asset, Amount(1000))),
            3 => succeed(SetFees(asset, fees)),
            4 => succeed(Freeze(asset, holder)),
            5 => return (Action::Transfer(transfer), ResultCode::RECIPIENT_FROZEN),
            6 => succeed(Unfreeze(asset, holder)),
            7 => return (Action::Transfer(transfer), ResultCode::SUCCESS),
            8 => succeed(Burn(asset, Amount(500))),
            9 => succeed(SetIssuer(asset, holder)),
            10 => (Mint(asset, Amount(1)), ResultCode::NOT_ISSUER),
            11 => succeed(SetBlockLimit(self.block_limit)),
            12 => succeed(ScheduleVersion(VersionSchedule { version: self.protocol_version, term: Term(0) })),
            // The scenario decides who holds a seat, so this names an account that is no candidate.
            13 => (RemoveCandidate(holder), ResultCode::NOT_ADMITTED),
            _ => succeed(SetAuthority(self.account)),
        };
        (Action::Governance(Box::new(GovernanceRequest { fee_asset: STAKING_ASSET, action })), code)
    }

    /// Returns the next transaction, which is an offline one, unless the previous one is not final yet.
    pub(crate) fn take_next_entry(&mut self, now_ms: u64) -> Option<BatchEntry> {
        if self.pending_transaction.is_some() {
            return None;
        }
        let (action, expected_code) = self.build_action();
        let body = TransactionBody::new(&self.chain_id, self.account, self.final_count, now_ms + VALIDITY_MS, action);
        let keys = self.final_count.checked_sub(1).map_or(vec![self.account], |count| list_signers(count / STEP_COUNT));
        let signatures = keys.into_iter().take(2).map(|key| (key, Ed25519Signature::ZERO)).collect();
        let (body, authorization) = (
            TransactionBody { offline_max_fee: Some(Amount(1000)), ..body },
            Authorization::combine_signatures(signatures),
        );
        let entry = BatchEntry::new(&self.chain_id, Transaction { body, authorization }).expect("it is well-formed");
        self.pending_transaction = Some((*entry.get_id(), expected_code));
        Some(entry)
    }

    pub(crate) fn check_receipt(&mut self, receipt: &Receipt) -> CheckResult {
        let Some((_, expected_code)) = self.pending_transaction.take_if(|(id, _)| *id == receipt.id) else {
            return Ok(());
        };
        self.final_count += 1;
        if receipt.code == expected_code { Ok(()) } else { Err(Violation::WrongResult(receipt.code, expected_code)) }
    }
}
