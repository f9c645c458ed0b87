//! Downloads what the store lacks of a range of headers and terms, one page at a time and from the newest.

use tilbury_types::{BlockId, Height, Slot, Term};

use super::session::{Ending, Event, Session};
use super::signature_merge::SignatureMerge;
use crate::jobs::{HistoryRange, Write, Written};
use crate::query::Response;
use crate::requests::Target;
use crate::retention::HistoryRetention;

#[derive(Debug)]
pub(super) struct HistoryDownload {
    range: HistoryRange,
    /// Whether no catch-up waits for this download, so that it has the time to merge signatures.
    is_backfill: bool,
    /// When the latest page was requested.
    request_us: u64,
    merge: Option<Box<SignatureMerge>>,
    ending: Option<Ending>,
}

/// Returns the first slot whose checkpoint signatures can help a client. It is constant during a stage, so that a
/// prefetch equals its later query.
pub(super) fn get_min_signed_slot(session: &Session) -> Slot {
    let parameters = &session.config.parameters;
    parameters.get_slot(session.stage_start.slot_clock_ms.saturating_sub(parameters.trusting_period_ms))
}

impl HistoryDownload {
    /// Obtains what a ledger at `height` needs: its term, and the headers from that term's root. `anchor` is a final block
    /// at or above `height`.
    pub(super) fn start_at_block(session: &mut Session, height: Height, anchor: BlockId) -> Self {
        let first_term = session.config.parameters.get_term(height);
        let first_height = session.config.parameters.get_root_height(first_term);
        Self::start(session, (first_term, first_height), height, anchor)
    }

    /// Obtains what `retention` keeps below the finalized block.
    pub(super) fn start_backfill(session: &mut Session, retention: HistoryRetention) -> Self {
        let (parameters, finalized) = (&session.config.parameters, session.finalized.compute_id());
        let first_term = retention.get_first_term(parameters, finalized.height);
        let first_height = retention.get_first_height(parameters, finalized.height);
        Self { is_backfill: true, ..Self::start(session, (first_term, first_height), finalized.height, finalized) }
    }

    fn start(
        session: &mut Session,
        (first_term, first_height): (Term, Height),
        last_height: Height,
        anchor: BlockId,
    ) -> Self {
        let min_signed_slot = get_min_signed_slot(session);
        let range = HistoryRange { last_height, anchor, first_term, first_height, min_signed_slot };
        session.queue_write(Write::FindMissingPage(range));
        Self { range, is_backfill: false, request_us: 0, merge: None, ending: None }
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) {
        if let Some(merge) = &mut self.merge {
            return merge.handle_event(event);
        }
        let write = match event {
            Event::Written(Written::MissingPage(range, Some(query))) => {
                (self.range, self.request_us) = (range, session.time.monotonic_us);
                return session.requests.add_query(*query, Target::AnySource);
            }
            Event::Written(Written::MissingPage(_, None)) => return self.ending = Some(Ending::Complete),
            Event::Loss(..) | Event::Written(Written::UnreadableHistory) => {
                return self.ending = Some(Ending::Abandoned);
            }
            Event::Response(_, _, Response::Headers { frontier, headers }) => {
                Write::InsertHeaders { frontier, headers }
            }
            Event::Response(query, peer, Response::Terms { first_term, records }) => {
                let mut roots = records.iter().filter_map(|record| record.root.as_ref());
                if self.is_backfill && roots.any(|root| root.slot >= self.range.min_signed_slot) {
                    let duration_us = session.time.monotonic_us - self.request_us;
                    let merge = SignatureMerge::start(session, query, (first_term, records), peer, duration_us);
                    return self.merge = Some(Box::new(merge));
                }
                Write::InsertTerms { first_term, records }
            }
            _ => return,
        };
        self.store_page(session, write);
    }

    /// Returns how a backfill has ended, if it has.
    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Ending> {
        if let Some(write) = self.merge.as_mut().and_then(|merge| merge.advance(session)) {
            self.merge = None;
            self.store_page(session, write);
        }
        self.ending
    }

    fn store_page(&self, session: &mut Session, write: Write) {
        session.queue_write(write);
        session.queue_write(Write::FindMissingPage(self.range));
    }

    pub(super) fn get_ending(&self) -> Option<Ending> {
        self.ending
    }
}
