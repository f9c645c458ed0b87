//! The task that serves a subscription to one stream. As in [`super::session`], the futures of rare paths are boxed.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{LazyLock, Weak};
use std::task::Poll;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use tilbury_api::{
    ClientMessage, FinalityMode, MAX_PAGE_RECEIPT_COUNT, MIN_AUDIT_INTERVAL_MS, ReceiptStream, RetentionScope,
    ServerMessage,
};
use tilbury_types::{AccountProof, HeaderProof, Height, decode};
use tokio::time::{Instant, sleep_until};

use super::pending_delivery::PendingDelivery;
use super::registry::{Arrival, Delivery, Registration};
use super::session::{Result, Session};
use crate::backend::BacklogPage;
use crate::websocket::Frames;

/// Maximum number of pages of a long backlog that are read at once. On a busy gateway a read mostly waits for its threads, and one
/// page at a time is then slower than the largest payee's stream (`journal/failure-domains.md`).
const MAX_CONCURRENT_PAGE_COUNT: usize = 8;

static PUSH_DELAY: LazyLock<metrics::Histogram> = LazyLock::new(|| metrics::histogram!("tilbury_gateway_push_seconds"));

struct Subscription {
    session: Session,
    registration: Registration,
    stream: ReceiptStream,
    scope: RetentionScope,
    next_sequence: u64,
    /// The finalized height that the latest replay covered.
    replayed_height: Height,
    /// The earliest time of the next audit's answer.
    next_audit_time: Instant,
    /// Whether the client has asked for [`ServerMessage::PendingReceipts`].
    accepts_pending: bool,
    pending_delivery: Option<PendingDelivery>,
}

/// Sends the receipts of `stream` from `from_sequence` on, until either side ends `session`.
pub(crate) fn run_subscription(
    session: Session,
    stream: ReceiptStream,
    from_sequence: u64,
    scope: RetentionScope,
    accepts_pending: bool,
) -> impl Future<Output = ()> {
    let mut subscription = Subscription {
        registration: session.service.subscribers.register_subscriber(stream, session.mode, session.format),
        session,
        stream,
        scope,
        next_sequence: from_sequence,
        replayed_height: Height(0),
        next_audit_time: Instant::now(),
        accepts_pending,
        pending_delivery: None,
    };
    async move {
        let Err(ending) = subscription.serve_client().await;
        Box::pin(subscription.session.end_subscription(ending)).await;
    }
}

/// Returns the message of part `part_index` of `delivery` without its first `sent_count` receipts, unless that is evicted.
fn build_frames(
    delivery: &Delivery,
    part_index: usize,
    sent_count: usize,
    header_proof: &[u8],
) -> Result<Option<Frames>> {
    let (parts, tag) = (delivery.encoded_parts.read(), delivery.format.get_message_tag());
    let Some(encoded_part) = parts.get(part_index) else { return Ok(None) };
    if sent_count == 0 {
        return Ok(Some(Frames::from_parts(&[&[tag], header_proof, encoded_part])));
    }
    Ok(Some(Frames::from_parts(&[&[tag], header_proof, &delivery.format.skip_receipts(encoded_part, sent_count)?])))
}

fn count_receipts(page: &BacklogPage) -> usize {
    page.proofs.iter().map(|proof| proof.receipts.len()).sum()
}

fn is_full(page: &BacklogPage) -> bool {
    count_receipts(page) == MAX_PAGE_RECEIPT_COUNT
}

