//! Downloads ranges of final blocks. A range's headers and proof are verified before its bodies are requested, and its
//! download overlaps the import of the previous range.

use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_types::{FinalityProof, Header, Height, NetworkKey};

use super::bodies::Bodies;
use super::session::{Ending, Event, Session};
use crate::interface::{HeldBatches, Import};
use crate::query::{Query, Response};
use crate::requests::Target;

/// Number of transactions that one import should contain, unless [`MIN_BLOCK_COUNT`] blocks have more. It bounds
/// memory and the pause of consensus.
const IMPORT_TRANSACTION_TARGET: u64 = 100_000;
/// Number of blocks in the first request, before their size is known.
const FIRST_BLOCK_COUNT: u64 = 2;
/// Minimum number of blocks in a later request. A range takes three round trips or more, which can exceed a slot, and
/// the download must outpace the chain.
const MIN_BLOCK_COUNT: u64 = 4;
/// Maximum number of blocks in a request.
const MAX_BLOCK_COUNT: u64 = 64;
/// Number of held transactions up to which receiving them again is quicker than a further round trip: about 700 kB.
const MAX_REPEATED_TRANSACTION_COUNT: usize = 4096;

#[derive(Debug)]
enum Step {
    Idle,
    Headers,
    /// `last_peer` has claimed to hold nothing after this range.
    Bodies {
        bodies: Bodies,
        proof: Arc<FinalityProof>,
        last_peer: Option<NetworkKey>,
    },
    Downloaded(Vec<StoredBlock>, Arc<FinalityProof>),
    Exhausted(Ending),
}

#[derive(Debug)]
pub(super) struct BlockDownload {
    step: Step,
    /// The last header of the outstanding import.
    importing: Option<Header>,
    block_count: u64,
    has_headers: bool,
}

impl BlockDownload {
    pub(super) fn start(session: &mut Session, sources: Vec<NetworkKey>) -> Self {
        session.change_stage(sources);
        Self { step: Step::Idle, importing: None, block_count: FIRST_BLOCK_COUNT, has_headers: false }
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event, held_batches: &dyn HeldBatches) {
        match (&mut self.step, event) {
            (Step::Headers, Event::Response(query, peer, Response::Range { headers, proof })) => {
                let proven_height = proof.get_proven_header().height;
                let is_short = matches!(query, Query::Range { last_height, .. } if proven_height < last_height);
                self.has_headers = true;
                let includes_batches = held_batches.count_pending_transactions() <= MAX_REPEATED_TRANSACTION_COUNT;
                let bodies = Bodies::start(&mut session.requests, headers, includes_batches);
                self.step = Step::Bodies { bodies, proof, last_peer: is_short.then_some(peer) };
            }
            (
                Step::Bodies { bodies, proof, last_peer },
                Event::Response(query, _, Response::Batches { block, batches }),
            ) => {
                let Some(blocks) = bodies.add_page(&mut session.requests, query, (block, batches), held_batches) else {
                    return;
                };
                last_peer.iter().for_each(|peer| session.requests.demote_source(*peer, session.time.monotonic_us));
                self.step = Step::Downloaded(blocks, proof.clone());
            }
            (Step::Bodies { .. }, Event::Loss(..)) => self.step = Step::Exhausted(Ending::Interrupted),
            (Step::Headers, Event::Loss(..)) => self.step = Step::Exhausted(Ending::Abandoned),
            _ => {}
        }
    }

    /// Returns whether a peer has sent the headers of a range.
    pub(super) fn has_headers(&self) -> bool {
        self.has_headers
    }

    /// Returns whether the peers have probably pruned a block since they sent its header.
    pub(super) fn is_pruning_likely(&self, session: &Session) -> bool {
        matches!(self.step, Step::Bodies { .. }) && !session.is_importing && session.requests.has_widely_refused_query()
    }

    pub(super) fn advance(&mut self, session: &mut Session, target_height: Height) -> Option<Ending> {
        if !session.is_importing {
            self.importing = None;
            match std::mem::replace(&mut self.step, Step::Idle) {
                Step::Downloaded(blocks, proof) => self.start_import(session, blocks, proof),
                Step::Exhausted(ending) => return Some(ending),
                _ if session.finalized.height >= target_height => return Some(Ending::Complete),
                step => self.step = step,
            }
        }
        if matches!(self.step, Step::Idle) {
            self.request_range(session, target_height);
        }
        None
    }

    fn start_import(&mut self, session: &mut Session, blocks: Vec<StoredBlock>, proof: Arc<FinalityProof>) {
        let batches = blocks.iter().flat_map(|stored| &stored.batches);
        let transaction_count: u64 = batches.map(|batch| batch.get_entries().len() as u64).sum();
        let target_count = IMPORT_TRANSACTION_TARGET * blocks.len() as u64 / transaction_count.max(1);
        self.block_count = target_count.clamp(MIN_BLOCK_COUNT, (16 * self.block_count).min(MAX_BLOCK_COUNT));
        self.importing = Some(proof.get_proven_header().clone());
        session.start_import(Import::Blocks { blocks, proof });
    }

    fn request_range(&mut self, session: &mut Session, target_height: Height) {
        let (parameters, finalized) = (&session.config.parameters, &session.finalized);
        let parent = self.importing.as_ref().filter(|header| header.height > finalized.height).unwrap_or(finalized);
        let term = parameters.get_open_term(parent.height);
        // A range of the next term waits for the import, which yields that term's set.
        if parent.height < target_height && term == parameters.get_open_term(finalized.height) {
            let last_height = Height(parent.height.0 + self.block_count).min(parameters.get_last_height(term));
            let anchor = session.assess_trust().get_anchor();
            session
                .requests
                .add_query(Query::Range { parent: Box::new(parent.clone()), last_height, anchor }, Target::AnySource);
            self.step = Step::Headers;
        }
    }
}
