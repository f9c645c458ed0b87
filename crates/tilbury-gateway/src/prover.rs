//! Builds proofs from the node's stores and the receipt store.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tilbury_api::{ErrorCode, FinalityMode, HeightRange, MAX_PAGE_RECEIPT_COUNT, ReceiptStream, StreamRange};
use tilbury_light::{CatchUpPage, CatchUpPlanner, SignedRoot, TermSource};
use tilbury_storage::{HistoryStore, StorageError, TermArchive};
use tilbury_sync::HistoryRetention;
use tilbury_types::merkle::{compute_root_from_path, hash_history_leaf};
use tilbury_types::{
    AncestryProof, ChainParameters, FinalityProof, HandoffProof, Hash, Header, HeaderProof, Height, MAX_LANE_COUNT,
    PaymentProof, Term, ValidatorSet,
};

use crate::archive::ArchiveLookups;
use crate::chain_node::ChainNode;
use crate::chain_tips::{ChainTips, Tip};
use crate::failure::{Failure, Result};
use crate::read_queue::ReadQueue;
use crate::read_queues::ReadQueues;
use crate::receipts::fork_check::ForkCheck;
use crate::receipts::local::{LocalReader, LocalReceipts};
use crate::receipts::store::BlockReceiptProofs;
use crate::receipts::stream_search::StreamSearch;
use crate::searched_heights::get_first_complete_height;

/// Number of blocks by which the gateway may trail its node's finalized height and still answer as current.
pub(crate) const MAX_EVENT_LAG: u64 = 8;
const MAX_CACHED_ANCESTRY_PROOF_COUNT: usize = 8192;
const MAX_CACHED_HANDOFF_COUNT: usize = 16;
const MAX_CACHED_PAGE_COUNT: usize = 256;

/// Proofs that many clients request at once. Concurrent requests for one key share one read.
pub(crate) struct ProofCaches {
    /// By height and anchor height.
    ancestry_proofs: Cache<(Height, Height), Arc<AncestryProof>>,
    handoffs: Cache<Term, Arc<HandoffProof>>,
    /// By the client's term and the finalized height.
    pages: Cache<(Term, Height), Arc<CatchUpPage>>,
    planner: Arc<Mutex<CatchUpPlanner>>,
}

impl ProofCaches {
    pub(crate) fn new(parameters: ChainParameters) -> Self {
        Self {
            ancestry_proofs: Cache::new(MAX_CACHED_ANCESTRY_PROOF_COUNT),
            handoffs: Cache::new(MAX_CACHED_HANDOFF_COUNT),
            pages: Cache::new(MAX_CACHED_PAGE_COUNT),
            planner: Arc::new(Mutex::new(CatchUpPlanner::new(parameters))),
        }
    }
}

struct ArchivedTerms(TermArchive);

impl TermSource for ArchivedTerms {
    type Error = StorageError;

    fn read_validator_set(&self, term: Term) -> std::result::Result<Option<Arc<ValidatorSet>>, StorageError> {
        Ok(self.0.read_election(term)?.and_then(|election| ValidatorSet::new(election.seats).ok()).map(Arc::new))
    }

    fn read_handoff(&self, term: Term) -> std::result::Result<Option<HandoffProof>, StorageError> {
        Ok(self.0.read_election(term)?.and_then(|election| election.handoff))
    }

    fn read_signed_root(&self, term: Term) -> std::result::Result<Option<SignedRoot>, StorageError> {
        let Some(root) = self.0.read_root(term)? else { return Ok(None) };
        Ok(Some(SignedRoot { root, signatures: self.0.read_signatures(term)?.into_iter().collect() }))
    }
}

fn report_missing_header(height: Height) -> Failure {
    Failure::new(ErrorCode::NotFinal, format!("header {height} is not final on this gateway"))
}

/// Explains why a read that needs the headers from `first_height` to `last_height` has found nothing.
fn report_missing_headers(history: &HistoryStore, first_height: Height, last_height: Height) -> Failure {
    match history.find_gap(last_height).and_then(|gap| Ok((gap, history.read_end_height()?))) {
        Ok((Some(gap), end_height)) if last_height < end_height && first_height <= *gap.end() => {
            let message = format!("this gateway lacks the headers from height {} to {}", gap.start(), gap.end());
            // A gateway prunes no header, and downloads those that it lacks.
            Failure::new(ErrorCode::NotCaughtUp, message)
        }
        Ok(_) => report_missing_header(last_height),
        Err(error) => error.into(),
    }
}

