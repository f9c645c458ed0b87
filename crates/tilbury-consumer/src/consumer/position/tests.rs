//! One case for each row of the decision table.

use tilbury_client::PositionError::{FirstSequenceConflict, Outdated, Unconfirmed};
use tilbury_types::{Address, ChainId, Lane};

use super::StoredPosition;
use super::decision::StartAction::{Confirm, Continue, SkipAfterProof, SkipGaps};
use super::decision::{Evidence, Marker, StartRequest};
use crate::{LaneId, SinkMarker};

#[test]
fn start_follows_the_decision_table() {
    let stored = StoredPosition { next_sequence: 10, revision: 0, gaps: vec![5..=6], is_confirmed: true };
    let marked_progress = StoredPosition { next_sequence: 20, ..stored.clone() }.to_progress();
    let markers = vec![Marker { progress: marked_progress.clone(), path: "marker".into(), start_sequence: 1 }];
    let original = Evidence { stored: stored.clone(), own_markers: Vec::new(), other_markers: Vec::new() };
    let copy = Evidence { stored: StoredPosition { is_confirmed: false, ..stored }, ..original.clone() };
    let restored = Evidence { own_markers: markers.clone(), ..original.clone() };
    let superseded = Evidence { other_markers: markers, ..original.clone() };
    let build_outdated = |keeps_gaps| Outdated {
        marker_path: "marker".into(),
        processed_next_sequence: 20,
        missing_count: 2,
        keeps_gaps,
    };
    for (evidence, first_sequence, expected) in [
        (&superseded, None, Err(build_outdated(false))),
        (&superseded, Some(19), Err(build_outdated(false))),
        (&superseded, Some(20), Ok((None, SkipAfterProof(10..=19)))),
        (&restored, None, Err(build_outdated(true))),
        (&restored, Some(19), Err(build_outdated(true))),
        (&restored, Some(20), Ok((Some(marked_progress.clone()), Confirm))),
        (&restored, Some(22), Ok((Some(marked_progress), SkipAfterProof(20..=21)))),
        (&copy, Some(12), Ok((None, SkipAfterProof(10..=11)))),
        (&copy, Some(5), Ok((None, Confirm))),
        (&copy, Some(10), Ok((None, SkipGaps))),
        (&copy, Some(3), Err(Unconfirmed { next_sequence: 5 })),
        (&copy, None, Err(Unconfirmed { next_sequence: 5 })),
        (&original, Some(12), Err(FirstSequenceConflict { first_sequence: 12, next_sequence: 10 })),
        (&original, Some(1), Err(FirstSequenceConflict { first_sequence: 1, next_sequence: 10 })),
        (&original, Some(3), Ok((None, Continue))),
        (&original, Some(10), Ok((None, Continue))),
        (&original, None, Ok((None, Continue))),
    ] {
        let decision =
            evidence.decide_start(&StartRequest { first_sequence, has_history: true, skipped_ranges: vec![1..=2] });
        let result = decision.map(|decision| (decision.adopted_progress, decision.action));
        assert_eq!(result, expected, "first_sequence is {first_sequence:?} for {evidence:?}");
    }
}

/// Release 0.4.0 has only this table.
#[test]
fn marker_of_a_new_sink_is_ahead_of_the_previous_bridge() {
    let lane_id = LaneId { chain_id: ChainId([1; 32]), address: Address([2; 32]), lane: Lane(0) };
    let directory = tempfile::tempdir().unwrap();
    let marker = SinkMarker::new(directory.path(), lane_id);
    marker.write_position(10).unwrap();
    let stored = StoredPosition { next_sequence: 10, revision: 0, gaps: Vec::new(), is_confirmed: true };
    let other_markers = Vec::from_iter(super::marker::read_marker(&marker.get_path(), lane_id).unwrap());
    let result = Evidence { stored, own_markers: Vec::new(), other_markers }.decide_start(&StartRequest::default());
    assert!(matches!(result, Err(Outdated { .. })), "{result:?}");
}