impl Subscription {
    async fn serve_client(&mut self) -> Result<std::convert::Infallible> {
        self.session.send_due_sets().await?;
        Box::pin(self.replay_backlog()).await?;
        self.session.send_heartbeat().await?;
        let mut timer = std::pin::pin!(sleep_until(self.session.get_heartbeat_time()));
        loop {
            let has_pending_part =
                self.pending_delivery.as_ref().is_some_and(|it| it.has_next_part(self.next_sequence));
            tokio::select! {
                biased;
                arrival = self.registration.receive_delivery() => match arrival {
                    Arrival::Final(delivery, proof_time) => {
                        Box::pin(self.send_delivery(&delivery)).await?;
                        PUSH_DELAY.record(proof_time.elapsed());
                    }
                    Arrival::Pending(delivery) => self.select_pending_delivery(delivery),
                },
                () = &mut timer => {
                    self.session.send_due_sets().await?;
                    if self.has_skipped_blocks() {
                        Box::pin(self.replay_backlog()).await?;
                    }
                    if self.session.get_heartbeat_time() <= Instant::now() {
                        self.session.send_heartbeat().await?;
                    }
                    timer.as_mut().reset(self.session.get_heartbeat_time());
                }
                message = self.session.receive_message() => {
                    if let Some(ClientMessage::Audit) = message? {
                        Box::pin(self.send_account_proof()).await?;
                    }
                }
                // Pending receipts are not urgent, so every other task and every other message comes first.
                () = tokio::task::yield_now(), if has_pending_part => {
                    if let Some(frames) = self.pending_delivery.as_mut().and_then(PendingDelivery::build_next_frames) {
                        Box::pin(self.session.send_frames(frames)).await?;
                    }
                }
            }
            let (dropped_height, tips) = (self.registration.get_dropped_height(), &self.session.service.tips);
            if dropped_height > self.replayed_height && tips.get_finalized_height() >= dropped_height {
                metrics::counter!("tilbury_gateway_slow_subscriber_replays_total").increment(1);
                Box::pin(self.replay_backlog()).await?;
            }
        }
    }

    /// Returns whether the tips have skipped blocks since the latest replay, and a replay now accounts for them.
    fn has_skipped_blocks(&self) -> bool {
        let service = &self.session.service;
        let skipped_height = Height(service.tips.skipped_height.load(Ordering::Relaxed));
        skipped_height > self.replayed_height && service.backend.can_replay_block(skipped_height)
    }

    /// Makes `delivery` the one whose parts are sent while the connection is idle. A block is offered repeatedly.
    fn select_pending_delivery(&mut self, delivery: Weak<Delivery>) {
        if self.accepts_pending && self.pending_delivery.as_ref().is_none_or(|it| !it.is_delivery(delivery.as_ptr())) {
            self.pending_delivery = Some(PendingDelivery::new(delivery));
        }
    }

    /// Proves the receipts of the final `delivery` that the client holds, unless it has got any of them by a replay.
    async fn send_pending_header(&mut self, delivery: &Delivery) -> Result<()> {
        let pending = self.pending_delivery.take_if(|pending| pending.is_delivery(delivery));
        let sent_count = pending.map_or(0, |pending| pending.count_sent_receipts(delivery));
        if sent_count > 0 && delivery.first_sequence == self.next_sequence {
            let header_proof = self.session.encode_header_proof(&delivery.header).await?;
            self.session
                .send_frames(Frames::from_parts(&[&[ServerMessage::PENDING_HEADER_TAG], &header_proof]))
                .await?;
            self.next_sequence += sent_count;
        }
        Ok(())
    }

