//! Downloads the blocks and batches of final headers, from several peers at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_types::{Batch, Block, Header, Height};

use crate::query::Query;
use crate::requests::{Requests, Target};

#[derive(Debug)]
struct PartialBlock {
    block: Block,
    /// By the index of their first batch.
    pages: BTreeMap<usize, Vec<Arc<Batch>>>,
}

#[derive(Debug, Default)]
pub(super) struct Bodies {
    blocks: BTreeMap<Height, PartialBlock>,
    open_query_count: usize,
}

impl Bodies {
    pub(super) fn start(requests: &mut Requests, headers: Vec<Header>) -> Self {
        let open_query_count = headers.len();
        headers.into_iter().for_each(|header| requests.add_query(Query::Block(Box::new(header)), Target::AnySource));
        Self { blocks: BTreeMap::new(), open_query_count }
    }

    /// Adds the response to `query`. Returns all blocks in ascending order once they are complete.
    pub(super) fn add_page(
        &mut self,
        requests: &mut Requests,
        query: Query,
        block: Option<Box<Block>>,
        batches: Vec<Arc<Batch>>,
    ) -> Option<Vec<StoredBlock>> {
        let (height, first_index, digests) = match (query, block) {
            (Query::Batches { height, first_index, digests }, _) => (height, first_index, digests),
            (_, block) => {
                let block = *block?;
                let parts = (block.header.height, 0, block.body.batch_digests.clone());
                self.blocks.insert(parts.0, PartialBlock { block, pages: BTreeMap::new() });
                parts
            }
        };
        // The rest is requested at once, in pages of as many batches as this one holds.
        let page_length = batches.len().max(1);
        for (page_index, page) in (1..).zip(digests[batches.len()..].chunks(page_length)) {
            let first_index = first_index + page_index * page_length;
            requests.add_query(Query::Batches { height, first_index, digests: page.to_vec() }, Target::AnySource);
            self.open_query_count += 1;
        }
        self.blocks.get_mut(&height)?.pages.insert(first_index, batches);
        self.open_query_count -= 1;
        let join_pages =
            |PartialBlock { block, pages }| StoredBlock { block, batches: pages.into_values().flatten().collect() };
        (self.open_query_count == 0).then(|| std::mem::take(&mut self.blocks).into_values().map(join_pages).collect())
    }
}
