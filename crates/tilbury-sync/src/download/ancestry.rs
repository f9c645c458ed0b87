//! Proves that a final block descends from one that the node holds or trusts.

use tilbury_types::BlockId;

use super::session::{Event, Session};
use crate::query::{Query, Response};
use crate::requests::Target;

/// What the peers have shown about two final blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ancestry {
    Proven,
    /// The blocks are on different forks.
    Refuted,
    /// No peer holds the headers between them.
    Unavailable,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct AncestryCheck {
    ancestor: BlockId,
    descendant: BlockId,
}

pub(super) fn build_ancestry_query(ancestor: BlockId, descendant: BlockId) -> Query {
    Query::Headers { first_height: ancestor.height, last_height: ancestor.height, anchor: descendant }
}

impl AncestryCheck {
    /// `descendant` must be higher than `ancestor`, and verified: a peer that contradicts it fails the sync.
    pub(super) fn start(session: &mut Session, ancestor: BlockId, descendant: BlockId) -> Self {
        session.requests.add_query(build_ancestry_query(ancestor, descendant), Target::AnySource);
        Self { ancestor, descendant }
    }

    /// Returns the result, if `event` ends the check.
    pub(super) fn handle_event(&self, event: &Event) -> Option<Ancestry> {
        let Self { ancestor, descendant } = self;
        let proven_hash = match event {
            Event::Response(_, _, Response::Headers { headers, .. }) => headers.first()?.compute_hash(),
            Event::Loss(_) => {
                tracing::warn!(
                    "no peer proves that block {} descends from block {}",
                    descendant.height,
                    ancestor.height
                );
                return Some(Ancestry::Unavailable);
            }
            _ => return None,
        };
        if proven_hash == ancestor.hash {
            return Some(Ancestry::Proven);
        }
        tracing::error!(
            "the chain has forked: the final block {} at height {} descends from block {proven_hash} at height {}, \
             where this node's chain has block {}; the node keeps its blocks and loads no snapshot of that chain",
            descendant.hash,
            descendant.height,
            ancestor.height,
            ancestor.hash
        );
        Some(Ancestry::Refuted)
    }
}
