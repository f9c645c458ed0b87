//! The order of a sync's stages.

use std::collections::VecDeque;

use tilbury_types::{Height, NetworkKey};

use super::blocks::BlockDownload;
use super::history::HistoryDownload;
use super::plan::{Plan, SNAPSHOT_COST};
use super::session::{Ending, Event, Session};
use super::snapshot::SnapshotDownload;
use super::survey::Survey;
use crate::interface::HeldBatches;
use crate::jobs::Write;
use crate::retention::HistoryRetention;

/// Maximum number of peers that one stage asks for blocks or headers.
const MAX_SOURCE_COUNT: usize = 12;
/// Maximum number of surveys in one sync. The second replaces plans whose blocks the peers have pruned since the first.
const MAX_SURVEY_COUNT: usize = 2;

#[derive(Debug)]
enum Stage {
    Survey(Survey),
    Snapshot(SnapshotDownload),
    Blocks(Box<BlockDownload>),
    /// Downloads what the retention keeps.
    Backfill(HistoryDownload, HistoryRetention),
}

#[derive(Debug)]
pub(crate) struct Run {
    /// The peers that claim to be ahead, in order of preference.
    claimants: Vec<NetworkKey>,
    target_height: Height,
    start_height: Height,
    /// The plans that have not been tried. `None` before the survey has ended.
    plans: Option<VecDeque<Plan>>,
    survey_count: usize,
    /// The peers whose blocks the latest survey planned with, and those that lacked the next block.
    holders: Vec<NetworkKey>,
    lacking_peers: Vec<NetworkKey>,
    stage: Stage,
}

impl Run {
    pub(crate) fn start(session: &mut Session, claimants: Vec<NetworkKey>, target_height: Height) -> Self {
        // The clock, unlike a peer's claim, cannot understate the distance.
        let slot_count = session.count_elapsed_slots();
        let stage = if claimants.is_empty() || slot_count > 2 * SNAPSHOT_COST {
            Stage::Survey(Survey::start(session, &claimants))
        } else {
            let sources = select_sources(session, claimants.iter().copied());
            Stage::Blocks(Box::new(BlockDownload::start(session, sources)))
        };
        Self::new(session, claimants, target_height, stage)
    }

    fn new(session: &Session, claimants: Vec<NetworkKey>, target_height: Height, stage: Stage) -> Self {
        let start_height = session.finalized.height;
        let (plans, survey_count, holders, lacking_peers) = Default::default();
        Self { claimants, target_height, start_height, plans, survey_count, holders, lacking_peers, stage }
    }

    /// Starts to download the headers and terms that the store lacks below the finalized block, the recent ones first.
    pub(crate) fn start_backfill(session: &mut Session) -> Self {
        let stage = start_backfill(session, HistoryRetention::Recent);
        Self::new(session, Vec::new(), session.finalized.height, stage)
    }

    /// Returns whether this is a backfill, which any other sync may interrupt.
    pub(crate) fn is_backfill(&self) -> bool {
        matches!(self.stage, Stage::Backfill(..))
    }

    pub(crate) fn handle_event(&mut self, session: &mut Session, event: Event, held_batches: &dyn HeldBatches) {
        match &mut self.stage {
            Stage::Survey(survey) => survey.handle_event(event),
            Stage::Snapshot(download) => download.handle_event(session, event),
            Stage::Blocks(download) => download.handle_event(session, event, held_batches),
            Stage::Backfill(download, _) => download.handle_event(session, event),
        }
    }

