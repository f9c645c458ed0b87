//! Compares a running download of blocks, at its measured speed, with the peers' snapshots. The download continues meanwhile.

use super::blocks::BlockDownload;
use super::plan::{Plan, Planner, SNAPSHOT_OVERHEAD_US};
use super::session::{Event, Session};
use super::survey::{SAMPLING_TIME_US, Survey};
use crate::requests::SILENCE_TIMEOUT_US;

#[derive(Debug)]
pub(super) struct Review {
    survey: Option<Survey>,
    /// When the download started, or the latest survey ended.
    last_end_us: u64,
}

impl Review {
    pub(super) fn new(session: &Session) -> Self {
        Self { survey: None, last_end_us: session.time.monotonic_us }
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, download: &BlockDownload, event: Event) {
        if let Some(survey) = &mut self.survey {
            survey.handle_event(session, &build_planner(session, download.measure_block_us(session)), false, event);
        }
    }

    /// Returns the survey and the snapshot plan that should replace `download`.
    pub(super) fn advance(&mut self, session: &mut Session, download: &BlockDownload) -> Option<(Survey, Plan)> {
        let is_stalled = session.pace.is_stalled();
        if self.survey.is_none() && !session.config.is_archive {
            // The surveys of a long download become rarer.
            let interval_us = if is_stalled { 0 } else { (self.last_end_us - session.stage_start.monotonic_us) / 2 };
            let remaining_us = session.count_elapsed_slots().saturating_mul(download.measure_block_us(session));
            let is_due = session.wait_until(self.last_end_us + interval_us.max(SILENCE_TIMEOUT_US));
            if is_due && remaining_us > 2 * SNAPSHOT_OVERHEAD_US {
                self.survey = Some(Survey::start(session, &[], session.time.monotonic_us));
            }
        }
        let is_over = |survey: &mut Survey| {
            !session.is_importing && (survey.is_complete() || session.wait_until(survey.start_us + SAMPLING_TIME_US))
        };
        let survey = self.survey.take_if(is_over)?;
        self.last_end_us = session.time.monotonic_us;
        session.wait_until(self.last_end_us + SILENCE_TIMEOUT_US);
        session.requests.cancel_direct_queries();
        // Whatever delays blocks that most peers hold, such as an outage, would delay a snapshot too. So only bytes count.
        let are_blocks_scarce = survey.are_blocks_scarce(session);
        let block_us = match are_blocks_scarce {
            true => download.measure_block_us(session),
            false => download.get_mean_block_size() * 1_000_000 / session.bytes_per_second,
        };
        let plan = survey.find_best_plan(session, &build_planner(session, block_us), false)?;
        (plan.cost_us < 0 || (is_stalled && are_blocks_scarce)).then_some((survey, plan))
    }
}

fn build_planner(session: &Session, block_us: u64) -> Planner {
    let mut planner = Planner::new(session);
    planner.block_us = block_us;
    planner
}
