//! Reads and sends the backlogs of the streams of a multiplexed subscription.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use tilbury_api::{ErrorCode, MultiplexedReply, ReceiptStream, RetentionScope, StreamStart};
use tilbury_types::{Height, PaymentProof, decode};
use tokio::task::JoinSet;
use tokio::time::{Duration, Instant};

use super::MultiplexedSubscription;
use crate::backend::BacklogPage;
use crate::push::session::Result;

/// Maximum number of concurrent reads, and so of pages in memory, per subscription.
const MAX_READ_COUNT: usize = 16;
/// Number of blocks of a page that get new ancestry proofs if the client's header has changed during its read. The others
/// are read again, which is faster unless every read is that slow.
const MAX_REPROVEN_BLOCK_COUNT: usize = 8;
/// Time after which a failed read of a backlog is repeated. The other streams continue meanwhile.
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReplayState {
    Queued,
    /// It is being read, or waits for the retry of a failed read.
    Reading,
    Pruned,
}

pub(super) struct PageRead {
    stream: ReceiptStream,
    from_sequence: u64,
    anchor_height: Height,
    result: crate::failure::Result<BacklogPage>,
}

/// The streams that are behind.
#[derive(Default)]
pub(super) struct Replays {
    states: HashMap<ReceiptStream, ReplayState>,
    /// It includes every queued stream. Other entries are skipped.
    queue: VecDeque<ReceiptStream>,
    /// The streams whose read has failed, each with the time of its retry.
    retries: VecDeque<(Instant, ReceiptStream)>,
    /// They are tasks, because a read can fill a cache entry that this subscription or another one waits for.
    pub(super) reads: JoinSet<PageRead>,
}

impl Replays {
    pub(super) fn get_queued_count(&self) -> usize {
        self.queue.len() + self.retries.len()
    }

    pub(super) fn is_pruned(&self, stream: &ReceiptStream) -> bool {
        self.states.get(stream) == Some(&ReplayState::Pruned)
    }

    pub(super) fn prioritize_stream(&mut self, stream: ReceiptStream) {
        self.queue.push_front(stream);
    }

    pub(super) fn remove_stream(&mut self, stream: &ReceiptStream) {
        if self.is_pruned(stream) {
            self.states.remove(stream);
        }
    }
}

impl MultiplexedSubscription {
    /// Queues the followed `stream`, unless it is queued, being read or pruned.
    pub(super) fn request_replay(&mut self, stream: ReceiptStream) {
        if let Entry::Vacant(entry) = self.replays.states.entry(stream) {
            entry.insert(ReplayState::Queued);
            self.replays.queue.push_back(stream);
            // The table must name the stream when its account is removed.
            self.table.add_streams(StreamStart::Stream { stream, from_sequence: 1 });
        }
    }

    pub(super) fn start_replays(&mut self) {
        while let Some((_, stream)) = self.replays.retries.pop_front_if(|(time, _)| *time <= Instant::now()) {
            self.replays.states.insert(stream, ReplayState::Queued);
            self.replays.queue.push_back(stream);
        }
        while self.replays.reads.len() < MAX_READ_COUNT
            && let Some(stream) = self.replays.queue.pop_front()
        {
            if self.replays.states.get(&stream) != Some(&ReplayState::Queued) {
                continue;
            }
            let Some(from_sequence) = self.table.get_next_sequence(&stream) else {
                self.replays.states.remove(&stream);
                continue;
            };
            self.replays.states.insert(stream, ReplayState::Reading);
            let (backend, anchor_height) = (self.session.service.backend.clone(), self.session.get_anchor_height());
            self.replays.reads.spawn(async move {
                let result =
                    backend.read_backlog_page(stream, from_sequence, anchor_height, RetentionScope::AllGateways).await;
                PageRead { stream, from_sequence, anchor_height, result }
            });
        }
    }

    pub(super) async fn send_page(
        &mut self,
        PageRead { stream, from_sequence, anchor_height, result }: PageRead,
    ) -> Result<()> {
        // The client can have removed the stream during the read, and added it at another position.
        let next_sequence = self.table.get_next_sequence(&stream);
        let is_complete = match result {
            Err(failure)
                if matches!(failure.0.code, ErrorCode::Internal | ErrorCode::Overloaded | ErrorCode::NotCaughtUp) =>
            {
                self.replays.retries.push_back((Instant::now() + RETRY_DELAY, stream));
                return Ok(());
            }
            Err(failure) if failure.0.code != ErrorCode::Pruned => return Err(failure.into()),
            Err(_) if next_sequence == Some(from_sequence) => {
                self.replays.states.insert(stream, ReplayState::Pruned);
                return self.send_reply(&MultiplexedReply::Pruned { stream, sequence: from_sequence }).await;
            }
            Ok(page) if next_sequence >= Some(from_sequence) => {
                self.send_next_receipts(page.proofs, anchor_height).await?
                    && match page.unproven_height {
                        Some(height) => self.session.raise_anchor(height).await.map(|()| false)?,
                        None if page.is_last => self
                            .match_accounts(&[stream.get_address()], page.finalized_height.next())
                            .await
                            .map(|()| true)?,
                        None => false,
                    }
            }
            _ => false,
        };
        self.replays.states.remove(&stream);
        if !is_complete && next_sequence.is_some() {
            self.request_replay(stream);
            if self.audit_answer.iter().flat_map(|(_, counters)| counters).any(|(audited, _)| *audited == stream) {
                self.replays.queue.rotate_right(1);
            }
        }
        Ok(())
    }

    /// Sends the receipts of `proofs`, which refer to `anchor_height`, that advance a stream. Returns whether it
    /// has considered all.
    async fn send_next_receipts(&mut self, mut proofs: Vec<PaymentProof>, anchor_height: Height) -> Result<bool> {
        let is_anchored = anchor_height == self.session.get_anchor_height();
        let is_complete = is_anchored || proofs.len() <= MAX_REPROVEN_BLOCK_COUNT;
        if !is_complete {
            proofs.truncate(MAX_REPROVEN_BLOCK_COUNT);
        }
        proofs.retain_mut(|proof| {
            proof.receipts.retain(|entry| self.advance_streams(&entry.receipt));
            !proof.receipts.is_empty()
        });
        if !is_anchored {
            for proof in proofs {
                let header = decode(&self.session.encode_header_proof(proof.header.get_proven_header()).await?)?;
                self.session.send_proofs(vec![PaymentProof { header, ..proof }]).await?;
            }
        } else if !proofs.is_empty() {
            self.session.send_proofs(proofs).await?;
        }
        Ok(is_complete)
    }
}
