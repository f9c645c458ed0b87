# promtool test rules deploy/alerts.test.yml
# In each case, the alert must fire for the instances `faulty…` and not for the instances `healthy…`.
rule_files:
  - alerts.yml
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{instance="faulty", job="tilbury"}', values: 0x30 }
      - { series: 'up{instance="healthy", job="tilbury"}', values: 1x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyNodeDown
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical, job: tilbury }
            exp_annotations:
              summary: The node does not answer. Its last log line names the cause.
  - interval: 1m
    input_series:
      - { series: 'tilbury_finality_stall_seconds{instance="faulty"}', values: 9.1x30 }
      - { series: 'tilbury_finality_stall_seconds{instance="healthy"}', values: 0.8x30 }
      # This node's clock is 20 s ahead.
      - { series: 'tilbury_finalized_age_seconds{instance="healthy"}', values: 21x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyFinalityStalled
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: No block became final for 12 slots. See "Stalled chain" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_finality_lag_blocks{instance="faulty"}', values: 4x30 }
      - { series: 'tilbury_finality_lag_blocks{instance="healthy"}', values: 3x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyFinalityLag
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The head is more than 3 blocks above the finalized block.
  - interval: 1m
    input_series:
      - { series: 'tilbury_reachable_stake{instance="faulty"}', values: 33x30 }
      - { series: 'tilbury_total_stake{instance="faulty"}', values: 45x30 }
      - { series: 'tilbury_largest_seat_stake{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_reachable_stake{instance="healthy"}', values: 34x30 }
      - { series: 'tilbury_total_stake{instance="healthy"}', values: 45x30 }
      - { series: 'tilbury_largest_seat_stake{instance="healthy"}', values: 1x30 }
      - { series: 'tilbury_reachable_stake{instance="faulty-of-4"}', values: 3x30 }
      - { series: 'tilbury_total_stake{instance="faulty-of-4"}', values: 4x30 }
      - { series: 'tilbury_largest_seat_stake{instance="faulty-of-4"}', values: 1x30 }
      - { series: 'tilbury_reachable_stake{instance="faulty-of-5"}', values: 4x30 }
      - { series: 'tilbury_total_stake{instance="faulty-of-5"}', values: 5x30 }
      - { series: 'tilbury_largest_seat_stake{instance="faulty-of-5"}', values: 1x30 }
      - { series: 'tilbury_reachable_stake{instance="healthy-of-3"}', values: 3x30 }
      - { series: 'tilbury_total_stake{instance="healthy-of-3"}', values: 3x30 }
      - { series: 'tilbury_largest_seat_stake{instance="healthy-of-3"}', values: 1x30 }
      - { series: 'tilbury_reachable_stake{instance="healthy-of-7"}', values: 6x30 }
      - { series: 'tilbury_total_stake{instance="healthy-of-7"}', values: 7x30 }
      - { series: 'tilbury_largest_seat_stake{instance="healthy-of-7"}', values: 1x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyQuorumAtRisk
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: &at_risk Seats are unreachable, and few more can fail before finality stops. Postpone restarts.
          - { exp_labels: { instance: faulty-of-4, severity: warning }, exp_annotations: { summary: *at_risk } }
          - { exp_labels: { instance: faulty-of-5, severity: warning }, exp_annotations: { summary: *at_risk } }
  - interval: 1m
    input_series:
      - { series: 'tilbury_caught_up{instance="faulty"}', values: 0x30 }
      - { series: 'tilbury_caught_up{instance="healthy"}', values: 0x4 1x25 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyNotCaughtUp
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The node is behind its peers, or reaches no quorum.
  - interval: 1m
    input_series:
      - { series: 'tilbury_needs_trusted_block{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_needs_trusted_block{instance="healthy"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyNeedsTrustedBlock
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The node's state has expired. See "Expired node" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_duplicate_vote_key{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_duplicate_vote_key{instance="healthy"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyDuplicateVoteKey
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: Another process uses this vote key. See "Leaked key" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_fenced{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_fenced{instance="healthy"}', values: 0x9 1x6 0x14 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyFenced
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The fence has lasted for more than two terms. See "Lost disk" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_missed_votes_total{instance="faulty"}', values: 0+5x30 }
      - { series: 'tilbury_missed_votes_total{instance="healthy"}', values: 0+3x30 }
      - { series: 'tilbury_expected_votes_total{instance="faulty"}', values: 0+80x30 }
      - { series: 'tilbury_expected_votes_total{instance="healthy"}', values: 0+80x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyMissedVotes
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: Final blocks lack more than 5% of this validator's votes, which costs it fees.
  - interval: 1m
    input_series:
      - { series: 'tilbury_missed_slots_total{instance="faulty"}', values: 0+5x30 }
      - { series: 'tilbury_caught_up{instance="faulty"}', values: 1x30 }
      # This node learns the old missed slots from its sync.
      - { series: 'tilbury_missed_slots_total{instance="healthy"}', values: 0x7 100+100x5 600x20 }
      - { series: 'tilbury_caught_up{instance="healthy"}', values: 1x10 0x1 1x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyMissedSlots
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: More than 5% of the chain's slots have no block.
  - interval: 1m
    input_series:
      - { series: 'tilbury_seated{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_candidate_ready{instance="faulty"}', values: 0x30 }
      - { series: 'tilbury_seated{instance="healthy"}', values: 0x30 }
      - { series: 'tilbury_candidate_ready{instance="healthy"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyCandidateNotReady
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: This term's checkpoint signature is not on chain, so the seat can be lost.
  - interval: 1m
    input_series:
      - { series: 'tilbury_candidate_jailed{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_candidate_jailed{instance="healthy"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyJailed
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The validator was slashed. See "Jailed validator" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_evidence_total{instance="faulty"}', values: 0x10 1x20 }
      - { series: 'tilbury_evidence_total{instance="healthy"}', values: 1x10 0x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyEquivocation
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: This node saw a validator sign conflicting statements.
  - interval: 1m
    input_series:
      - { series: 'tilbury_clock_offset_seconds{instance="faulty"}', values: -0.101x30 }
      - { series: 'tilbury_clock_offset_seconds{instance="healthy"}', values: 0.1x30 }
      - { series: 'tilbury_clock_offset_seconds{instance="faulty-and-distant"}', values: 0.3x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="faulty-and-distant",seat="0"}', values: 0.2x30 }
      # This node's outgoing packets are 1.2 s late.
      - { series: 'tilbury_clock_offset_seconds{instance="healthy-with-late-uplink"}', values: -0.6x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="healthy-with-late-uplink",seat="0"}', values: 1.2x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyClockOffset
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The clock differs from the proposers' by more than 100 ms.
          - exp_labels: { instance: faulty-and-distant, severity: warning }
            exp_annotations:
              summary: The clock differs from the proposers' by more than 100 ms.
  - interval: 1m
    input_series:
      - { series: 'tilbury_fsync_seconds_bucket{instance="faulty", le="0.05"}', values: 0+95x30 }
      - { series: 'tilbury_fsync_seconds_bucket{instance="faulty", le="0.1"}', values: 0+100x30 }
      - { series: 'tilbury_fsync_seconds_bucket{instance="faulty", le="+Inf"}', values: 0+100x30 }
      - { series: 'tilbury_fsync_seconds_bucket{instance="healthy", le="0.05"}', values: 0+100x30 }
      - { series: 'tilbury_fsync_seconds_bucket{instance="healthy", le="0.1"}', values: 0+100x30 }
      - { series: 'tilbury_fsync_seconds_bucket{instance="healthy", le="+Inf"}', values: 0+100x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySlowDisk
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The p99 of fsync is above 50 ms, which delays every vote.
  - interval: 1m
    input_series:
      - { series: 'tilbury_network_dropped_frames_total{instance="faulty", channel="bulk"}', values: 0+1x30 }
      - { series: 'tilbury_network_dropped_frames_total{instance="healthy", channel="bulk"}', values: 0x10 9x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyDroppedFrames
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning, channel: bulk }
            exp_annotations:
              summary: A peer's send queue is full.
  - interval: 1m
    input_series:
      - { series: 'tilbury_network_udp_blocked{instance="faulty"}', values: 1x30 }
      - { series: 'tilbury_network_udp_blocked{instance="healthy"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyUdpBlocked
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: Datagrams reach few peers. Open the peer port for UDP.
  - interval: 1m
    input_series:
      - { series: 'tilbury_mempool_backlog_transactions{instance="faulty"}', values: 100001x30 }
      - { series: 'tilbury_mempool_backlog_transactions{instance="healthy"}', values: 100000x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyBacklog
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: Transactions arrive faster than blocks include them.
  - interval: 1m
    input_series:
      - { series: 'tilbury_gateway_refusals_total{instance="faulty", code="overloaded"}', values: 0+1x30 }
      - { series: 'tilbury_gateway_refusals_total{instance="healthy", code="overloaded"}', values: 7x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyGatewayOverloaded
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning, code: overloaded }
            exp_annotations:
              summary: The gateway refuses clients. Add a gateway.
  - interval: 1m
    input_series:
      - { series: 'tilbury_archive_missing_blocks{instance="faulty"}', values: 900x60 }
      - { series: 'tilbury_archive_missing_blocks{instance="healthy"}', values: 0x60 }
      - { series: 'tilbury_archive_missing_blocks{instance="healthy-downloading"}', values: 900-10x60 }
    alert_rule_test:
      - eval_time: 45m
        alertname: TilburyArchiveIncomplete
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The archive lacks old blocks, and no peer serves them. See "Incomplete archive" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_gateway_archive_failures_total{instance="faulty"}', values: 0+5x30 }
      - { series: 'tilbury_gateway_archive_pending_blocks{instance="faulty-slow"}', values: 6400x30 }
      - { series: 'tilbury_gateway_archive_failures_total{instance="healthy"}', values: 1x30 }
      - { series: 'tilbury_gateway_archive_pending_blocks{instance="healthy"}', values: 64x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyArchiveBehind
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The gateway's archive is full, failing or slow, so receipts accumulate on its disk. Its log names the cause.
          - exp_labels: { instance: faulty-slow, severity: warning }
            exp_annotations:
              summary: The gateway's archive is full, failing or slow, so receipts accumulate on its disk. Its log names the cause.
  - interval: 1m
    input_series:
      - { series: 'tilbury_gateway_missing_receipt_blocks{instance="faulty"}', values: 900x30 }
      - { series: 'tilbury_gateway_imported_blocks_total{instance="faulty"}', values: 0x30 }
      - { series: 'tilbury_gateway_missing_receipt_blocks{instance="healthy"}', values: 0x30 }
      - { series: 'tilbury_gateway_imported_blocks_total{instance="healthy"}', values: 0x30 }
      - { series: 'tilbury_gateway_missing_receipt_blocks{instance="healthy-importing"}', values: 900-10x30 }
      - { series: 'tilbury_gateway_imported_blocks_total{instance="healthy-importing"}', values: 0+10x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyGatewayMissingReceipts
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The gateway lacks receipts that it should retain. Start a gateway that has them, or enlarge the disk.
  - interval: 1m
    input_series:
      - { series: 'tilbury_gateway_checkpoint_age_ratio{instance="faulty"}', values: 0.51x30 }
      - { series: 'tilbury_gateway_checkpoint_age_ratio{instance="healthy"}', values: 0.5x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyCheckpointOld
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: New clients will soon be unable to start. See "Publishing checkpoints" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_seat_problem{instance="a",seat="7",owner="til1sick",problem="yielding"}', values: 1x30 }
      - { series: 'tilbury_seat_problem{instance="b",seat="7",owner="til1sick",problem="yielding"}', values: 1x30 }
      - { series: 'tilbury_seat_problem{instance="a",seat="8",owner="til1well",problem="late"}', values: 1x30 }
      - { series: 'tilbury_seat_problem{instance="b",seat="8",owner="til1well",problem="late"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySeatProblem
        exp_alerts:
          - exp_labels: { seat: "7", owner: til1sick, problem: yielding, severity: warning }
            exp_annotations:
              summary: 'Seat 7 of til1sick: yielding. See "Late validator" in the runbook.'
  - interval: 1m
    input_series:
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="execution",le="0.05"}', values: 0+0x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="execution",le="0.1"}', values: 0+0x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="execution",le="0.25"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="execution",le="+Inf"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="execution",le="0.05"}', values: 0+0x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="execution",le="0.1"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="execution",le="0.25"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="execution",le="+Inf"}', values: 0+80x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySeatSlowCpu
        exp_alerts:
          - exp_labels: { owner: til1sick, severity: warning }
            exp_annotations:
              summary: 'The seat of til1sick executes a block in over 100 ms. See "Late validator" in the runbook.'
  - interval: 1m
    input_series:
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="write",le="0.05"}', values: 0+0x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="write",le="0.1"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="write",le="0.25"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1sick",stage="write",le="+Inf"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="write",le="0.05"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="write",le="0.1"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="write",le="0.25"}', values: 0+80x30 }
      - { series: 'tilbury_seat_delay_seconds_bucket{owner="til1well",stage="write",le="+Inf"}', values: 0+80x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySeatSlowDisk
        exp_alerts:
          - exp_labels: { owner: til1sick, severity: warning }
            exp_annotations:
              summary: 'The seat of til1sick needs over 50 ms to write a block. See "Late validator" in the runbook.'
  - interval: 1m
    input_series:
      - { series: 'tilbury_seat_round_trip_seconds{instance="a",owner="til1sick"}', values: 0.4x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="b",owner="til1sick"}', values: 0.5x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="a",owner="til1well"}', values: 0.4x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="b",owner="til1well"}', values: 0.2x30 }
      # Only a node with a slow link of its own sees this seat.
      - { series: 'tilbury_seat_round_trip_seconds{instance="c",owner="til1far"}', values: 1.2x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="c",owner="til1well"}', values: 1.2x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySeatSlowLink
        exp_alerts:
          - exp_labels: { owner: til1sick, severity: warning }
            exp_annotations:
              summary: 'The seat of til1sick has a round trip above 350 ms. See "Late validator" in the runbook.'
  - interval: 1m
    input_series:
      - { series: 'tilbury_finality_seconds_bucket{instance="faulty",le="2"}', values: 0+60x30 }
      - { series: 'tilbury_finality_seconds_bucket{instance="faulty",le="3"}', values: 0+80x30 }
      - { series: 'tilbury_finality_seconds_bucket{instance="faulty",le="+Inf"}', values: 0+80x30 }
      - { series: 'tilbury_finality_seconds_bucket{instance="healthy",le="2"}', values: 0+78x30 }
      - { series: 'tilbury_finality_seconds_bucket{instance="healthy",le="3"}', values: 0+80x30 }
      - { series: 'tilbury_finality_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+80x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySlowFinality
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: A tenth of the blocks take over 2 s to become final. Run `tilbury seats`.
  - interval: 1m
    input_series:
      - { series: 'tilbury_seated{instance="faulty"}', values: 1x5 0x25 }
      - { series: 'tilbury_seated{instance="restarted"}', values: 1x13 0x1 1x15 }
      - { series: 'tilbury_seated{instance="standby"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburySeatLost
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The validator had a seat within the last hour, and has none. See "Lost seat" in the runbook.
  - interval: 1m
    input_series:
      - { series: 'tilbury_gateway_free_disk_bytes{instance="faulty"}', values: 1000000-100x90 }
      - { series: 'tilbury_gateway_free_disk_bytes{instance="healthy"}', values: 1000000-10x90 }
    alert_rule_test:
      - eval_time: 80m
        alertname: TilburyGatewayDiskFilling
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: At the present rate, this disk is full within two weeks. Enlarge it, or move the archive.
  - interval: 1m
    input_series:
      - { series: 'tilbury_key_table_entries{asset="USD",kind="permanent"}', values: 81x10 }
      - { series: 'tilbury_key_table_limit_entries{asset="USD",kind="permanent"}', values: 100x10 }
      - { series: 'tilbury_key_table_entries{asset="USD",kind="long"}', values: 81x10 }
      - { series: 'tilbury_key_table_limit_entries{asset="USD",kind="long"}', values: 300x10 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TilburyKeyQuotaFilling
        exp_alerts:
          - exp_labels: { asset: USD, kind: permanent, severity: warning }
            exp_annotations:
              summary: 'USD uses over 80% of its limit for permanent keys. See "Full key quota" in the runbook.'
  - interval: 1m
    input_series:
      - { series: 'tilbury_seat_round_trip_seconds{instance="faulty",seat="0"}', values: 1.2x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="faulty",seat="1"}', values: 0.4x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="healthy",seat="0"}', values: 1.2x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="healthy",seat="1"}', values: 0.3x30 }
      - { series: 'tilbury_seat_round_trip_seconds{instance="healthy-with-one-peer",seat="0"}', values: 1.2x30 }
    alert_rule_test:
      - eval_time: 15m
        alertname: TilburyNodeSlowLink
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: 'This node''s round trip to every seat is above 350 ms. See "Late gateway" in the runbook.'
