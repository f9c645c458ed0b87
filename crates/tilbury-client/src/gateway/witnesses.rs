//! What the commit feeds of a pool show about a block that one gateway has proven (`journal/commit-feed.md`).
//!
//! A feed can only spare a request. Whatever it leaves open, or contradicts, is compared with signed proofs.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_all;
use tilbury_types::{BlockId, ChainId, ChainParameters, Header, Height};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::GatewayPool;
use super::commit_feed::{CommitFeed, FeedState};
use crate::timeouts::{ANNOUNCEMENT_ALLOWANCE, COMPARISON_TIMEOUT, LATENESS_DURATION};

/// What one gateway's feed shows about a final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FeedVerdict {
    /// The gateway has committed the same block.
    Confirmed,
    /// The newest block of the gateway is an ancestor, and this many blocks lower.
    Behind(u64),
    /// The gateway serves no proofs, although the client's own link works.
    Down,
    /// The feed is not open, does not cover the height, or shows another chain.
    Unknown,
}

type Feeds = [Option<watch::Receiver<FeedState>>];

impl GatewayPool {
    /// Opens the commit feed of each gateway, until the result is dropped.
    pub(crate) fn open_commit_feeds(&self, chain_id: ChainId) -> Vec<Arc<CommitFeed>> {
        self.get_gateways().iter().map(|gateway| gateway.open_commit_feed(chain_id)).collect()
    }

    /// Returns what the feed of the gateway at `index` shows about the final block of `header`.
    ///
    /// It waits only for a gateway that has been timely so far, and whose announcement can be in transit. That takes at most one round
    /// trip, after which the feed has shown whatever the answer to a request would have.
    pub(crate) async fn consult_feed(
        &self,
        index: usize,
        header: &Header,
        parameters: &ChainParameters,
    ) -> FeedVerdict {
        let verdict = judge_feed(&read_states(&mut self.watch_feeds()), index, header);
        let Some(verdict @ FeedVerdict::Behind(_)) = verdict.filter(|_| self.was_late(index)) else {
            return self.wait_for_announcement(index, header, parameters).await;
        };
        // The gateway stays late only if this block is late too. The caller does not wait to find that out.
        let (pool, header, parameters) = (self.clone(), header.clone(), *parameters);
        tokio::spawn(async move { pool.wait_for_announcement(index, &header, &parameters).await });
        verdict
    }

    /// Waits while the announcement of `header` by the gateway at `index` can be in transit, and records if it is late.
    async fn wait_for_announcement(&self, index: usize, header: &Header, parameters: &ChainParameters) -> FeedVerdict {
        let mut feeds = self.watch_feeds();
        let deadline = Instant::now() + self.estimate_transit_time(index);
        let mut has_expired = false;
        loop {
            match judge_feed(&read_states(&mut feeds), index, header) {
                Some(FeedVerdict::Behind(block_count))
                    if has_expired || self.exceeds_transit_time(index, block_count, parameters) =>
                {
                    *self.late_until_times[index].lock() = Some(Instant::now() + LATENESS_DURATION);
                    return FeedVerdict::Behind(block_count);
                }
                Some(FeedVerdict::Behind(_)) => {}
                Some(verdict) => return verdict,
                None if has_expired => return FeedVerdict::Unknown,
                None => {}
            }
            let changes = feeds.iter_mut().flatten().map(|feed| feed.changed().boxed());
            has_expired = !matches!(timeout_at(deadline, select_all(changes)).await, Ok((Ok(()), ..)));
        }
    }

    /// Returns the time within which the gateway at `index` would answer a request.
    fn estimate_transit_time(&self, index: usize) -> Duration {
        // A handshake takes two round trips, or three with TLS.
        let round_trip = self.get_gateway(index).get_handshake_time().unwrap_or_default() / 2;
        (round_trip + ANNOUNCEMENT_ALLOWANCE).min(COMPARISON_TIMEOUT)
    }

