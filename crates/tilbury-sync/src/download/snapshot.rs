//! Joins from a snapshot: its offer, the check of its block, that block, and its chunks.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_types::{FinalityProof, NetworkKey};

use super::bodies::Bodies;
use super::offer_check::OfferCheck;
use super::session::{Ending, Event, Session};
use super::survey::get_min_snapshot_height;
use super::transfer::{Source, Transfer};
use crate::interface::Import;
use crate::jobs::{Write, Written};
use crate::query::{Query, Response};
use crate::requests::Target;

#[derive(Clone, Debug)]
struct Offer {
    proof: Arc<FinalityProof>,
    size: u64,
}

#[derive(Debug)]
enum Step {
    Offer,
    Check(Offer, Box<OfferCheck>),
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
        session.is_history_complete = false;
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
            (Step::Check(offer, mut check), event) => match check.handle_event(session, event) {
                Some(Ending::Complete) => {
                    let bodies = Bodies::start(&mut session.requests, vec![offer.proof.get_proven_header().clone()]);
                    Step::Block(offer, bodies)
                }
                Some(ending) => Step::Ended(ending),
                None => Step::Check(offer, check),
            },
            (_, Event::Loss(..)) => Step::Ended(Ending::Abandoned),
            (Step::Offer, Event::Response(_, _, Response::Offer(offer))) => {
                let offer = Offer { proof: Arc::new(offer.proof), size: offer.size };
                let check = OfferCheck::start(session, offer.proof.clone());
                Step::Check(offer, Box::new(check))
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
