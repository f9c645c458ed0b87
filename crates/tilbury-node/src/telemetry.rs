//! Prometheus metrics. `docs/operate/operations.md` lists them.

use std::sync::LazyLock;

use metrics::{counter, gauge};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tilbury_consensus::SigningStatus;
use tilbury_ledger::FinalizedState;
use tilbury_replica::Warning;
use tilbury_types::{AssetId, NetworkKey, SeatIndex};

use crate::NodeHandle;
use crate::view::ReplicaSample;

const DURATION_BUCKETS_S: [f64; 10] = [0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0];
const FINALITY_BUCKETS_S: [f64; 10] = [0.9, 1.0, 1.1, 1.25, 1.5, 2.0, 2.5, 3.0, 5.0, 10.0];
const STAGE_BUCKETS_S: [f64; 17] =
    [0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1.0, 1.5, 1.75, 2.0, 2.5, 3.5, 5.0, 7.0, 10.0, 30.0];

/// The process-wide recorder, installed at first use.
pub static RECORDER: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    let builder = PrometheusBuilder::new().set_buckets(&DURATION_BUCKETS_S).and_then(|builder| {
        builder
            .set_buckets_for_metric(Matcher::Full("tilbury_finality_seconds".into()), &FINALITY_BUCKETS_S)?
            .set_buckets_for_metric(Matcher::Full("tilbury_submission_seconds".into()), &STAGE_BUCKETS_S)
    });
    let recorder = builder.expect("no bucket list is empty").build_recorder();
    let handle = recorder.handle();
    if metrics::set_global_recorder(recorder).is_err() {
        tracing::warn!("another metrics recorder is installed, so the metrics endpoint is empty");
    }
    crate::metric_descriptions::describe_metrics();
    handle
});

pub(crate) fn report_invalid_message(peer: NetworkKey, reason: &str) {
    counter!("tilbury_invalid_messages_total").increment(1);
    tracing::debug!(%peer, reason, "dropped an invalid message");
}

pub(crate) fn report_warning(warning: &Warning) {
    match warning {
        // Any peer can cause these as often as it likes.
        Warning::InvalidMessage(peer, _) | Warning::InvalidSignature(peer) => {
            report_invalid_message(*peer, &warning.to_string())
        }
        Warning::InvalidBlock(..) | Warning::InvalidContent(..) | Warning::BuildFailed(..) => {
            tracing::warn!("{warning}")
        }
    }
}

fn record_sample(ReplicaSample { consensus: status, mempool, clock_offset_ms }: ReplicaSample, is_refused: bool) {
    // Peers refuse a copy with the same network key before consensus sees it.
    let is_waiting = status.is_suspended || matches!(status.signing, SigningStatus::Starting | SigningStatus::Fenced);
    let has_duplicate = status.signing == SigningStatus::DuplicateKey || (is_refused && is_waiting);
    clock_offset_ms.into_iter().for_each(|it| gauge!("tilbury_clock_offset_seconds").set(it as f64 / 1000.0));
    for (name, value) in [
        ("tilbury_head_height", status.head.height.0),
        ("tilbury_justified_height", status.justified.height.0),
        ("tilbury_finality_lag_blocks", status.get_lag()),
        ("tilbury_term", status.term.0),
        ("tilbury_seated", status.seat.is_some().into()),
        ("tilbury_duplicate_vote_key", has_duplicate.into()),
        ("tilbury_reachable_stake", status.reachable_stake.0),
        ("tilbury_total_stake", status.total_stake.0),
        ("tilbury_yielding", status.is_yielding.into()),
        ("tilbury_mempool_backlog_transactions", mempool.backlog_count),
        ("tilbury_mempool_queued_transactions", mempool.queued_count),
        ("tilbury_mempool_block_limit_transactions", mempool.block_limit),
    ] {
        gauge!(name).set(value as f64);
    }
    let counters = &status.counters;
    for (name, value) in [
        ("tilbury_votes_total", counters.vote_count),
        ("tilbury_rounds_total", counters.round_count),
        ("tilbury_proposals_total", counters.proposal_count),
        ("tilbury_backup_proposals_total", counters.backup_proposal_count),
        ("tilbury_fallback_rounds_total", counters.fallback_round_count),
        ("tilbury_invalid_consensus_messages_total", counters.invalid_message_count),
        ("tilbury_evidence_total", counters.evidence_count),
        ("tilbury_mempool_evicted_transactions_total", mempool.evicted_count),
        ("tilbury_mempool_repeated_transactions_total", mempool.repeated_count),
        ("tilbury_unexpanded_batches_total", mempool.unexpanded_batch_count),
        ("tilbury_hinted_signatures_total", mempool.hinted_count),
        ("tilbury_requested_batches_total", mempool.requested_batch_count),
    ] {
        counter!(name).absolute(value);
    }
}