/// The node downloads the terms from `first_retained_term` on that it lacks.
fn report_missing_election(terms: &TermArchive, term: Term, first_retained_term: Term) -> Failure {
    let code = if term < first_retained_term { ErrorCode::Pruned } else { ErrorCode::NotCaughtUp };
    match terms.read_end_term() {
        Ok(end_term) if term < end_term => Failure::new(code, format!("this gateway lacks term {term}")),
        Ok(_) => Failure::new_pending_election(term),
        Err(error) => error.into(),
    }
}

pub(crate) fn read_header(history: &HistoryStore, height: Height) -> Result<Header> {
    history.read_header(height)?.ok_or_else(|| report_missing_headers(history, height, height))
}

/// Proves the header at `height` against the header at `anchor_height`, which is not lower.
pub(crate) fn build_ancestry_proof(
    history: &HistoryStore,
    height: Height,
    anchor_height: Height,
) -> Result<AncestryProof> {
    if height == anchor_height {
        return Ok(AncestryProof { header: read_header(history, height)?, path: Vec::new() });
    }
    let proof = history.build_ancestry_proof(height, anchor_height)?;
    proof.ok_or_else(|| report_missing_headers(history, height, anchor_height.previous().unwrap_or_default()))
}

/// Returns the `history_root` to which `proof` leads for a header at `anchor_height`, if its path has the right length.
pub(crate) fn compute_history_root(proof: &AncestryProof, anchor_height: Height) -> Option<Hash> {
    let leaf = hash_history_leaf(&proof.header.compute_hash());
    compute_root_from_path(leaf, proof.header.height.0, anchor_height.0, &proof.path).ok()
}

/// Returns whether `proof` leads to the `history_root` of `descendant`.
pub(crate) fn is_ancestor(proof: &AncestryProof, descendant: &Header) -> bool {
    compute_history_root(proof, descendant.height) == Some(descendant.history_root)
}

/// Proves the header at `height` with the certificate of `tip`.
pub(crate) fn build_finality_proof(history: &HistoryStore, tip: &Tip, height: Height) -> Result<FinalityProof> {
    let proof = FinalityProof::clone(tip.get_proof()?);
    if height == tip.header.height {
        return Ok(proof);
    }
    if height > tip.header.height {
        return Err(report_missing_header(height));
    }
    // If a term's root became final through a later link, the certified header is not final, and its history can differ
    // from the stored one above that root.
    let ancestor = build_ancestry_proof(history, height, proof.header.height)?;
    if !is_ancestor(&ancestor, &proof.header) {
        return Err(report_missing_header(proof.header.height));
    }
    Ok(FinalityProof { ancestor: Some(Box::new(ancestor)), ..proof })
}

/// Completes `block` with an ancestry proof if it is at or below `anchor_height`, and with `tip`'s certificate otherwise.
pub(crate) fn build_payment_proof(
    history: &HistoryStore,
    tip: &Tip,
    anchor_height: Option<Height>,
    block: BlockReceiptProofs,
) -> Result<PaymentProof> {
    let header = match anchor_height.filter(|anchor_height| block.height <= *anchor_height) {
        Some(anchor_height) => HeaderProof::Ancestry(build_ancestry_proof(history, block.height, anchor_height)?),
        None => HeaderProof::Finality(build_finality_proof(history, tip, block.height)?),
    };
    Ok(PaymentProof { header, receipt_count: block.receipt_count, receipts: block.receipts })
}

/// Checks the query parameters that select receipts.
pub(crate) fn check_stream_position(stream: &ReceiptStream, from_sequence: u64) -> Result<()> {
    let message = match stream.get_lane() {
        Some(lane) if lane.0 >= MAX_LANE_COUNT => format!("lane {lane} is not below {MAX_LANE_COUNT}"),
        _ if from_sequence == 0 => "from_sequence must be at least 1".to_owned(),
        _ => return Ok(()),
    };
    Err(Failure::new(ErrorCode::MalformedRequest, message))
}

