//! Downloads what the store lacks of a range of headers and terms, one page at a time and from the newest.

use tilbury_types::{BlockId, Height, Term};

use super::session::{Ending, Event, Session};
use crate::jobs::{HistoryRange, Write, Written};
use crate::query::Response;
use crate::requests::Target;
use crate::retention::HistoryRetention;

#[derive(Debug)]
pub(super) struct HistoryDownload {
    range: HistoryRange,
    ending: Option<Ending>,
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
        Self::start(session, (first_term, first_height), finalized.height, finalized)
    }

    fn start(
        session: &mut Session,
        (first_term, first_height): (Term, Height),
        last_height: Height,
        anchor: BlockId,
    ) -> Self {
        let parameters = &session.config.parameters;
        let min_signed_slot =
            parameters.get_slot(session.time.slot_clock_ms.saturating_sub(parameters.trusting_period_ms));
        let range = HistoryRange { last_height, anchor, first_term, first_height, min_signed_slot };
        session.queue_write(Write::FindMissingPage(range));
        Self { range, ending: None }
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) {
        let write = match event {
            Event::Written(Written::MissingPage(range, Some(query))) => {
                self.range = range;
                return session.requests.add_query(*query, Target::AnySource);
            }
            Event::Written(Written::MissingPage(_, None)) => return self.ending = Some(Ending::Complete),
            Event::Loss(_) | Event::Written(Written::UnreadableHistory) => {
                return self.ending = Some(Ending::Abandoned);
            }
            Event::Response(_, _, Response::Headers { frontier, headers }) => {
                Write::InsertHeaders { frontier, headers }
            }
            Event::Response(_, _, Response::Terms { first_term, records }) => {
                Write::InsertTerms { first_term, records }
            }
            _ => return,
        };
        session.queue_write(write);
        session.queue_write(Write::FindMissingPage(self.range));
    }

    pub(super) fn get_ending(&self) -> Option<Ending> {
        self.ending
    }
}
