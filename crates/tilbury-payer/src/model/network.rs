//! The real ledger, and the transactions that are on their way to it.

use std::sync::{Arc, LazyLock};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_account_key};
use tilbury_ledger::{InitialState, Ledger};
use tilbury_orders::{Audit, FinalReceipt, Part};
use tilbury_types::{
    Action, Address, Amount, Attestation, Batch, BatchEntry, BlockTemplate, BlsSignature, ChainId, Ed25519SecretKey,
    Genesis, Lane, PROTOCOL_VERSION_1, PROTOCOL_VERSION_2, QuorumSignature, ReceiptPrefix, Reference, SeatIndex,
    ShortBytes, SignerBitmap, Term, Transaction, Transfer, Vote, convert_allocations_hash,
};

pub(super) const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// The balance of each account at genesis.
pub(super) const INITIAL_BALANCE: u64 = 100_000_000_000;
const SLOT_DURATION_MS: u64 = 1000;

static GENESIS: LazyLock<(Genesis, InitialState)> = LazyLock::new(|| {
    let mut builder = GenesisBuilder::new(4, 0, 3);
    builder.parameters.genesis_time_ms = 1_800_000_000_000;
    builder.parameters.slot_duration_ms = SLOT_DURATION_MS;
    builder.parameters.epoch_length = 100_000;
    builder.account_balance = Amount(INITIAL_BALANCE);
    let (genesis, allocations) = builder.build();
    (genesis, InitialState { allocations, carried: None })
});
/// The keys of the account that pays, of its recipient, and of an account that funds it.
static KEYS: LazyLock<[Ed25519SecretKey; 3]> = LazyLock::new(|| [0, 1, 2].map(derive_account_key));

pub(super) fn get_payer_key() -> &'static Ed25519SecretKey {
    &KEYS[0]
}

fn build_transfer_to(recipient: Address, amount: u64, reference: &str) -> Transfer {
    let reference = Reference::Invoice(ShortBytes::new(reference.as_bytes()).unwrap());
    Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(amount), reference }
}

pub(super) fn build_transfer(amount: u64, reference: &str) -> Transfer {
    build_transfer_to(KEYS[1].get_address(), amount, reference)
}

pub(super) struct Network {
    pub(super) random: StdRng,
    /// The probability of each fault of a request.
    pub(super) fault_probability: f64,
    /// Whether no gateway serves a part by its key.
    pub(super) hides_keys: bool,
    /// The version that audits show. It can be 5 on a ledger of version 6, which stands for a later switch.
    pub(super) protocol_version: u16,
    pub(super) ledger_version: u16,
    genesis: Genesis,
    ledger: Ledger,
    pub(super) chain_id: ChainId,
    /// The time of the latest block.
    pub(super) time_ms: u64,
    pub(super) export_time_ms: Option<u64>,
    pub(super) in_flight: Vec<Transaction>,
    /// The payer's account before each block.
    pub(super) audits: Vec<Arc<Audit>>,
    /// The payer's receipts on this chain.
    pub(super) receipts: Vec<FinalReceipt>,
    /// Those on the chains from which it was exported.
    pub(super) exported_receipts: Vec<FinalReceipt>,
    /// Number of `receipts` that every gateway has pruned.
    pub(super) pruned_count: usize,
    pub(super) log: Vec<String>,
}

impl Network {
    pub(super) fn new(seed: u64, ledger_version: u16) -> Self {
        let (mut genesis, state) = (GENESIS.0.clone(), &GENESIS.1);
        genesis.allocations_hash =
            convert_allocations_hash(&genesis.allocations_hash, PROTOCOL_VERSION_1, ledger_version);
        let mut network = Self {
            random: StdRng::seed_from_u64(seed),
            fault_probability: 0.0,
            hides_keys: false,
            protocol_version: ledger_version,
            ledger_version,
            genesis: genesis.clone(),
            ledger: Ledger::from_initial_state(&genesis, state).unwrap(),
            chain_id: genesis.compute_chain_id(),
            time_ms: genesis.parameters.genesis_time_ms,
            export_time_ms: None,
            in_flight: Vec::new(),
            audits: Vec::new(),
            receipts: Vec::new(),
            exported_receipts: Vec::new(),
            pruned_count: 0,
            log: Vec::new(),
        };
        // No timed ID of a scenario precedes the chain.
        network.append_block(DAY_MS, Vec::new());
        network
    }

    pub(super) fn draw_fault(&mut self) -> bool {
        self.random.random_bool(self.fault_probability)
    }

