//! Completes the checkpoint signatures in a page of terms from further peers.
//!
//! Only block bodies commit to those signatures, and peers prune them, so nothing shows that a list is complete. A node
//! that stored an incomplete one would make its terminals catch up term by term.

use std::collections::BTreeSet;

use siphasher::sip::SipHasher13;
use tilbury_storage::TermRecord;
use tilbury_types::{NetworkKey, Term};

use super::session::{Event, Session};
use crate::jobs::Write;
use crate::query::{Query, Response};
use crate::requests::{SILENCE_TIMEOUT_US, Target};

/// Number of peers whose lists are merged.
const SOURCE_COUNT: usize = 3;

#[derive(Debug)]
pub(super) struct SignatureMerge {
    query: Query,
    first_term: Term,
    /// The verified responses. Their terms and sets are equal.
    pages: Vec<Vec<TermRecord>>,
    /// The peers that have not been asked, the next one last.
    remaining_peers: Vec<NetworkKey>,
    open_query_count: usize,
    deadline_us: u64,
}

impl SignatureMerge {
    /// `first_peer` has answered `query` with `records` in `duration_us`.
    pub(super) fn start(
        session: &Session,
        query: Query,
        (first_term, records): (Term, Vec<TermRecord>),
        first_peer: NetworkKey,
        duration_us: u64,
    ) -> Self {
        // Each page has other sources, so that no few peers control all pages.
        let hasher = SipHasher13::new_with_keys(session.time.monotonic_us, first_term.0);
        let mut remaining_peers = session.list_sources(&[]);
        remaining_peers.retain(|peer| *peer != first_peer);
        remaining_peers.sort_by_cached_key(|peer| (session.requests.ranking.is_seated(peer), hasher.hash(&peer.0)));
        let deadline_us = session.time.monotonic_us + SILENCE_TIMEOUT_US + SOURCE_COUNT as u64 * duration_us;
        Self { query, first_term, pages: vec![records], remaining_peers, open_query_count: 0, deadline_us }
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        match event {
            Event::Direct(_, _, Some(Response::Terms { records, .. })) => self.pages.push(records),
            Event::Direct(..) => {}
            _ => return,
        }
        self.open_query_count -= 1;
    }

    /// Returns the write of the merged page, once enough peers have answered or the time is over.
    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Write> {
        while self.pages.len() + self.open_query_count < SOURCE_COUNT
            && let Some(peer) = self.remaining_peers.pop()
        {
            session.requests.add_query(self.query.clone(), Target::Peer(peer));
            self.open_query_count += 1;
        }
        if self.open_query_count > 0 && !session.wait_until(self.deadline_us) {
            return None;
        }
        session.requests.cancel_direct_queries();
        let merge_record = |(index, record): (usize, &TermRecord)| {
            let mut lists: Vec<_> = self.pages.iter().map(|page| &page[index].signatures).collect();
            // A list can be padded with the signatures of arbitrary keys, and a node serves only the start of its own.
            lists.sort_by_key(|list| list.len());
            let mut keys = BTreeSet::new();
            let signatures = lists.into_iter().flatten().filter(|(key, _)| keys.insert(*key)).copied().collect();
            TermRecord { election: record.election.clone(), root: record.root.clone(), signatures }
        };
        let records = self.pages[0].iter().enumerate().map(merge_record).collect();
        Some(Write::InsertTerms { first_term: self.first_term, records })
    }
}
