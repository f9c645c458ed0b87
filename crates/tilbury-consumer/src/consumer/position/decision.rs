//! Decides where a database continues. It performs no I/O.
//!
//! `N` is the operator's first sequence number, and the first matching row applies.
//!
//! | situation | `N` | result |
//! |---|---|---|
//! | a database at another path has processed payments that this one would | absent, or one of those | `Outdated` |
//! | a marker of this path is ahead | absent, or below that marker | `Outdated` |
//! | | the marker's | adopt its progress |
//! | | higher | adopt it, and skip to `N` after a proof |
//! | the file is new or a copy | above `next_sequence` | skip to `N` after a proof |
//! | any | the first unprocessed payment | confirm, and keep the gaps |
//! | the file is new or a copy | `next_sequence` | confirm, and give up the gaps |
//! | any | neither `next_sequence` nor an earlier start | `FirstSequenceConflict` |
//! | the file is a copy with gaps | any other | `Unconfirmed` |
//! | any | any other | continue; a new file or a copy stops at a payment that is older than itself |

use std::path::PathBuf;

use tilbury_client::PositionError;

use super::{Progress, StoredPosition};
use crate::consumer::ranges::Range;
use crate::guard::Guard;

/// The content of a marker file of the database's lane.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Marker {
    pub(super) progress: Progress,
    pub(super) path: PathBuf,
    /// See [`super::marker::MarkerRecord::start_sequence`].
    pub(super) start_sequence: u64,
}

/// What a machine's files show of a lane's position.
#[derive(Clone, Debug)]
pub(crate) struct Evidence {
    pub(crate) stored: StoredPosition,
    /// The markers of the database's path.
    pub(crate) own_markers: Vec<Marker>,
    /// The second markers of the lane's databases at other paths.
    pub(crate) other_markers: Vec<Marker>,
}

