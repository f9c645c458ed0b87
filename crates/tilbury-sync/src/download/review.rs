//! Compares a running download, at its measured speed, with the other plans. The download continues meanwhile.

use super::blocks::BlockDownload;
use super::catalogs::Catalogs;
use super::pace::MAX_DEFICIT_US;
use super::plan::{DEFAULT_BLOCK_US, Plan, SNAPSHOT_OVERHEAD_US, Support, find_best_plan};
use super::session::Session;
use super::snapshot::SnapshotDownload;
use crate::requests::{HEDGE_DELAY_US, SILENCE_TIMEOUT_US};

/// Time for which a review of blocks waits for catalogs, which queue behind those blocks.
const CATALOG_TIMEOUT_US: u64 = 2 * HEDGE_DELAY_US;

#[derive(Debug)]
pub(super) struct BlockReview {
    pub(super) catalogs: Option<Catalogs>,
    /// When the download started, or the latest review ended.
    last_end_us: u64,
}

impl BlockReview {
    pub(super) fn new(session: &Session) -> Self {
        Self { catalogs: None, last_end_us: session.time.monotonic_us }
    }

    /// Returns the catalogs and the snapshot that should replace `download`.
    pub(super) fn advance(&mut self, session: &mut Session, download: &BlockDownload) -> Option<(Catalogs, Plan)> {
        let is_stalled = session.pace.is_stalled();
        if self.catalogs.is_none() && !session.config.is_archive {
            // The reviews of a long download become rarer.
            let interval_us = if is_stalled { 0 } else { (self.last_end_us - session.stage_start.monotonic_us) / 2 };
            let remaining_us = session.count_elapsed_slots().saturating_mul(download.measure_block_us(session));
            let is_due = session.wait_until(self.last_end_us + interval_us.max(SILENCE_TIMEOUT_US));
            if is_due && remaining_us > 2 * SNAPSHOT_OVERHEAD_US {
                self.catalogs = Some(Catalogs::start(session, &[], session.time.monotonic_us, false));
            }
        }
        let is_over = |it: &mut Catalogs| {
            !session.is_importing && (it.is_complete() || session.wait_until(it.start_us + CATALOG_TIMEOUT_US))
        };
        let catalogs = self.catalogs.take_if(is_over)?;
        self.last_end_us = session.time.monotonic_us;
        session.wait_until(self.last_end_us + SILENCE_TIMEOUT_US);
        // Whatever delays blocks that most peers hold, such as an outage, would delay a snapshot too. So only bytes count.
        let are_blocks_scarce = catalogs.are_blocks_scarce(session);
        let block_us = match are_blocks_scarce {
            true => download.measure_block_us(session),
            false => download.get_mean_block_size() * 1_000_000 / session.bytes_per_second,
        };
        match find_best_plan(session, &catalogs, &[], block_us, false) {
            Some(plan @ Plan::Snapshot(price, _)) if price.cost_us < 0 || (is_stalled && are_blocks_scarce) => {
                Some((catalogs, plan))
            }
            _ => {
                session.requests.cancel_direct_queries();
                None
            }
        }
    }
}

/// Returns the plan that should replace `download`.
///
/// A snapshot that skips receipts is downloaded while the node still waits for a holder of older blocks. After that wait, only a
/// snapshot whose holders may all be faulty is replaced, once its delay makes it costlier than the plan of other peers.
pub(super) fn review_snapshot(
    session: &mut Session,
    download: &mut SnapshotDownload,
    catalogs: &mut Catalogs,
    are_blocks_stalled: bool,
) -> Option<Plan> {
    let (price, delay) = (download.price, download.measure_delay(session)?);
    let now_us = session.time.monotonic_us;
    let elapsed_us = now_us - session.stage_start.monotonic_us;
    // Further holders connect, or finish their write.
    catalogs.refresh_entries(session, SILENCE_TIMEOUT_US.max(elapsed_us / 2));
    if download.is_tentative {
        catalogs.refresh_entries(session, HEDGE_DELAY_US);
        let best_plan = find_best_plan(session, catalogs, &[], DEFAULT_BLOCK_US, are_blocks_stalled);
        if let Some(plan) =
            best_plan.filter(|plan| !matches!(plan, Plan::Snapshot(best, _) if best.block == price.block))
        {
            return Some(plan);
        }
        download.is_tentative = !catalogs.is_search_over(session);
    }
    let holders = download.list_holders(session);
    if !delay.is_waiting_for_peers {
        return None;
    }
    if session.requests.are_most_seats(holders.iter().copied()) {
        download.record_link_rate(session);
        return None;
    }
    session.wait_until((now_us + 1).next_multiple_of(HEDGE_DELAY_US / 4));
    if delay.silence_us.max(delay.remaining_us) <= HEDGE_DELAY_US {
        return None;
    }
    catalogs.refresh_entries(session, HEDGE_DELAY_US.max(elapsed_us / 4));
    // A catalog that has arrived during the silence shows that the node's own link works.
    let excluded_peers =
        Vec::from_iter(catalogs.iterate_silent_peers(now_us - delay.silence_us).chain(holders.iter().copied()));
    let plan = find_best_plan(session, catalogs, &excluded_peers, DEFAULT_BLOCK_US, are_blocks_stalled)?;
    let (other_cost_us, skips_more) = match &plan {
        Plan::Blocks { .. } if are_blocks_stalled => return None,
        Plan::Blocks { .. } => (0, false),
        Plan::Snapshot(other, _) if other.block == price.block => return None,
        // The holders of the other snapshot may be no faster, and most seats will soon share one.
        Plan::Snapshot(other, _)
            if other.support < Support::MostSeats
                && price.support > Support::NoSeat
                && delay.silence_us <= HEDGE_DELAY_US =>
        {
            return None;
        }
        Plan::Snapshot(other, _) => (other.cost_us, other.skipped_count > price.skipped_count),
    };
    // The node's own link may be what limits the rate, so receipts get the allowance that slow blocks get.
    let delay_us = delay.silence_us.max(delay.remaining_us.saturating_sub(if skips_more { MAX_DEFICIT_US } else { 0 }));
    let is_costlier =
        price.cost_us - price.transfer_us + i128::from(delay_us) > other_cost_us + i128::from(HEDGE_DELAY_US);
    (delay_us > HEDGE_DELAY_US && (is_costlier || delay.silence_us >= SILENCE_TIMEOUT_US)).then(|| {
        download.abandon_snapshot(session, |peer| holders.contains(peer));
        plan
    })
}
