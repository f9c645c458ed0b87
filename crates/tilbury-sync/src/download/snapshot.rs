//! Joins from a snapshot: its offer, the headers and terms up to its block, that block, and its chunks.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_types::{FinalityProof, Height, NetworkKey, Term};

use super::bodies::Bodies;
use super::session::{Ending, Event, Session};
use super::survey::get_min_snapshot_height;
use super::transfer::{Source, Transfer};
use crate::interface::Import;
use crate::jobs::{Write, Written};
use crate::protocol::{HISTORY_PAGE_LENGTH, MAX_HANDOFF_COUNT};
use crate::query::{HistoryQuery, Query, Response};
use crate::requests::Target;

/// The unverified offer, whose proof the last page of the history verifies.
#[derive(Clone, Debug)]
struct Offer {
    proof: Arc<FinalityProof>,
    size: u64,
}

#[derive(Debug)]
enum Step {
    Offer,
    History { offer: Offer, is_complete: bool },
    Block(Offer, Bodies),
    Chunks(Offer, Box<StoredBlock>, Box<Transfer>),
    Load(Offer, Box<StoredBlock>),
    Import,
    Ended(Ending),
}

#[derive(Debug)]
pub(super) struct SnapshotDownload {
    source: Source,
    alternatives: VecDeque<Source>,
    step: Step,
}

impl SnapshotDownload {
    /// Any of `peers` may supply the history and the block.
    pub(super) fn start(
        session: &mut Session,
        source: Source,
        alternatives: VecDeque<Source>,
        peers: Vec<NetworkKey>,
    ) -> Self {
        session.change_stage(peers);
        session.requests.add_query(Query::Offer(source.1), Target::Peer(source.0));
        Self { source, alternatives, step: Step::Offer }
    }

    pub(super) fn get_peer(&self) -> NetworkKey {
        self.source.0
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) {
        self.step = match (std::mem::replace(&mut self.step, Step::Offer), event) {
            (_, Event::Written(Written::InvalidSnapshot(error))) => {
                session.requests.fail_peer(self.source.0, &error);
                Step::Ended(Ending::Abandoned)
            }
            (Step::Chunks(offer, block, mut transfer), event) => {
                transfer.handle_event(session, event).map_or(Step::Chunks(offer, block, transfer), Step::Ended)
            }
            (Step::Load(offer, block), Event::Written(Written::Snapshot(ledger))) => {
                session.start_import(Import::Snapshot { ledger, block, proof: offer.proof });
                Step::Import
            }
            (step @ (Step::Load(..) | Step::Import | Step::Ended(_)), _) => step,
            (_, Event::Response(_, peer, Response::DisputedOffer)) => {
                session.requests.fail_peer(peer, &"its headers contradict an offered snapshot");
                Step::Ended(Ending::Abandoned)
            }
            (_, Event::Loss(..) | Event::Response(_, _, Response::InvalidOffer)) => Step::Ended(Ending::Abandoned),
            (Step::Offer, Event::Response(_, _, Response::Offer(offer))) => {
                // An empty append reports the extent of the store.
                session.queue_write(Write::AppendHistory { headers: Vec::new(), terms: Vec::new() });
                Step::History { offer: Offer { proof: Arc::new(offer.proof), size: offer.size }, is_complete: false }
            }
            (Step::History { offer, .. }, Event::Response(_, _, Response::History { headers, terms, is_last })) => {
                session.queue_write(Write::AppendHistory { headers, terms });
                Step::History { offer, is_complete: is_last }
            }
            (Step::History { offer, is_complete }, Event::Written(Written::History { header_count, root_count })) => {
                if is_complete {
                    let bodies = Bodies::start(&mut session.requests, vec![offer.proof.get_proven_header().clone()]);
                    Step::Block(offer, bodies)
                } else {
                    let query = build_history_query(session, &offer.proof, header_count, root_count);
                    session.requests.add_query(Query::History(query), Target::AnySource);
                    Step::History { offer, is_complete }
                }
            }
            (Step::Block(offer, mut bodies), Event::Response(query, _, Response::Batches { block, batches })) => {
                match bodies.add_page(&mut session.requests, query, block, batches).and_then(|mut it| it.pop()) {
                    Some(block) => self.start_transfer(session, offer, block),
                    None => Step::Block(offer, bodies),
                }
            }
            (step, _) => step,
        };
    }

    fn start_transfer(&mut self, session: &mut Session, offer: Offer, block: StoredBlock) -> Step {
        let (peer, height) = self.source;
        tracing::info!(%height, %peer, size = offer.size, "downloading a snapshot");
        session.queue_write(Write::BeginSnapshot(Box::new(block.block.header.clone())));
        let transfer = Transfer::new(session, self.source, offer.size, std::mem::take(&mut self.alternatives));
        Step::Chunks(offer, Box::new(block), Box::new(transfer))
    }

    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Ending> {
        match &mut self.step {
            Step::Import => return (!session.is_importing).then_some(Ending::Complete),
            Step::Ended(ending) => return Some(*ending),
            _ if self.source.1 < get_min_snapshot_height(session) => return Some(Ending::Complete),
            Step::Chunks(offer, block, transfer) => match transfer.advance(session)? {
                Ending::Complete => {
                    session.queue_write(Write::FinishSnapshot);
                    self.step = Step::Load(offer.clone(), block.clone());
                }
                ending => return Some(ending),
            },
            _ => {}
        }
        None
    }
}

/// Returns the query for the page after the stored headers and terms, which may end at unrelated heights.
fn build_history_query(
    session: &Session,
    proof: &Arc<FinalityProof>,
    header_count: u64,
    root_count: u64,
) -> HistoryQuery {
    let parameters = &session.config.parameters;
    let snapshot_term = parameters.get_term(proof.get_proven_header().height);
    let first_term = Term(root_count - 1).min(snapshot_term);
    // A page yields the roots before its last handoff, so it needs two handoffs to advance.
    let handoff_count = (HISTORY_PAGE_LENGTH / 2 / parameters.epoch_length).clamp(2, MAX_HANDOFF_COUNT);
    let last_term = Term(first_term.0 + handoff_count).min(snapshot_term);
    HistoryQuery {
        first_term,
        last_term,
        min_signed_slot: parameters.get_slot(session.time.slot_clock_ms.saturating_sub(parameters.trusting_period_ms)),
        first_height: Height(header_count),
        last_proof: (last_term == snapshot_term).then(|| proof.clone()),
        // Where the block log is ahead of the headers, its finalized block selects the chain.
        anchor: session.assess_trust().get_anchor().or(Some(session.finalized.compute_id())),
    }
}
