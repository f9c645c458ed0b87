//! The help text of every metric of a node. `docs/operate/operations.md` lists the same names.

const HISTOGRAMS: &[(&str, &str)] = &[
    ("fsync_seconds", "Duration of one group of durable writes."),
    ("finality_seconds", "Time from the start of a block's slot until it is final on this node."),
    ("execution_seconds", "Duration of one block's execution."),
    ("submission_seconds", "Time from a sampled transaction's submission until it is final on this node, by stage."),
    ("seat_delay_seconds", "How long a seat's vote trails a third of the votes, and its execution and write."),
];

const COUNTERS: &[(&str, &str)] = &[
    ("missed_slots_total", "Slots without a final block, since genesis."),
    ("slow_blocks_total", "Blocks that took over two slots to become final, by their longest stage."),
    ("votes_total", "Votes sent."),
    ("rounds_total", "Rounds entered."),
    ("expected_votes_total", "Attestations that final blocks record from terms in which this node has a seat."),
    ("missed_votes_total", "Expected votes that the recorded attestation lacks. They earn no fees."),
    ("proposals_total", "Blocks proposed."),
    ("backup_proposals_total", "Blocks proposed in place of another seat."),
    ("fallback_rounds_total", "Rounds entered after a round that decided no block."),
    ("evidence_total", "Conflicting signatures that this node detected."),
    ("finalized_receipts_total", "Final transactions."),
    ("mempool_evicted_transactions_total", "Transactions that a full pool dropped."),
    ("mempool_repeated_transactions_total", "Accepted transactions that this gateway sent again."),
    ("unexpanded_batches_total", "Compact batches that named an unknown account, and were requested in full."),
    ("hinted_signatures_total", "Signatures that arrived with a hint, which makes them cheaper to verify."),
    ("requested_batches_total", "Batches that a block named before they arrived."),
    ("network_sent_bytes_total", "Bytes sent to peers."),
    ("network_received_bytes_total", "Bytes received from peers."),
    ("network_dropped_frames_total", "Messages that expired in a send queue or found it full."),
    ("invalid_messages_total", "Malformed messages from peers."),
    ("invalid_consensus_messages_total", "Messages that consensus rejected."),
];

const GAUGES: &[(&str, &str)] = &[
    ("head_height", "Height of the head."),
    ("justified_height", "Height of the highest justified block."),
    ("finalized_height", "Height of the highest final block."),
    ("finality_lag_blocks", "Head height minus finalized height."),
    ("finality_stall_seconds", "Time since a block last became final on this node."),
    ("finalized_age_seconds", "Time since the finalized block's slot began, by the local clock."),
    ("term", "The term that votes on new blocks."),
    ("seated", "1 if this node has a seat in the current term."),
    ("caught_up", "1 if this node holds the highest finality proof that its peers could show."),
    ("fenced", "1 if this validator refuses to sign."),
    ("needs_trusted_block", "1 if this node's state has expired, and its operator must name a recent final block."),
    ("duplicate_vote_key", "1 if another process uses this vote key."),
    ("candidate_ready", "1 if this validator's checkpoint signature of the current term is on chain."),
    ("candidate_jailed", "1 if this validator was slashed."),
    ("reachable_stake", "Stake of the active seats that this node hears, in base units."),
    ("total_stake", "Stake of all seats, in base units."),
    ("largest_seat_stake", "Stake of the largest seat, in base units."),
    ("clock_offset_seconds", "The local clock minus the other validators' clocks."),
    ("key_table_entries", "An asset's entries in the key table that count towards one of its limits."),
    ("key_table_limit_entries", "The number of those entries at which the ledger refuses the asset's new keys."),
    ("mempool_backlog_transactions", "Transactions that wait for a block."),
    ("mempool_queued_transactions", "Accepted transactions that this gateway has not sent yet."),
    ("mempool_block_limit_transactions", "The transactions that blocks can currently take per slot."),
    ("yielding", "1 if this validator is late or its download is starved, so that other seats take its turns."),
    ("block_log_bytes", "Size of the block log."),
    ("first_block_height", "Height of the first retained block."),
    ("archive_missing_blocks", "Number of blocks that an archive has yet to download below its first."),
    ("peers", "Connected peers."),
    ("network_udp_blocked", "1 if datagrams reach less than half of the peers."),
    ("network_send_queue_bytes", "Bytes that wait to be sent."),
    ("network_receive_queue_bytes", "Received bytes that wait to be processed."),
];

/// Registers the texts with the installed recorder.
pub(crate) fn describe_metrics() {
    HISTOGRAMS.iter().for_each(|(name, help)| metrics::describe_histogram!(format!("tilbury_{name}"), *help));
    COUNTERS.iter().for_each(|(name, help)| metrics::describe_counter!(format!("tilbury_{name}"), *help));
    GAUGES.iter().for_each(|(name, help)| metrics::describe_gauge!(format!("tilbury_{name}"), *help));
}