    /// Returns whether the gateway at `index` has recently failed to announce a proven block in time.
    pub(crate) fn was_late(&self, index: usize) -> bool {
        self.late_until_times[index].lock().is_some_and(|time| Instant::now() < time)
    }

    /// Returns whether the gateway at `index` lacks more blocks than its distance explains.
    fn exceeds_transit_time(&self, index: usize, missing_block_count: u64, parameters: &ChainParameters) -> bool {
        // The first missing block has existed for a slot per later one.
        let delay_ms = missing_block_count.saturating_sub(1).saturating_mul(parameters.slot_duration_ms);
        Duration::from_millis(delay_ms) > self.estimate_transit_time(index)
    }

    /// Returns for each gateway whether its feed keeps up with the others, or `None` if the feed does not show that. It
    /// rests on unverified heights, so it must not decide whether a gateway is compared.
    pub(crate) fn list_feed_timeliness(&self, parameters: &ChainParameters) -> Vec<Option<bool>> {
        let states = read_states(&mut self.watch_feeds());
        let get_height = |state: &FeedState| state.get_newest_block().map(|block| block.height);
        let max_height = states.iter().filter_map(get_height).max().unwrap_or_default();
        let judge_timeliness = |(index, state): (usize, &FeedState)| match state {
            FeedState::Down { .. } => Some(false),
            _ => get_height(state).map(|height| !self.exceeds_transit_time(index, max_height.0 - height.0, parameters)),
        };
        states.iter().enumerate().map(judge_timeliness).collect()
    }

    /// Returns the unverified height of the newest block in the open feed of the gateway at `index`.
    pub(crate) fn get_announced_height(&self, index: usize) -> Option<Height> {
        Some(self.get_gateway(index).watch_commit_feed()?.borrow().get_newest_block()?.height)
    }

    fn watch_feeds(&self) -> Box<Feeds> {
        self.get_gateways().iter().map(|gateway| gateway.watch_commit_feed()).collect()
    }
}

fn read_states(feeds: &mut Feeds) -> Vec<FeedState> {
    feeds.iter_mut().map(|feed| feed.as_mut().map(|it| it.borrow_and_update().clone()).unwrap_or_default()).collect()
}

/// Returns what `states` show about the gateway at `index`, or `None` if it lacks the block of `header` and so does every
/// other feed. The delay can then be the client's own.
fn judge_feed(states: &[FeedState], index: usize, header: &Header) -> Option<FeedVerdict> {
    let (state, block) = (&states[index], header.compute_id());
    let has_block = |state: &FeedState| state.find_hash(block.height) == Some(block.hash);
    if let FeedState::Down { probe_time } = state {
        // After an outage of the client's own link, every probe has failed, and the gateways can be fine.
        let spans_probe = |other: &FeedState| {
            matches!(other, FeedState::Open { start_time, .. } if start_time <= probe_time)
                && other.get_newest_block().is_some_and(|newest| newest.height.next() >= block.height)
        };
        return Some(if states.iter().any(spans_probe) { FeedVerdict::Down } else { FeedVerdict::Unknown });
    }
    match state.get_newest_block() {
        Some(_) if has_block(state) => Some(FeedVerdict::Confirmed),
        Some(newest) if newest.height < block.height && !states.iter().any(has_block) => None,
        Some(newest) if newest.height < block.height && is_ancestor(states, newest, header) => {
            Some(FeedVerdict::Behind(block.height.0 - newest.height.0))
        }
        _ => Some(FeedVerdict::Unknown),
    }
}

/// Returns whether announced headers link `header` to the lower block `ancestor`. Each is identified by its hash, so
/// it does not matter which gateway has announced it.
fn is_ancestor(states: &[FeedState], ancestor: BlockId, header: &Header) -> bool {
    let mut id = BlockId { height: Height(header.height.0 - 1), hash: header.parent_hash };
    while id.height > ancestor.height {
        let Some(block) = states.iter().flat_map(FeedState::iterate_blocks).find(|block| block.id == id) else {
            return false;
        };
        id = BlockId { height: Height(id.height.0 - 1), hash: block.parent_hash };
    }
    id == ancestor
}
