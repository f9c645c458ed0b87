//! Downloads the blocks that an archive lacks below its first one, one range at a time and from the newest.
//!
//! The store holds every header and term by then. So a block is checked against its header, and is not executed.

use std::sync::Arc;

use tilbury_types::FinalityProof;

use super::bodies::Bodies;
use super::session::{Ending, Event, Session};
use crate::jobs::{Write, Written};
use crate::query::{Query, Response};
use crate::requests::Target;

/// Size of the batches that one range should have. It bounds memory.
const TARGET_RANGE_SIZE: usize = 16 << 20;
/// Maximum number of blocks in a range.
const MAX_BLOCK_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct EarlierBlockDownload {
    range: Option<(Bodies, Arc<FinalityProof>)>,
    pub(super) ending: Option<Ending>,
}

impl EarlierBlockDownload {
    /// The first range has one block, so repeated downloads reach the first block that any peer retains.
    pub(super) fn start(session: &mut Session) -> Self {
        session.change_stage(session.connected_peers.clone());
        session.queue_write(Write::FindMissingBlocks { block_count: 1 });
        Self::default()
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) {
        let requests = &mut session.requests;
        match event {
            Event::Written(Written::MissingBlocks(Some(query))) => requests.add_query(*query, Target::AnySource),
            Event::Written(Written::MissingBlocks(None)) => self.ending = Some(Ending::Complete),
            Event::Loss(..) | Event::Written(Written::UnreadableHistory) => self.ending = Some(Ending::Abandoned),
            Event::Response(query @ Query::Range { last_height, .. }, peer, Response::Range { mut headers, proof }) => {
                if proof.get_proven_header().height < last_height {
                    requests.fail_peer(peer, &"its blocks end below those of this archive");
                    return requests.add_query(query, Target::AnySource);
                }
                headers.retain(|header| header.height <= last_height);
                self.range = Some((Bodies::start(requests, headers, |_| true), proof));
            }
            Event::Response(query, _, Response::Batches { block, batches }) => {
                let Some((bodies, proof)) = &mut self.range else { return };
                let Some(blocks) = bodies.add_page(requests, query, (block, batches), &()) else { return };
                let size: usize =
                    blocks.iter().flat_map(|stored| &stored.batches).map(|batch| batch.as_bytes().len()).sum();
                let max_count = MAX_BLOCK_COUNT.min(2 * blocks.len());
                let block_count = (TARGET_RANGE_SIZE * blocks.len() / size.max(1)).clamp(1, max_count) as u64;
                session.queue_write(Write::PrependBlocks { blocks, proof: proof.clone() });
                session.queue_write(Write::FindMissingBlocks { block_count });
            }
            _ => {}
        }
    }
}
