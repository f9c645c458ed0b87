//! The real ledger, and the transactions that are on their way to it.

use std::sync::{Arc, LazyLock};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_account_key, derive_authority_key};
use tilbury_ledger::{InitialState, Ledger};
use tilbury_types::{
    Action, Address, Attestation, Batch, BatchEntry, BlockTemplate, BlsSignature, ChainId, Compound, Ed25519SecretKey,
    Genesis, GovernanceAction, GovernanceRequest, Hash, Leg, PROTOCOL_VERSION_2, QuorumSignature, STAKING_ASSET,
    SeatIndex, SignerBitmap, Term, Transaction, TransactionId, Vote,
};

use crate::chain::{Audit, FinalReceipt};

pub(crate) const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const SLOT_DURATION_MS: u64 = 1000;

static GENESIS: LazyLock<(Genesis, InitialState)> = LazyLock::new(|| {
    let mut builder = GenesisBuilder::new(4, 0, 2);
    (builder.parameters.genesis_time_ms, builder.parameters.slot_duration_ms) = (1_800_000_000_000, SLOT_DURATION_MS);
    builder.parameters.epoch_length = 100_000;
    let (mut genesis, allocations) = builder.build();
    let state = InitialState { allocations, carried: None };
    genesis.allocations_hash = state.compute_hash();
    (genesis, state)
});

pub(crate) struct Network {
    pub(crate) random: StdRng,
    pub(crate) has_faults: bool,
    /// Whether no gateway proves the account.
    pub(super) is_unreachable: bool,
    /// The index in `audits` of the state that the gateways serve until they are asked for the present one.
    pub(super) lagging_index: Option<usize>,
    /// Whether that lag is too short for the age of an audit to show it.
    pub(super) is_lag_short: bool,
    /// The index of the oldest audit that a random fault serves.
    pub(super) min_stale_index: usize,
    pub(crate) ledger: Ledger,
    pub(crate) chain_id: ChainId,
    /// The key of the account that pays.
    pub(crate) key: Ed25519SecretKey,
    /// The time of the latest block.
    pub(crate) time_ms: u64,
    /// The time by which every local clock is behind `time_ms`.
    pub(super) clock_lag_ms: u64,
    /// Number of times that the machines have restarted.
    pub(super) boot_count: u32,
    /// The highest number of receipts in an update of a settlement.
    pub(super) max_update_length: usize,
    /// The time that passes between the choice of a transaction's expiry and its submission.
    pub(super) signing_delay_ms: u64,
    /// The time by which every local clock is ahead of `time_ms`, because later blocks are not final.
    pub(super) finality_delay_ms: u64,
    /// The time before which the gateways refuse submissions as `rate_limited`.
    pub(super) rate_limit_end_ms: u64,
    /// The transactions of the next block.
    pub(super) unfinalized_transactions: Vec<Transaction>,
    pub(crate) in_flight: Vec<Transaction>,
    /// The account before each block.
    pub(crate) audits: Vec<Audit>,
    /// The hash of the block of each of `audits`.
    pub(super) block_hashes: Vec<Hash>,
    /// The account's receipts.
    pub(crate) receipts: Vec<FinalReceipt>,
    pub(crate) other_receipts: Vec<FinalReceipt>,
    /// Number of the account's receipts that every gateway has pruned.
    pub(crate) pruned_count: usize,
    pub(crate) log: Vec<String>,
}

impl Network {
    /// Starts a chain, whose ID depends on `seed`.
    pub(super) fn new(seed: u64) -> Self {
        let genesis = Genesis { network_name: format!("model-{seed}"), ..GENESIS.0.clone() };
        let (in_flight, audits, receipts, other_receipts, log) = Default::default();
        let mut network = Self {
            random: StdRng::seed_from_u64(seed),
            has_faults: false,
            is_unreachable: false,
            lagging_index: None,
            is_lag_short: false,
            min_stale_index: 0,
            ledger: Ledger::from_initial_state(&genesis, &GENESIS.1).unwrap(),
            chain_id: genesis.compute_chain_id(),
            key: derive_account_key(0),
            time_ms: genesis.parameters.genesis_time_ms,
            clock_lag_ms: 0,
            boot_count: 0,
            max_update_length: usize::MAX,
            finality_delay_ms: 0,
            rate_limit_end_ms: 0,
            unfinalized_transactions: Vec::new(),
            signing_delay_ms: 0,
            in_flight,
            audits,
            block_hashes: Vec::new(),
            receipts,
            other_receipts,
            pruned_count: 0,
            log,
        };
        network.append_block(0, Vec::new());
        network
    }