    /// Finalizes a block with `transactions`, one slot plus `delay_ms` after the latest.
    pub(super) fn append_block(&mut self, delay_ms: u64, transactions: Vec<Transaction>) {
        self.time_ms += SLOT_DURATION_MS + delay_ms;
        let address = get_payer_key().get_address();
        let parent = self.ledger.get_finalized_header().compute_id();
        let record = self.ledger.get_account(&address).unwrap_or_default();
        let to_batch = |it| Arc::new(Batch::new(vec![BatchEntry::new(&self.chain_id, it).unwrap()]).unwrap());
        let batches = Vec::from_iter(transactions.into_iter().map(to_batch));
        // The ledger leaves the signatures of attestations to consensus.
        let vote = Vote { term: Term(0), source: self.ledger.get_finalized_header().source, target: parent };
        let signers = SignerBitmap::from_signers(4, (0..4).map(SeatIndex));
        let signature = QuorumSignature { signers, aggregate: BlsSignature::ZERO };
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_2,
            parent,
            slot: self.genesis.parameters.get_slot(self.time_ms),
            source: parent,
            proposer: SeatIndex(0),
            attestations: Vec::from_iter((parent.height.0 > 0).then_some(Attestation { vote, signature })),
        };
        let (_, block) = self.ledger.build_block(template, Vec::new(), &batches).unwrap();
        self.ledger.finalize(&block.id.hash).unwrap();
        let height = block.id.height;
        let timestamp_ms = self.time_ms;
        self.audits.push(Audit { record, height, timestamp_ms, protocol_version: self.protocol_version }.into());
        let receipts = (0..block.receipts.len()).map(|index| block.receipts.decode_receipt(index));
        for receipt in receipts.filter(|receipt| receipt.sender == address) {
            self.log.push(format!(
                "block {height} at {timestamp_ms}: {} {} {:?}",
                receipt.id, receipt.code, receipt.detail
            ));
            self.receipts.push(FinalReceipt { receipt, height, block_hash: block.id.hash, timestamp_ms });
        }
    }

    /// Appends a block with some of the transactions in flight, in any order. The others can execute later.
    pub(super) fn execute_transactions(&mut self, delay_ms: u64) {
        let mut transactions = Vec::new();
        for transaction in std::mem::take(&mut self.in_flight) {
            match self.draw_fault() {
                true => self.in_flight.push(transaction),
                false => transactions.insert(self.random.random_range(0..=transactions.len()), transaction),
            }
        }
        self.append_block(delay_ms, transactions);
    }

    /// Executes `action` for the account of `key` at once.
    pub(super) fn execute_action(&mut self, key: &Ed25519SecretKey, action: Action) {
        let salt = self.random.random::<u64>() | 1 << 63;
        let transaction = Transaction::sign(&self.chain_id, key, salt, self.time_ms + 60_000, action);
        self.append_block(0, vec![transaction]);
    }

    /// Raises the payer's balance by a quarter of [`INITIAL_BALANCE`], up to three times.
    pub(super) fn fund_payer(&mut self) {
        let transfer = build_transfer_to(get_payer_key().get_address(), INITIAL_BALANCE / 4, "funds");
        self.execute_action(&KEYS[2], Action::Transfer(transfer));
    }

    /// Returns the latest part with `prefix`, unless it is pruned.
    pub(super) fn find_part(&self, prefix: ReceiptPrefix) -> Option<Part> {
        let receipts = &self.receipts[self.pruned_count..];
        let index = receipts.iter().rposition(|it| it.parse_id().prefix == prefix && it.parse_id().leg_index == 0)?;
        Some(receipts[index..][..receipts[index].parse_id().leg_count.into()].into())
    }

    /// Replaces the chain with one that starts from its state, and has none of its receipts.
    pub(super) fn export_chain(&mut self) {
        let exported = self.ledger.get_finalized_state().export_state();
        self.genesis.assets = exported.assets;
        self.genesis.assets[0].supply.0 +=
            self.genesis.validators.iter().map(|validator| validator.stake.0).sum::<u64>();
        self.genesis.allocations_hash = exported.initial_state.compute_hash();
        self.genesis.parameters.genesis_time_ms = self.time_ms;
        self.ledger = Ledger::from_initial_state(&self.genesis, &exported.initial_state).unwrap();
        self.chain_id = self.genesis.compute_chain_id();
        self.export_time_ms = Some(self.time_ms);
        self.ledger_version = 6;
        self.exported_receipts.append(&mut self.receipts);
        self.pruned_count = 0;
        self.in_flight.clear();
        self.audits.clear();
        self.append_block(0, Vec::new());
    }

    /// Iterates over the payer's receipts on all chains.
    pub(super) fn iterate_receipts(&self) -> impl Iterator<Item = &FinalReceipt> {
        self.exported_receipts.iter().chain(&self.receipts)
    }
}
