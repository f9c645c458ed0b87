//! One audit of every account of a multiplexed subscription, in batches. It continues across connections.

use std::collections::HashSet;
use std::time::Duration;

use tilbury_api::{AccountsProof, MAX_PROVEN_ACCOUNT_COUNT, ReceiptStream, StreamTable};
use tilbury_light::{LightClient, VerifiedHeader};
use tilbury_types::Address;

use crate::error::Failure;
use crate::query::check_account_paths;
use crate::{GatewayError, get_unix_time_ms};

#[derive(Default)]
pub(super) struct AuditRound {
    /// The accounts that remain. The last `batch_length` are those of the latest request.
    addresses: Vec<Address>,
    batch_length: usize,
    /// The accounts that have got a stream since that request, which its answer need not wait for.
    changed_addresses: HashSet<Address>,
    /// Number of batches at the start of the round.
    batch_count: usize,
    /// The lowest block of the round's answers.
    lowest_block: Option<VerifiedHeader>,
    /// Whether a stream was behind its counter, without a fault of the gateway.
    is_incomplete: bool,
    /// The Unix time of the latest request.
    pub(super) request_time_ms: u64,
}

impl AuditRound {
    /// Returns the accounts of the next request. After a complete round, it starts one for the accounts of `table`.
    pub(super) fn start_batch(&mut self, table: &StreamTable) -> Vec<Address> {
        if self.addresses.is_empty() {
            self.addresses.extend(table.list_addresses());
            self.batch_count = self.addresses.len().div_ceil(MAX_PROVEN_ACCOUNT_COUNT);
        }
        self.batch_length = self.addresses.len().min(MAX_PROVEN_ACCOUNT_COUNT);
        (self.changed_addresses, self.request_time_ms) = (HashSet::new(), get_unix_time_ms());
        self.addresses[self.addresses.len() - self.batch_length..].to_vec()
    }

    pub(super) fn record_change(&mut self, address: Address) {
        self.changed_addresses.insert(address);
    }

    /// Returns the time between two batches with which a round lasts `interval`.
    pub(super) fn get_batch_interval(&self, interval: Duration) -> Duration {
        interval / self.batch_count.max(1) as u32
    }

    /// Verifies the answer to the latest request, and returns its block. It fails if `table` lacks a counted receipt,
    /// unless `is_recovering` holds for its stream. The round then proves nothing.
    pub(super) fn verify_answer(
        &mut self,
        proof: &AccountsProof,
        light_client: &mut LightClient,
        table: &StreamTable,
        is_recovering: impl Fn(&ReceiptStream) -> bool,
    ) -> Result<VerifiedHeader, Failure> {
        let first_index = self.addresses.len() - self.batch_length;
        check_account_paths(proof, &self.addresses[first_index..])?;
        let block = light_client.verify_header(&proof.header, get_unix_time_ms())?;
        for (address, path) in self.addresses[first_index..].iter().zip(&proof.paths) {
            for (stream, proven_sequence) in table.list_incomplete_streams(*address, path.get_record(address)) {
                if !self.changed_addresses.contains(address) && !is_recovering(&stream) {
                    let next_sequence = table.get_next_sequence(&stream).expect("an incomplete stream is followed");
                    return Err(GatewayError::Withheld { proven_sequence, next_sequence }.into());
                }
                self.is_incomplete = true;
            }
        }
        self.addresses.truncate(first_index);
        self.batch_length = 0;
        self.lowest_block.take_if(|lowest| lowest.get_height() > block.get_height());
        self.lowest_block.get_or_insert_with(|| block.clone());
        Ok(block)
    }

    /// If no account remains, ends the round. Returns the block below which its streams are complete, if they are.
    pub(super) fn finish_round(&mut self) -> Option<VerifiedHeader> {
        self.lowest_block.take_if(|_| self.addresses.is_empty()).filter(|_| !std::mem::take(&mut self.is_incomplete))
    }
}