    pub(super) fn draw_fault(&mut self, probability: f64) -> bool {
        self.has_faults && self.random.random_bool(probability)
    }

    /// Finalizes a block with `transactions`, one slot plus `delay_ms` after the latest.
    pub(crate) fn append_block(&mut self, delay_ms: u64, transactions: Vec<Transaction>) {
        self.time_ms += SLOT_DURATION_MS + delay_ms;
        let (address, parent) = (self.key.get_address(), self.ledger.get_finalized_header().compute_id());
        let record = self.ledger.get_account(&address).unwrap_or_default();
        let to_batch = |it| Arc::new(Batch::new(vec![BatchEntry::new(&self.chain_id, it).unwrap()]).unwrap());
        let batches: Vec<_> = self.unfinalized_transactions.drain(..).chain(transactions).map(to_batch).collect();
        // The ledger leaves the signatures of attestations to consensus.
        let vote = Vote { term: Term(0), source: self.ledger.get_finalized_header().source, target: parent };
        let signature = QuorumSignature {
            signers: SignerBitmap::from_signers(4, (0..4).map(SeatIndex)),
            aggregate: BlsSignature::ZERO,
        };
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_2,
            parent,
            slot: GENESIS.0.parameters.get_slot(self.time_ms),
            source: parent,
            proposer: SeatIndex(0),
            attestations: Vec::from_iter((parent.height.0 > 0).then_some(Attestation { vote, signature })),
        };
        let (_, block) = self.ledger.build_block(template, Vec::new(), &batches).unwrap();
        self.ledger.finalize(&block.id.hash).unwrap();
        let (height, block_hash, timestamp_ms) = (block.id.height, block.id.hash, self.time_ms);
        self.block_hashes.push(block_hash);
        self.audits.push(Audit { record, height, timestamp_ms, protocol_version: block.header.protocol_version });
        for receipt in (0..block.receipts.len()).map(|index| block.receipts.decode_receipt(index)) {
            if receipt.sender == address {
                self.log.push(format!("block {height} at {timestamp_ms}: {receipt:?}"));
                self.receipts.push(FinalReceipt { receipt, height, block_hash, timestamp_ms });
            } else {
                self.other_receipts.push(FinalReceipt { receipt, height, block_hash, timestamp_ms });
            }
        }
    }

    /// Returns the receipt `id` of any sender, unless it is pruned.
    pub(super) fn find_receipt(&self, id: &TransactionId) -> Option<FinalReceipt> {
        self.receipts[self.pruned_count..].iter().chain(&self.other_receipts).find(|it| it.receipt.id == *id).cloned()
    }

    /// Executes `action` for the account of `key` at once.
    pub(crate) fn execute_action(&mut self, key: &Ed25519SecretKey, action: Action) -> TransactionId {
        let transaction = Transaction::sign(&self.chain_id, key, 0, self.time_ms + 60_000, action);
        let id = transaction.body.compute_id(&self.chain_id);
        self.append_block(0, vec![transaction]);
        id
    }

    /// Makes the transfers to `holder` fail, or succeed again.
    pub(crate) fn set_frozen(&mut self, holder: Address, is_frozen: bool) {
        let build_action = if is_frozen { GovernanceAction::Freeze } else { GovernanceAction::Unfreeze };
        let request = GovernanceRequest { fee_asset: STAKING_ASSET, action: build_action(PAYMENT_ASSET, holder) };
        self.execute_action(&derive_authority_key(), Action::Governance(request.into()));
    }

    pub(super) fn set_key_quota(&mut self, quota: u32) {
        let leg = Leg::SetKeyQuota { fee_asset: STAKING_ASSET, asset: PAYMENT_ASSET, quota: Some(quota) };
        self.execute_action(&derive_authority_key(), Compound::new(None, vec![leg]).into());
    }

    /// Delivers any transaction that is in flight. A fault loses it, or keeps a copy in flight.
    pub(super) fn deliver_transaction(&mut self) {
        if !self.in_flight.is_empty() {
            let index = self.random.random_range(0..self.in_flight.len());
            let transaction =
                if self.draw_fault(0.3) { self.in_flight[index].clone() } else { self.in_flight.remove(index) };
            if !self.draw_fault(0.1) {
                self.append_block(0, vec![transaction]);
            }
        }
    }

    /// Makes the gateways drop the receipts that are older than `retention_ms`.
    pub(crate) fn prune_receipts(&mut self, retention_ms: u64) {
        let count = self.receipts.partition_point(|it| it.timestamp_ms + retention_ms < self.time_ms);
        self.pruned_count = self.pruned_count.max(count);
    }
}