fn record_key_usage(state: &FinalizedState) {
    for (index, asset) in (0..).zip(&state.get_governance().assets) {
        for usage in state.list_key_usage(AssetId(index)) {
            let labels = [("asset", asset.code.clone()), ("kind", usage.kind.to_owned())];
            gauge!("tilbury_key_table_entries", &labels).set(usage.entry_count as f64);
            gauge!("tilbury_key_table_limit_entries", &labels).set(usage.limit as f64);
        }
    }
}

/// Samples the node's gauges, and returns all metrics in the Prometheus text format.
pub(crate) fn render_metrics(node: &NodeHandle) -> String {
    let sample = *node.view.sample.lock();
    let network = node.network.get_metrics();
    sample.into_iter().for_each(|sample| record_sample(sample, network.has_duplicate_key));
    let status = node.view.get_status();
    node.view.get_finalized_state().iter().for_each(record_key_usage);
    let staking = node.view.get_finalized_state().map(|state| state.get_staking_view());
    // After `rotate-key`, the candidate lists its new key, and its seat keeps the old one until an election.
    let candidate = staking.as_ref().and_then(|view| {
        let seat = view.validator_set.iter().position(|seat| Some(seat.vote_key) == status.vote_key);
        let holds_seat = |index: SeatIndex| Some(usize::from(index.0)) == seat;
        view.candidates.iter().find(|it| Some(it.vote_key) == status.vote_key || it.seat.is_some_and(holds_seat))
    });
    let seat_stakes = staking.iter().flat_map(|view| view.validator_set.iter()).map(|seat| seat.stake.0);
    for (name, value) in [
        ("tilbury_finalized_height", status.finalized.height.0),
        ("tilbury_largest_seat_stake", seat_stakes.max().unwrap_or(0)),
        ("tilbury_needs_trusted_block", status.needs_trusted_block.into()),
        ("tilbury_caught_up", status.is_caught_up.into()),
        ("tilbury_fenced", status.is_fenced.into()),
        (
            "tilbury_candidate_ready",
            candidate.is_some_and(|candidate| candidate.is_ready && !candidate.lacks_retired_key).into(),
        ),
        ("tilbury_candidate_jailed", candidate.is_some_and(|candidate| candidate.is_jailed).into()),
        ("tilbury_peers", network.peer_count),
        ("tilbury_network_udp_blocked", network.is_udp_blocked.into()),
        ("tilbury_block_log_bytes", node.stores.blocks.get_total_size()),
        ("tilbury_first_block_height", node.stores.blocks.get_retained_range().map_or(0, |range| range.start().0)),
        (
            "tilbury_archive_missing_blocks",
            node.stores.blocks.get_missing_range().map_or(0, |range| range.end().0 + 1 - range.start().0),
        ),
    ] {
        gauge!(name).set(value as f64);
    }
    gauge!("tilbury_finalized_age_seconds").set(node.view.get_finalized_age());
    gauge!("tilbury_finality_stall_seconds").set(node.view.get_stall_duration());
    let (expected_vote_count, missed_vote_count) = {
        let monitor = node.view.chain_monitor.lock();
        (monitor.expected_vote_count, monitor.missed_vote_count)
    };
    counter!("tilbury_expected_votes_total").absolute(expected_vote_count);
    counter!("tilbury_missed_votes_total").absolute(missed_vote_count);
    counter!("tilbury_missed_slots_total").absolute(status.finalized_slot.0 - status.finalized.height.0);
    for (channel, traffic) in [
        ("consensus", network.consensus),
        ("bulk", network.bulk),
        ("requests", network.sync),
        ("datagrams", network.datagrams),
    ] {
        let labels = [("channel", channel)];
        counter!("tilbury_network_sent_bytes_total", &labels).absolute(traffic.sent_byte_count);
        counter!("tilbury_network_received_bytes_total", &labels).absolute(traffic.received_byte_count);
        counter!("tilbury_network_dropped_frames_total", &labels).absolute(traffic.dropped_frame_count);
        gauge!("tilbury_network_send_queue_bytes", &labels).set(traffic.send_queue_size as f64);
        gauge!("tilbury_network_receive_queue_bytes", &labels).set(traffic.receive_queue_size as f64);
    }
    RECORDER.render() + &crate::admin::seat_health::render_seat_metrics(&node.list_seat_health())
}
