//! A chain on which one lane receives payments, and the messages that gateways build from it.

use tilbury_api::ServerMessage;
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::fixtures::{FEE, derive_account_key};
use tilbury_types::{
    AccountRecord, Address, Amount, AssetId, ChainParameters, HeaderProof, Height, Lane, Receipt, ReceiptDetail,
    Reference, ResultCode, Slot, Term, TransactionId, Transfer,
};

pub(super) const LANE: Lane = Lane(0);
const GENESIS_TIME_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
pub(super) struct Chain {
    pub(super) blocks: TestChain,
    pub(super) address: Address,
    /// The height of each payment's block, in sequence order.
    payment_heights: Vec<Height>,
    refund_heights: Vec<Height>,
}

fn create_transaction_id(number: u64) -> TransactionId {
    let mut id = TransactionId([0; 32]);
    id.0[..8].copy_from_slice(&number.to_le_bytes());
    id
}

impl Chain {
    pub(super) fn new() -> Self {
        let parameters = ChainParameters { epoch_length: 100_000, ..ChainParameters::new(GENESIS_TIME_MS, 4) };
        let (blocks, address) = (TestChain::new(parameters, Churn::Pool), derive_account_key(1).get_address());
        let mut chain = Self { blocks, address, payment_heights: Vec::new(), refund_heights: Vec::new() };
        chain.advance_time(0);
        chain
    }

    /// Returns the true time, at which the head is in its slot.
    pub(super) fn get_time_ms(&self) -> u64 {
        self.blocks.get_time_ms()
    }

    /// Sets this thread's clocks. The local one is ahead of the chain by `offset_ms`.
    pub(super) fn set_clock(&self, offset_ms: i64) {
        SIMULATED_TIMES_MS.set(Some((self.get_time_ms().saturating_add_signed(offset_ms), self.get_time_ms())));
    }

    /// Returns a transfer to the lane.
    pub(super) fn build_transfer(&self, amount: u64, reference: Reference) -> Transfer {
        Transfer { recipient: self.address, lane: LANE, asset: AssetId(0), amount: Amount(amount), reference }
    }

    pub(super) fn get_payment_count(&self) -> u64 {
        self.payment_heights.len() as u64
    }

    /// Returns the time of the block of the payment `sequence`.
    pub(super) fn get_payment_time_ms(&self, sequence: u64) -> u64 {
        let header = self.blocks.get_header(self.payment_heights[sequence as usize - 1]);
        self.blocks.get_genesis().parameters.get_slot_start_ms(header.slot)
    }

    pub(super) fn get_finalized_height(&self) -> Height {
        Height(self.blocks.get_head().height.0 - 1)
    }

    /// Finalizes a block after `empty_slot_count` empty slots.
    pub(super) fn advance_time(&mut self, empty_slot_count: u64) {
        let slot = Slot(self.blocks.get_head().slot.0 + empty_slot_count + 1);
        self.blocks.append_edited_block(Vec::new(), |header| header.slot = slot);
        self.blocks.append_block(Vec::new());
    }

    /// Finalizes a block with `transfer`.
    pub(super) fn append_payment(&mut self, transfer: Transfer) {
        self.append_receipt(create_transaction_id(self.get_payment_count() + 1), transfer);
    }

    /// As [`Self::append_payment`], for the receipt `id`.
    pub(super) fn append_receipt(&mut self, id: TransactionId, transfer: Transfer) {
        self.append_receipt_from(derive_account_key(0).get_address(), id, transfer);
    }

    /// As [`Self::append_receipt`], for a payment of `sender`. It does not count among the outgoing receipts of the lane's account.
    pub(super) fn append_receipt_from(&mut self, sender: Address, id: TransactionId, transfer: Transfer) {
        let sequence = self.get_payment_count() + 1;
        let detail = ReceiptDetail::Transfer { transfer, incoming_sequence: sequence };
        let receipt = Receipt { id, sender, outgoing_sequence: sequence, fee: FEE, code: ResultCode::SUCCESS, detail };
        self.payment_heights.push(self.blocks.append_block(vec![receipt]));
        self.finalize_receipt();
    }

    /// Finalizes a block with a refund of the payment `sequence`.
    pub(super) fn append_refund(&mut self, sequence: u64) {
        let (recipient, reference) =
            (derive_account_key(0).get_address(), Reference::Refund(create_transaction_id(sequence)));
        let transfer = Transfer { recipient, lane: LANE, asset: AssetId(0), amount: Amount(1), reference };
        let outgoing_sequence = self.refund_heights.len() as u64 + 1;
        let detail = ReceiptDetail::Transfer { transfer, incoming_sequence: outgoing_sequence };
        let (id, code) = (create_transaction_id(!outgoing_sequence), ResultCode::SUCCESS);
        let receipt = Receipt { id, sender: self.address, outgoing_sequence, fee: FEE, code, detail };
        self.refund_heights.push(self.blocks.append_block(vec![receipt]));
        self.finalize_receipt();
    }

    fn finalize_receipt(&mut self) {
        let (incoming_sequences, outgoing_sequence) =
            (vec![(LANE, self.get_payment_count())], self.refund_heights.len() as u64);
        let record = AccountRecord { incoming_sequences, outgoing_sequence, ..AccountRecord::default() };
        self.blocks.set_account(self.address, record);
        self.blocks.append_block(Vec::new());
    }

    /// Proves the payment `sequence` through the finalized block, as an honest gateway does.
    pub(super) fn prove_payment(&self, sequence: u64) -> Option<ServerMessage> {
        Some(self.prove_receipt(*self.payment_heights.get((sequence as usize).checked_sub(1)?)?))
    }

    pub(super) fn prove_refund(&self, outgoing_sequence: u64) -> ServerMessage {
        self.prove_receipt(self.refund_heights[outgoing_sequence as usize - 1])
    }

    fn prove_receipt(&self, height: Height) -> ServerMessage {
        let proof = match self.get_finalized_height() {
            finalized_height if finalized_height == height => self.blocks.prove_finality(height),
            finalized_height => self.blocks.prove_through(Term(0), height, finalized_height),
        };
        ServerMessage::Payment(self.blocks.prove_payment(HeaderProof::Finality(proof), &[0]))
    }

    /// Proves the account before the final block at `height`.
    pub(super) fn prove_account(&self, height: Height) -> ServerMessage {
        let header = HeaderProof::Finality(self.blocks.prove_finality(height));
        ServerMessage::Account(self.blocks.prove_account(header, self.address))
    }
}