/// Answers questions about the final chain.
pub(crate) struct Prover {
    pub(crate) node: Arc<dyn ChainNode>,
    pub(crate) parameters: ChainParameters,
    pub(crate) tips: Arc<ChainTips>,
    pub(crate) receipts: Arc<LocalReceipts>,
    pub(crate) archive: Option<Arc<ArchiveLookups>>,
    pub(crate) fork_check: Arc<ForkCheck>,
    pub(crate) queues: Arc<ReadQueues>,
    pub(crate) caches: ProofCaches,
}

/// Consecutive receipts of a stream.
pub(crate) struct StreamPage {
    pub(crate) blocks: Vec<BlockReceiptProofs>,
    /// The tip up to which the store was searched.
    pub(crate) tip: Arc<Tip>,
    /// Whether the page ends because the stream has no further final receipt, and not at its limit or at a gap.
    pub(crate) is_last: bool,
}

fn report_syncing(height: Height) -> Failure {
    Failure::new(ErrorCode::NotCaughtUp, format!("gateway is syncing, at finalized height {height}"))
}

/// Refuses while the finalized `height` is below the stored receipts, which may then be of another fork.
fn check_required_height(fork_check: &ForkCheck, height: Height) -> Result<()> {
    let required_height = fork_check.required_height;
    if height >= required_height {
        return Ok(());
    }
    let message = format!("gateway is at finalized height {height}, below its receipts of height {required_height}");
    Err(Failure::new(ErrorCode::NotCaughtUp, message))
}

/// Refuses while `tips` trail the finalized `node_height` or the stored receipts.
pub(crate) fn check_heights(tips: &ChainTips, fork_check: &ForkCheck, node_height: Height) -> Result<()> {
    let height = tips.get_finalized_height();
    if node_height.0 > height.0 + MAX_EVENT_LAG {
        return Err(report_syncing(height));
    }
    check_required_height(fork_check, height)
}

impl Prover {
    /// Refuses to answer as current while the node is syncing or its events are not processed.
    pub(crate) fn check_caught_up(&self) -> Result<()> {
        let progress = self.node.get_progress();
        if !progress.is_caught_up && !progress.is_seat_reachable {
            let message = format!("gateway reaches no seat, at finalized height {}", progress.finalized_height);
            return Err(Failure::new(ErrorCode::NotCaughtUp, message));
        } else if !progress.is_caught_up {
            return Err(report_syncing(self.tips.get_finalized_height()));
        }
        check_heights(&self.tips, &self.fork_check, progress.finalized_height)
    }

    /// Returns the heights whose receipts are not on this disk.
    pub(crate) fn list_unstored_ranges(&self) -> Vec<HeightRange> {
        let stored_height = *self.tips.stored_height.borrow();
        self.receipts.list_missing_ranges(stored_height)
    }

    /// Returns the height from which no receipt is missing.
    pub(crate) fn get_first_receipt_height(&self) -> Height {
        get_first_complete_height(&self.list_missing_ranges())
    }

    pub(crate) fn get_history(&self) -> HistoryStore {
        self.node.get_stores().history.clone()
    }

    /// Proves the finalized header at `height` against the header at `anchor_height`, which is not lower.
    pub(crate) async fn prove_ancestry(&self, height: Height, anchor_height: Height) -> Result<Arc<AncestryProof>> {
        let read_proof = async {
            self.tips.wait_for_anchor(anchor_height).await?;
            let history = self.get_history();
            let read = move || build_ancestry_proof(&history, height, anchor_height).map(Arc::new);
            self.queues.header_reads.run_read(read).await
        };
        self.caches.ancestry_proofs.get_or_insert_async(&(height, anchor_height), read_proof).await
    }

    fn get_first_retained_term(&self) -> Term {
        HistoryRetention::AllHeaders.get_first_term(&self.parameters, self.tips.get_finalized_height())
    }

    pub(crate) async fn prove_handoff(&self, term: Term) -> Result<Arc<HandoffProof>> {
        let terms = ArchivedTerms(self.node.get_stores().terms.clone());
        let first_term = self.get_first_retained_term();
        let read = move || match terms.read_handoff(term)? {
            Some(proof) => Ok(Arc::new(proof)),
            None if term == Term(0) => Err(Failure::new_genesis_handoff()),
            None => Err(report_missing_election(&terms.0, term, first_term)),
        };
        self.caches.handoffs.get_or_insert_async(&term, self.queues.header_reads.run_read(read)).await
    }