    async fn send_delivery(&mut self, delivery: &Delivery) -> Result<()> {
        if delivery.first_sequence > self.next_sequence {
            let parent_height = delivery.header.height.previous().unwrap_or_default();
            Box::pin(self.replay_through(parent_height, delivery.first_sequence - 1)).await?;
        }
        self.send_pending_header(delivery).await?;
        let part_length = delivery.format.get_part_length();
        let first_sequences = (delivery.first_sequence..=delivery.last_sequence).step_by(part_length);
        for (part_index, first_sequence) in first_sequences.enumerate() {
            let end_sequence = (first_sequence + part_length as u64).min(delivery.last_sequence + 1);
            if end_sequence <= self.next_sequence {
                continue;
            }
            let header_proof = self.session.encode_header_proof(&delivery.header).await?;
            let sent_count = (self.next_sequence - first_sequence) as usize;
            let Some(frames) = build_frames(delivery, part_index, sent_count, &header_proof)? else {
                metrics::counter!("tilbury_gateway_slow_subscriber_replays_total").increment(1);
                return Box::pin(self.replay_through(delivery.header.height, delivery.last_sequence)).await;
            };
            self.session.send_frames(frames).await?;
            self.next_sequence = end_sequence;
            if end_sequence <= delivery.last_sequence {
                // The first part of every other delivery holds older transfers than this one's next part.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Sends the stored receipts, which must include `last_sequence` once the block at `height` is final.
    async fn replay_through(&mut self, height: Height, last_sequence: u64) -> Result<()> {
        let service = self.session.service.clone();
        self.session.send_heartbeats_during(service.tips.wait_for_tip(FinalityMode::DirectChild, height)).await??;
        self.replay_backlog().await?;
        if self.next_sequence <= last_sequence {
            return Err(service.backend.report_pruned_receipt(self.next_sequence).into());
        }
        Ok(())
    }

    /// Sends the stored receipts from `next_sequence` up to the finalized tip.
    async fn replay_backlog(&mut self) -> Result<()> {
        let (mut pages, mut page_count) = (VecDeque::new(), 1);
        loop {
            if pages.is_empty() {
                pages = self.read_pages(page_count).await?;
            }
            let page = pages.pop_front().expect("a page was read");
            page_count = if is_full(&page) { (page_count + 1).min(MAX_CONCURRENT_PAGE_COUNT) } else { 1 };
            self.replayed_height = page.finalized_height;
            if !page.proofs.is_empty() {
                self.next_sequence += count_receipts(&page) as u64;
                let mut sending = std::pin::pin!(self.session.send_proofs(page.proofs));
                match futures_util::poll!(&mut sending) {
                    Poll::Ready(result) => result?,
                    // The client limits the rate. No memory limit counts the later pages, so they must not wait for it.
                    Poll::Pending => {
                        (pages, page_count) = (VecDeque::new(), 1);
                        sending.await?;
                    }
                }
            }
            if let Some(height) = page.unproven_height {
                self.session.raise_anchor(height).await?;
            } else if page.is_last {
                return Ok(());
            }
        }
    }

    /// Returns between one and `page_count` consecutive pages from `next_sequence` on, which it reads concurrently.
    async fn read_pages(&self, page_count: usize) -> Result<VecDeque<BacklogPage>> {
        let (backend, anchor_height) = (&self.session.service.backend, self.session.get_anchor_height());
        let read_page =
            |from_sequence| backend.read_backlog_page(self.stream, from_sequence, anchor_height, self.scope);
        // A client chooses its first sequence number, which can be the highest `u64`.
        let first_sequences = (self.next_sequence..=u64::MAX).step_by(MAX_PAGE_RECEIPT_COUNT).take(page_count);
        let mut reads = FuturesOrdered::from_iter(first_sequences.map(read_page));
        let mut pages = VecDeque::from([reads.next().await.expect("page_count is positive")?]);
        // Only a full page ends where the next one starts. A later page that fails is read again as the first one.
        while pages.back().is_some_and(is_full)
            && let Some(Ok(page)) = reads.next().await
        {
            pages.push_back(page);
        }
        Ok(pages)
    }

    async fn send_account_proof(&mut self) -> Result<()> {
        if self.next_audit_time > Instant::now() {
            sleep_until(self.next_audit_time).await;
        }
        let (service, address) = (&self.session.service, self.stream.get_address());
        service.backend.check_caught_up()?;
        if service.tips.get_finalized_height() == Height(0) {
            // There is no state to prove yet, and no other gateway would do better.
            return self.session.send_heartbeat().await;
        }
        let (proof, path) = service.prove_account(address).await?;
        self.session.client.check_paths(&[address], std::slice::from_ref(&path))?;
        let header = proof.get_proven_header();
        let counter = self.stream.get_counter(path.get_record(&address));
        if counter >= self.next_sequence {
            self.replay_through(header.height, counter).await?;
        }
        let header: HeaderProof = decode(&self.session.encode_header_proof(header).await?)?;
        self.next_audit_time = Instant::now() + Duration::from_millis(MIN_AUDIT_INTERVAL_MS);
        self.session.send_message(&ServerMessage::Account(AccountProof { header, address, path })).await
    }
}