    /// Returns whether the sync is over.
    pub(crate) fn advance(&mut self, session: &mut Session) -> bool {
        loop {
            let next_stage = match &mut self.stage {
                Stage::Survey(survey) => {
                    let Some(plans) = survey.advance(session) else { return false };
                    self.holders = plans.iter().filter(|it| it.snapshot_height.is_none()).map(|it| it.peer).collect();
                    self.plans = Some(plans.into());
                    self.lacking_peers = survey.list_lacking_peers(session.finalized.height.next());
                    self.survey_count += 1;
                    self.start_next_plan(session)
                }
                Stage::Snapshot(download) => {
                    let Some(ending) = download.advance(session) else { return false };
                    let peer = download.get_peer();
                    self.follow_snapshot(session, peer, ending)
                }
                Stage::Blocks(download) => {
                    let ending = download.advance(session, self.target_height);
                    let has_imported = session.finalized.height > self.start_height;
                    let is_pruning_likely = match ending {
                        // If one peer has pruned the blocks, the others probably have too, and some may never say so.
                        None if self.plans.is_none() && !download.has_headers() => {
                            session.requests.has_lacking_source()
                        }
                        None => download.is_pruning_likely(session),
                        Some(Ending::Interrupted) => true,
                        // Otherwise the download has reached the tip, and the claimed height was false.
                        Some(Ending::Abandoned) => self.plans.is_some() || !has_imported,
                        Some(Ending::Complete | Ending::Overtaken(_)) => false,
                    };
                    // Only the next sync asks a failed holder again, and any other plan may skip its blocks.
                    let has_lost_holder =
                        has_imported && self.holders.iter().any(|peer| session.requests.has_failed(peer));
                    match ending {
                        _ if is_pruning_likely && !has_lost_holder && self.survey_count < MAX_SURVEY_COUNT => {
                            Some(Stage::Survey(Survey::start(session, &self.claimants)))
                        }
                        None => return false,
                        Some(Ending::Abandoned | Ending::Interrupted) if !has_imported => self.start_next_plan(session),
                        Some(_) => None,
                    }
                }
                Stage::Backfill(download, retention) => match download.get_ending() {
                    None => return false,
                    Some(Ending::Complete) if *retention != session.config.get_history_retention() => {
                        Some(start_backfill(session, session.config.get_history_retention()))
                    }
                    Some(ending) => {
                        session.is_history_complete = ending == Ending::Complete;
                        None
                    }
                },
            };
            match next_stage {
                Some(stage) => self.stage = stage,
                None => return true,
            }
        }
    }

    fn follow_snapshot(&mut self, session: &mut Session, peer: NetworkKey, ending: Ending) -> Option<Stage> {
        let sources = self.select_sources(session, peer);
        session.change_stage(Vec::new());
        if session.partial_snapshot.is_none() {
            session.queue_write(Write::DiscardSnapshot);
        }
        let plans = self.plans.get_or_insert_default();
        match ending {
            Ending::Complete if session.min_snapshot_height.is_some() => return None,
            Ending::Complete => return Some(Stage::Blocks(Box::new(BlockDownload::start(session, sources)))),
            Ending::Overtaken(plan) => plans.push_front(plan),
            // The other plans are outdated, and the next sync may resume this one.
            Ending::Interrupted => plans.clear(),
            Ending::Abandoned => {}
        }
        session.requests.fail_peer(peer, &"its snapshot is unavailable, invalid or much slower than another peer's");
        self.start_next_plan(session)
    }

    fn start_next_plan(&mut self, session: &mut Session) -> Option<Stage> {
        let plans = self.plans.as_mut()?;
        plans.retain(|plan| !session.requests.has_failed(&plan.peer));
        let plan = plans.pop_front()?;
        let sources = self.select_sources(session, plan.peer);
        Some(match plan.snapshot_height {
            Some(height) => Stage::Snapshot(SnapshotDownload::start(session, (plan.peer, height), sources)),
            None => {
                let download = BlockDownload::start(session, sources);
                let now_us = session.time.monotonic_us;
                self.lacking_peers.iter().for_each(|peer| session.requests.demote_source(*peer, now_us));
                Stage::Blocks(Box::new(download))
            }
        })
    }

    fn select_sources(&self, session: &Session, first_peer: NetworkKey) -> Vec<NetworkKey> {
        select_sources(session, [first_peer].into_iter().chain(self.plans.iter().flatten().map(|plan| plan.peer)))
    }

    /// Ends the sync, and returns the peers that did not serve what they claimed.
    pub(crate) fn finish(self, session: &mut Session) -> Vec<NetworkKey> {
        session.change_stage(Vec::new());
        let mut failed_peers = session.requests.reset();
        if session.finalized.height == self.start_height {
            failed_peers.extend(self.claimants);
        }
        // Where every peer has failed, the rotation still lets another one go first next time.
        let rotation = session.connected_peers.len().min(1);
        session.connected_peers.rotate_left(rotation);
        session.connected_peers.sort_by_key(|peer| failed_peers.contains(peer));
        failed_peers.into_iter().collect()
    }
}

/// Every peer is a source, because only a few may hold old headers.
fn start_backfill(session: &mut Session, retention: HistoryRetention) -> Stage {
    session.change_stage(session.connected_peers.clone());
    Stage::Backfill(HistoryDownload::start_backfill(session, retention), retention)
}

/// Returns `preferred_peers` followed by other connected peers, so that no claimant is ever the only source.
fn select_sources(session: &Session, preferred_peers: impl Iterator<Item = NetworkKey>) -> Vec<NetworkKey> {
    let mut sources = Vec::with_capacity(MAX_SOURCE_COUNT);
    for peer in preferred_peers.chain(session.connected_peers.iter().copied()) {
        if sources.len() < MAX_SOURCE_COUNT && !sources.contains(&peer) && !session.requests.has_failed(&peer) {
            sources.push(peer);
        }
    }
    sources
}