/// The further inputs of [`Evidence::decide_start`].
#[derive(Clone, Debug, Default)]
pub(crate) struct StartRequest {
    /// See [`crate::ConsumerSetup::first_sequence`].
    pub(crate) first_sequence: Option<u64>,
    /// Whether the database has run, or is a copy. Only one without a history may list old payments again.
    pub(crate) has_history: bool,
    pub(crate) skipped_ranges: Vec<Range>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum StartAction {
    Continue,
    /// Store that no other database has processed a payment that this one lacks.
    Confirm,
    /// As `Confirm`, except for the gaps, which become skipped.
    SkipGaps,
    /// Skip the gaps and these payments, once a proof shows that they precede the start.
    SkipAfterProof(Range),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StartDecision {
    /// The progress of a lost database at this path, which this one takes over before `action`.
    pub(crate) adopted_progress: Option<Progress>,
    pub(crate) action: StartAction,
}

impl Evidence {
    /// Applies the table of this module.
    pub(crate) fn decide_start(&self, request: &StartRequest) -> Result<StartDecision, PositionError> {
        let StartRequest { first_sequence, has_history, .. } = *request;
        let newer_marker = self.find_newer_marker();
        match first_sequence {
            Some(first) if has_history => self.check_other_paths(first, u64::MAX)?,
            None if (has_history || self.stored.is_confirmed) && newer_marker.is_none() => {
                self.check_other_paths(0, u64::MAX)?
            }
            _ => {}
        }
        if let Some(marker) = newer_marker {
            let next_sequence = marker.progress.next_sequence.max(self.stored.next_sequence);
            let action = match first_sequence {
                Some(first) if first == next_sequence => StartAction::Confirm,
                Some(first) if first > next_sequence => StartAction::SkipAfterProof(next_sequence..=first - 1),
                _ => return Err(self.describe_outdated(marker)),
            };
            return Ok(StartDecision { adopted_progress: Some(marker.progress), action });
        }
        let StoredPosition { next_sequence, ref gaps, .. } = self.stored;
        let is_copy = !self.stored.is_confirmed || self.find_successor_revision().is_some();
        let first_unprocessed = gaps.first().map_or(next_sequence, |gap| *gap.start());
        let action = match first_sequence {
            Some(first) if is_copy && first > next_sequence => StartAction::SkipAfterProof(next_sequence..=first - 1),
            Some(first) if first == first_unprocessed => StartAction::Confirm,
            Some(first) if is_copy && first == next_sequence => StartAction::SkipGaps,
            Some(first) if first != next_sequence && !request.is_earlier_start(first) => {
                return Err(PositionError::FirstSequenceConflict { first_sequence: first, next_sequence });
            }
            _ if is_copy && !gaps.is_empty() && Guard::CopiedGap.is_enabled() => {
                return Err(PositionError::Unconfirmed { next_sequence: first_unprocessed });
            }
            _ => StartAction::Continue,
        };
        Ok(StartDecision { adopted_progress: None, action })
    }

    /// Fails if a marker of this path is ahead of the database.
    pub(crate) fn check_own_markers(&self) -> Result<(), PositionError> {
        self.find_newer_marker().map_or(Ok(()), |marker| Err(self.describe_outdated(marker)))
    }

    /// Fails if a database at another path has reached the payment `first_sequence`, and has processed a payment that this one
    /// lacks or exceeds `revision`.
    pub(crate) fn check_other_paths(&self, first_sequence: u64, revision: u64) -> Result<(), PositionError> {
        let (next_sequence, progress) = (self.stored.next_sequence, Progress { revision, ..self.stored.to_progress() });
        // A refusal because of a database that started after `first_sequence` would force a skip of the payments between.
        let has_passed = |marker: &&Marker| {
            marker.progress.next_sequence >= next_sequence.max(first_sequence + 1)
                && (first_sequence == 0 || marker.start_sequence <= first_sequence.max(next_sequence))
        };
        let Some(mut marker) = self.list_successors(&progress, &self.stored.gaps).filter(has_passed).max().cloned()
        else {
            return Ok(());
        };
        marker.progress.gaps = None;
        Err(self.describe_outdated(marker))
    }

    /// Returns the highest revision of the databases at other paths that have continued the lane, as after a trial start of a
    /// backup. This database then counts as a copy.
    pub(crate) fn find_successor_revision(&self) -> Option<u64> {
        self.list_successors(&self.stored.to_progress(), &self.stored.gaps).map(|marker| marker.progress.revision).max()
    }

    /// Returns the markers of other paths that are beyond `progress`, whose open gaps are `gaps`.
    fn list_successors(&self, progress: &Progress, gaps: &[Range]) -> impl Iterator<Item = &Marker> {
        self.other_markers.iter().filter(|other| {
            // The other database cannot have filled a gap before its start.
            let count_skipped = |gap: &Range| other.start_sequence.min(gap.end() + 1).saturating_sub(*gap.start());
            let settled_count = progress.settled_count + gaps.iter().map(count_skipped).sum::<u64>();
            // A predecessor that stopped at an earlier payment has a revision of its own.
            (other.progress.next_sequence >= progress.next_sequence || other.progress.settled_count > settled_count)
                && other.progress.is_ahead_of(&Progress { settled_count, ..progress.clone() })
        })
    }

    /// Returns the marker of this path that is furthest ahead of the database. It keeps its gaps only if it is the lane's latest.
    fn find_newer_marker(&self) -> Option<Marker> {
        let stored = self.stored.to_progress();
        let newer_markers = self.own_markers.iter().filter(|marker| marker.progress.is_ahead_of(&stored));
        let mut marker = newer_markers.clone().max()?.clone();
        let gaps: Vec<_> = marker.progress.gaps.iter().flatten().map(|(first, last)| *first..=*last).collect();
        if marker.progress.next_sequence < stored.next_sequence
            || self.list_successors(&marker.progress, &gaps).next().is_some()
        {
            marker.progress.gaps = None;
        }
        marker.progress.revision = newer_markers.map(|marker| marker.progress.revision).fold(stored.revision, u64::max);
        Some(marker)
    }

    fn describe_outdated(&self, Marker { progress, path, .. }: Marker) -> PositionError {
        PositionError::Outdated {
            marker_path: path,
            processed_next_sequence: progress.next_sequence.max(self.stored.next_sequence),
            missing_count: progress.next_sequence.saturating_sub(1).saturating_sub(progress.settled_count),
            keeps_gaps: progress.gaps.is_some(),
        }
    }
}

impl StartRequest {
    /// Returns whether an earlier run started at `sequence`, so that a restart with the same arguments is consistent.
    fn is_earlier_start(&self, sequence: u64) -> bool {
        match sequence {
            1 => self.skipped_ranges.first().is_none_or(|range| *range.start() > 1),
            _ => self.skipped_ranges.iter().any(|range| range.end() + 1 == sequence),
        }
    }
}