    pub(crate) async fn read_validator_set(&self, term: Term) -> Result<Arc<ValidatorSet>> {
        let terms = ArchivedTerms(self.node.get_stores().terms.clone());
        let first_term = self.get_first_retained_term();
        let read =
            move || terms.read_validator_set(term)?.ok_or_else(|| report_missing_election(&terms.0, term, first_term));
        self.queues.bulk_reads.run_read(read).await
    }

    /// Returns the next page for a client whose newest set is that of `known_term`.
    pub(crate) async fn plan_catch_up_page(&self, known_term: Term) -> Result<Arc<CatchUpPage>> {
        let tip = self.tips.get_finalized_tip();
        let key = (known_term, tip.header.height);
        let (planner, terms) = (self.caches.planner.clone(), ArchivedTerms(self.node.get_stores().terms.clone()));
        let plan = move || Ok(Arc::new(planner.lock().plan_page(&terms, known_term, tip.get_proof()?)?));
        self.caches.pages.get_or_insert_async(&key, self.queues.bulk_reads.run_read(plan)).await
    }

    /// Calls `read` on a thread of `queue` with the receipts up to the finalized tip, and that tip.
    pub(crate) async fn read_receipts<T: Send + 'static>(
        &self,
        queue: &ReadQueue,
        read: impl FnOnce(&mut LocalReader, Arc<Tip>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let tip = self.tips.wait_for_receipts(&self.tips.readable_height).await?;
        check_required_height(&self.fork_check, tip.header.height)?;
        let (source, fork_check, history) = (self.receipts.clone(), self.fork_check.clone(), self.get_history());
        let check_and_read = move || {
            let mut reader = source.create_reader(tip.header.height);
            reader.unconfirmed_height = fork_check.compare_headers(&history).map_err(Failure::new_internal)?;
            read(&mut reader, tip)
        };
        queue.run_read(check_and_read).await
    }

    /// Returns the counter of `stream`, and the last block that it includes.
    async fn read_counter(&self, stream: &ReceiptStream) -> Result<(u64, Height)> {
        let (proof, path) = self.node.prove_account(stream.get_address()).await?;
        let height = proof.get_proven_header().height.previous().unwrap_or_default();
        Ok((stream.get_counter(path.get_record(&stream.get_address())), height))
    }

