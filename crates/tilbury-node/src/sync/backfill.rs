//! Extends the history and the term archive to a final block, through verified handoffs, without executing blocks.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tilbury_storage::{TermElection, TermRecord};
use tilbury_types::bls::verify_each_signature;
use tilbury_types::{
    BlsPublicKey, BlsSignature, Checkpoint, FinalityProof, Header, Height, MAX_SEAT_COUNT, NetworkKey, Statement, Term,
};

use super::protocol::{MAX_HEADER_COUNT, MAX_TERM_COUNT, SyncError, SyncRequest, send_request};
use super::{check_header_chain, create_verifier};
use crate::chain_store::Archives;
use crate::clock::get_time_ms;
use crate::context::Context;

/// Maximum number of checkpoint signatures that are kept of one term.
const MAX_SIGNATURE_COUNT: usize = 4 * MAX_SEAT_COUNT as usize;

/// Blocks the calling thread, which must not be one of the runtime's workers.
pub(super) struct Backfill<'a> {
    context: &'a Context,
    archives: &'a Mutex<Archives>,
    peer: NetworkKey,
    headers: VecDeque<Header>,
    records: VecDeque<(Term, TermRecord)>,
}

impl<'a> Backfill<'a> {
    pub(super) fn new(context: &'a Context, archives: &'a Mutex<Archives>, peer: NetworkKey) -> Self {
        Self { context, archives, peer, headers: VecDeque::new(), records: VecDeque::new() }
    }

    /// Verifies `proof`, and stores every header up to its block and every term up to that block's term.
    pub(super) fn extend_to(&mut self, proof: &FinalityProof) -> Result<(), SyncError> {
        let context = self.context;
        let last_term = context.genesis.parameters.get_term(proof.get_proven_header().height);
        let first_term = Term(context.stores.terms.get_root_count() - 1).min(last_term);
        let mut verifier = create_verifier(context, first_term)?;
        for term in (first_term.0..last_term.0).map(Term) {
            let signatures = self.fetch_record(term, last_term)?.signatures.clone();
            let handoff =
                self.fetch_record(term.next(), last_term)?.election.handoff.clone().ok_or(SyncError::Unavailable)?;
            let proven = verifier.verify_handoff(&handoff, get_time_ms()).map_err(SyncError::from_peer)?;
            let set =
                verifier.get_validator_set(term.next()).ok_or(SyncError::from_peer("a handoff is for another term"))?;
            let election = TermElection { seats: set.get_seats().to_vec(), handoff: Some(handoff) };
            self.store_term(term, proven.get_header(), signatures)?;
            self.archives.lock().terms.append_election(term.next(), &election)?;
        }
        let proven = verifier.verify_finality(proof, get_time_ms()).map_err(SyncError::from_peer)?;
        let signatures = self.fetch_record(last_term, last_term)?.signatures.clone();
        self.store_term(last_term, proven.get_header(), signatures)?;
        Ok(self.archives.lock().sync_files()?)
    }

    fn fetch_record(&mut self, term: Term, last_term: Term) -> Result<&TermRecord, SyncError> {
        self.records.retain(|entry| entry.0 >= term);
        if self.records.is_empty() {
            let min_count = (last_term.0 - term.0 + 1).min(MAX_TERM_COUNT);
            let page: Vec<TermRecord> = self.request_page(SyncRequest::Terms { first_term: term }, min_count)?;
            self.records = (term.0..).map(Term).zip(page).collect();
        }
        self.records.front().map(|entry| &entry.1).ok_or(SyncError::Unavailable)
    }

    /// Refuses a page with fewer than `min_count` items, with which a peer could cost a request timeout per item.
    fn request_page<T: borsh::BorshDeserialize>(
        &self,
        request: SyncRequest,
        min_count: u64,
    ) -> Result<Vec<T>, SyncError> {
        let page: Vec<T> = self.context.runtime.block_on(send_request(&self.context.network, self.peer, request))?;
        (page.len() as u64 >= min_count).then_some(page).ok_or(SyncError::Unavailable)
    }

    /// Stores the headers up to `proven`, a final header of `term`, and the root and `signatures` of `term`.
    fn store_term(
        &mut self,
        term: Term,
        proven: &Header,
        mut signatures: Vec<(BlsPublicKey, BlsSignature)>,
    ) -> Result<(), SyncError> {
        self.store_headers(proven)?;
        let context = self.context;
        let parameters = &context.genesis.parameters;
        let root = context.stores.read_header(parameters.get_root_height(term))?;
        let is_expired = parameters.get_slot_start_ms(root.slot) + parameters.trusting_period_ms < get_time_ms();
        signatures.truncate(if is_expired { 0 } else { MAX_SIGNATURE_COUNT });
        // Only a gateway aggregates these signatures. A validator passes them on to gateways, which verify them here.
        if context.events.is_some() {
            let message = Statement::Checkpoint(Checkpoint::from_root(term, &root)).to_message(&context.chain_id);
            if !signatures.is_empty() && verify_each_signature(&message, &signatures).is_err() {
                return Err(SyncError::from_peer("a checkpoint signature is invalid"));
            }
        }
        let terms = &mut self.archives.lock().terms;
        terms.append_root(term, &root)?;
        Ok(terms.append_signatures(term, &signatures)?)
    }

    fn store_headers(&mut self, proven: &Header) -> Result<(), SyncError> {
        let parent = self.context.stores.read_header(Height(self.context.stores.history.get_header_count() - 1))?;
        let Some(missing_count) = proven.height.0.checked_sub(parent.height.0).filter(|count| *count > 0) else {
            return Ok(());
        };
        self.headers.retain(|header| header.height > parent.height);
        while (self.headers.len() as u64) < missing_count {
            let first_height = Height(parent.height.0 + 1 + self.headers.len() as u64);
            let min_count = (missing_count - self.headers.len() as u64).min(MAX_HEADER_COUNT);
            let page: Vec<Header> = self.request_page(SyncRequest::Headers { first_height }, min_count)?;
            self.headers.extend(page);
        }
        let headers: Vec<Header> = self.headers.drain(..missing_count as usize).collect();
        check_header_chain(&parent, &headers, proven)?;
        let history = &mut self.archives.lock().history;
        Ok(headers.iter().try_for_each(|header| history.append(header))?)
    }
}