    /// Reads one page of the final receipts of `stream` from `from_sequence` to `to_sequence`. `encode_page` gets it on
    /// the reading thread, so that no page waits in a queue, outside the memory limits.
    pub(crate) async fn read_stream_page<T: Send + 'static>(
        &self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: u64,
        encode_page: impl FnOnce(StreamPage) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let last_sequence = to_sequence.min(from_sequence.saturating_add(MAX_PAGE_RECEIPT_COUNT as u64 - 1));
        // The account's counter shows whether the first receipt is in an old block. Most subscribers have missed none,
        // so they cost no disk read. It also distinguishes a deleted receipt from a future one.
        let (counter, counted_height) = self.read_counter(&stream).await.unwrap_or_default();
        let from_height = if from_sequence <= counter { Height(0) } else { counted_height.next() };
        // An import can end during the read.
        let import_result = if from_sequence <= counter { self.check_imports() } else { Ok(()) };
        let read = move |reader: &mut LocalReader, tip: Arc<Tip>| {
            let blocks = reader.prove_stream(&stream, from_sequence..=last_sequence, from_height)?;
            let receipt_count = blocks.iter().map(|block| block.receipts.len()).sum::<usize>();
            let is_next_counted =
                from_sequence + receipt_count as u64 <= counter && counted_height <= tip.header.height;
            if is_next_counted && receipt_count == 0 {
                return Ok(Err(encode_page));
            }
            let is_last = !is_next_counted && receipt_count < MAX_PAGE_RECEIPT_COUNT;
            encode_page(StreamPage { blocks, tip, is_last }).map(Ok)
        };
        let encode_page = match self.read_receipts(&self.queues.bulk_reads, read).await? {
            Ok(page) => return Ok(page),
            Err(encode_page) => encode_page,
        };
        // The box keeps this rare state out of the task of every subscription.
        let blocks = Box::pin(self.prove_archived_stream(stream, from_sequence..=last_sequence.min(counter))).await?;
        if blocks.is_empty() {
            import_result?;
            return Err(self.report_pruned_receipt(from_sequence));
        }
        let read = move |_: &mut LocalReader, tip| encode_page(StreamPage { blocks, tip, is_last: false });
        self.read_receipts(&self.queues.bulk_reads, read).await
    }

    /// As [`Self::read_stream_page`], but the page is empty only if `from_sequence` is not final at its tip. While the
    /// node's state is ahead of the tip, or absent, one read cannot tell a missing receipt from a future one.
    pub(crate) async fn read_conclusive_page<T: Send + 'static>(
        &self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: u64,
        encode_page: impl FnOnce(StreamPage) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let counter = self.read_counter(&stream).await;
        let encode_page = move |page: StreamPage| Ok((page.blocks.is_empty(), encode_page(page)?));
        let (is_empty, page) = self.read_stream_page(stream, from_sequence, to_sequence, encode_page.clone()).await?;
        match counter {
            Ok((last_sequence, counted_height)) if is_empty && from_sequence <= last_sequence => {
                self.tips.wait_for_tip(FinalityMode::DirectChild, counted_height).await?;
                let (is_empty, page) = self.read_stream_page(stream, from_sequence, to_sequence, encode_page).await?;
                if is_empty { Err(self.report_pruned_receipt(from_sequence)) } else { Ok(page) }
            }
            Err(failure) if is_empty && !self.list_unstored_ranges().is_empty() => Err(failure),
            _ => Ok(page),
        }
    }

    pub(crate) async fn find_stream_range(&self, stream: ReceiptStream) -> Result<StreamRange> {
        let (last_sequence, counted_height) = self.read_counter(&stream).await?;
        self.tips.wait_for_tip(FinalityMode::DirectChild, counted_height).await?;
        self.tips.wait_for_receipts(&self.tips.stored_height).await?;
        let (import_result, missing_ranges) = (self.check_imports(), self.list_unstored_ranges());
        let start_search =
            move |reader: &mut LocalReader, _| Ok(StreamSearch::start(reader, stream, last_sequence, &missing_ranges)?);
        let mut search = self.read_receipts(&self.queues.lookup_reads, start_search).await?;
        while !search.is_complete() {
            let run_step = move |reader: &mut LocalReader, _| Ok(search.run_step(reader).map(|()| search)?);
            search = self.read_receipts(&self.queues.lookup_reads, run_step).await?;
        }
        let range = self.add_archived_ranges(stream, search.range).await?;
        if range.first_sequence > 1 { import_result.map(|()| range) } else { Ok(range) }
    }

    /// Refuses while an import may still supply missing receipts, because a client skips those that are reported as pruned.
    fn check_imports(&self) -> Result<()> {
        let first_height = self.get_first_receipt_height();
        if first_height.0 - 1 <= self.receipts.last_unavailable_height.load(Ordering::Relaxed) {
            return Ok(());
        }
        Err(Failure::new(
            ErrorCode::NotCaughtUp,
            format!("this gateway is importing receipts below height {first_height}"),
        ))
    }

    pub(crate) fn report_pruned_receipt(&self, sequence: u64) -> Failure {
        let first_height = self.get_first_receipt_height();
        let message = format!("receipt {sequence} is below height {first_height}, from which this gateway has all");
        self.check_imports().err().unwrap_or_else(|| Failure::new(ErrorCode::Pruned, message))
    }
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::GenesisBuilder;
    use tilbury_node::ChainWriter;

    use super::*;

    #[test]
    fn missing_term_is_pruned_only_below_the_retention() {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), GenesisBuilder::new(4, 0, 3).build().0);
        let (writer, _) = ChainWriter::open(directory.path(), &genesis, 1 << 20).unwrap();
        let codes =
            [0, 1].map(|first_term| report_missing_election(&writer.stores.terms, Term(0), Term(first_term)).0.code);
        assert_eq!(codes, [ErrorCode::NotCaughtUp, ErrorCode::Pruned]);
    }
}
