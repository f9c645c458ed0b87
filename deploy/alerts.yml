# Prometheus alerts for the default parameters: 750 ms slots and 200-block epochs.
# Alert on free disk space with the machine's own exporter.
groups:
  - name: tilbury
    rules:
      - alert: TilburyNodeDown
        expr: up{job="tilbury"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer. Its last log line names the cause.
      - alert: TilburyFinalityStalled
        expr: tilbury_finality_stall_seconds > 9
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No block became final for 12 slots. See "Stalled chain" in the runbook.
      - alert: TilburyFinalityLag
        expr: tilbury_finality_lag_blocks > 3
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: The head is more than 3 blocks above the finalized block.
      - alert: TilburyQuorumAtRisk
        expr: >-
          tilbury_reachable_stake < 0.75 * tilbury_total_stake
          or (tilbury_reachable_stake < tilbury_total_stake
            and 3 * (tilbury_reachable_stake - tilbury_largest_seat_stake) <= 2 * tilbury_total_stake)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Seats are unreachable, and few more can fail before finality stops. Postpone restarts.
      - alert: TilburyNotCaughtUp
        expr: tilbury_caught_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node is behind its peers, or reaches no quorum.
      - alert: TilburyNeedsTrustedBlock
        expr: tilbury_needs_trusted_block == 1
        labels: { severity: warning }
        annotations:
          summary: The node's state has expired. See "Expired node" in the runbook.
      - alert: TilburyDuplicateVoteKey
        expr: tilbury_duplicate_vote_key == 1
        labels: { severity: critical }
        annotations:
          summary: Another process uses this vote key. See "Leaked key" in the runbook.
      - alert: TilburyFenced
        expr: tilbury_fenced == 1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: The fence has lasted for more than two terms. See "Lost disk" in the runbook.
      - alert: TilburyMissedVotes
        expr: increase(tilbury_missed_votes_total[5m]) > 0.05 * increase(tilbury_expected_votes_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Final blocks lack more than 5% of this validator's votes, which costs it fees.
      # A problem that most of your nodes see is the seat's, and not the observer's.
      - alert: TilburySeatProblem
        expr: avg by (seat, owner, problem) (avg_over_time(tilbury_seat_problem[1m])) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: 'Seat {{ $labels.seat }} of {{ $labels.owner }}: {{ $labels.problem }}. See "Late validator" in the runbook.'
      - alert: TilburySeatSlowCpu
        expr: >-
          histogram_quantile(0.5, sum by (owner, le) (rate(tilbury_seat_delay_seconds_bucket{stage="execution"}[2m]))) > 0.1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: 'The seat of {{ $labels.owner }} executes a block in over 100 ms. See "Late validator" in the runbook.'
      - alert: TilburySeatSlowDisk
        expr: >-
          histogram_quantile(0.5, sum by (owner, le) (rate(tilbury_seat_delay_seconds_bucket{stage="write"}[2m]))) > 0.05
          unless histogram_quantile(0.5, sum by (owner, le) (rate(tilbury_seat_delay_seconds_bucket{stage="execution"}[2m]))) > 0.1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: 'The seat of {{ $labels.owner }} needs over 50 ms to write a block. See "Late validator" in the runbook.'
      # A node that is far from every seat has a slow link itself, and is no witness of theirs.
      - record: tilbury:slow_link_seconds
        expr: >-
          min by (instance) (tilbury_seat_round_trip_seconds) > 0.35
          and count by (instance) (tilbury_seat_round_trip_seconds) > 1
      - alert: TilburyNodeSlowLink
        expr: tilbury:slow_link_seconds
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: This node's round trip to every seat is above 350 ms. See "Late gateway" in the runbook.
      - alert: TilburySeatSlowLink
        expr: >-
          min by (owner) (min_over_time(tilbury_seat_round_trip_seconds[2m]) unless on (instance) tilbury:slow_link_seconds) > 0.35
          unless histogram_quantile(0.5, sum by (owner, le) (rate(tilbury_seat_delay_seconds_bucket{stage="execution"}[2m]))) > 0.1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: 'The seat of {{ $labels.owner }} has a round trip above 350 ms. See "Late validator" in the runbook.'
      - alert: TilburySlowFinality
        expr: histogram_quantile(0.9, rate(tilbury_finality_seconds_bucket[5m])) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A tenth of the blocks take over 2 s to become final. Run `tilbury seats`.
      - alert: TilburyMissedSlots
        expr: increase(tilbury_missed_slots_total[5m]) > 20 and min_over_time(tilbury_caught_up[5m]) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 5% of the chain's slots have no block.
      - alert: TilburyCandidateNotReady
        expr: tilbury_seated == 1 and tilbury_candidate_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: This term's checkpoint signature is not on chain, so the seat can be lost.
      - alert: TilburySeatLost
        expr: tilbury_seated == 0 and max_over_time(tilbury_seated[1h]) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator had a seat within the last hour, and has none. See "Lost seat" in the runbook.
      - alert: TilburyJailed
        expr: tilbury_candidate_jailed == 1
        labels: { severity: critical }
        annotations:
          summary: The validator was slashed. See "Jailed validator" in the runbook.
      - alert: TilburyEquivocation
        expr: increase(tilbury_evidence_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: This node saw a validator sign conflicting statements.
      # The offset assumes equal delays in both directions, so a link that is slow in one shifts it by up to half the round trip.
      - alert: TilburyClockOffset
        expr: >-
          abs(tilbury_clock_offset_seconds) > 0.1
          unless on (instance) abs(tilbury_clock_offset_seconds)
            <= on (instance) 0.1 + quantile by (instance) (0.75, tilbury_seat_round_trip_seconds) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The clock differs from the proposers' by more than 100 ms.
      - alert: TilburySlowDisk
        expr: histogram_quantile(0.99, rate(tilbury_fsync_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 of fsync is above 50 ms, which delays every vote.
      - alert: TilburyDroppedFrames
        expr: rate(tilbury_network_dropped_frames_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A peer's send queue is full.
      - alert: TilburyUdpBlocked
        expr: tilbury_network_udp_blocked == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Datagrams reach few peers. Open the peer port for UDP.
      - alert: TilburyBacklog
        expr: tilbury_mempool_backlog_transactions > 100000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Transactions arrive faster than blocks include them.
      - alert: TilburyKeyQuotaFilling
        expr: tilbury_key_table_entries > 0.8 * tilbury_key_table_limit_entries
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.asset }} uses over 80% of its limit for {{ $labels.kind }} keys. See "Full key quota" in the runbook.'
      - alert: TilburyGatewayOverloaded
        expr: rate(tilbury_gateway_refusals_total{code="overloaded"}[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The gateway refuses clients. Add a gateway.
      - alert: TilburyGatewayMissingReceipts
        expr: tilbury_gateway_missing_receipt_blocks > 0 and increase(tilbury_gateway_imported_blocks_total[5m]) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The gateway lacks receipts that it should retain. Start a gateway that has them, or enlarge the disk.
      - alert: TilburyArchiveBehind
        expr: increase(tilbury_gateway_archive_failures_total[5m]) > 0 or tilbury_gateway_archive_pending_blocks > 4800
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The gateway's archive is full, failing or slow, so receipts accumulate on its disk. Its log names the cause.
      - alert: TilburyGatewayDiskFilling
        expr: predict_linear(tilbury_gateway_free_disk_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: At the present rate, this disk is full within two weeks. Enlarge it, or move the archive.
      - alert: TilburyArchiveIncomplete
        expr: tilbury_archive_missing_blocks > 0 and delta(tilbury_archive_missing_blocks[30m]) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The archive lacks old blocks, and no peer serves them. See "Incomplete archive" in the runbook.
      - alert: TilburyCheckpointOld
        expr: tilbury_gateway_checkpoint_age_ratio > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: New clients will soon be unable to start. See "Publishing checkpoints" in the runbook.
  # What payers and payees see. docs/operate/monitoring.md describes these metrics.
  - name: tilbury-clients
    rules:
      - alert: TilburyClientDown
        expr: up{job=~"tilbury-(probe|lanes)"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The probe, terminal, bridge or relayer does not answer. See "Late lane" in the runbook.
      # The share of a gateway's payments that were not verified within 2 s. Prometheus 3 stores that bound as "2.0".
      # A probe without funds measures nothing.
      - record: tilbury:probe_late_ratio
        expr: >-
          1 - sum by (instance, gateway) (rate(tilbury_probe_payment_seconds_bucket{le=~"2|2.0"}[1m]))
            / (sum by (instance, gateway) (rate(tilbury_probe_payment_seconds_count[1m])) > 0)
          unless on (instance) tilbury_probe_balance <= tilbury_probe_daily_fees / 1440
      # The probe pays through all gateways at the same moments, so its best gateway shows the state of the chain.
      - alert: TilburyGatewayLate
        expr: tilbury:probe_late_ratio > 0.5 and on (instance) min by (instance) (tilbury:probe_late_ratio) <= 0.25
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: 'Most payments through {{ $labels.gateway }} are late or fail, and another gateway is timely. See "Late gateway" in the runbook.'
      - alert: TilburyChainLate
        expr: min by (instance) (tilbury:probe_late_ratio) > 0.25
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Over a quarter of the payments through every gateway are late or fail. See "Late chain" in the runbook.
      # An overloaded gateway can refuse too few payments for TilburyGatewayLate.
      - record: tilbury:probe_failures
        expr: sum by (instance, gateway) (increase(tilbury_probe_payments_total{result!="verified"}[10m]))
      - alert: TilburyGatewayFailsPayments
        expr: tilbury:probe_failures - on (instance) group_left () min by (instance) (tilbury:probe_failures) > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.gateway }} has refused or lost more payments than another gateway. See "Late gateway" in the runbook.'
      - alert: TilburyProbeBalanceLow
        expr: tilbury_probe_balance <= 3 * tilbury_probe_daily_fees
        labels: { severity: warning }
        annotations:
          summary: The probe's balance lasts for at most three days. Pay its account, or the payment alerts fall silent.
      # In a stall of the chain, every lane lags, and TilburyFinalityStalled has the cause.
      - alert: TilburyLaneLate
        expr: >-
          (time() - tilbury_lane_complete_timestamp_seconds{role!="relayer"} > 30
            or time() - tilbury_lane_complete_timestamp_seconds{role="relayer"} > 300)
          unless on () min(tilbury_finality_stall_seconds) > 9
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: 'The {{ $labels.role }} cannot show that it has processed the recent payments. See "Late lane" in the runbook.'
      - alert: TilburyWebhookLate
        expr: time() - (tilbury_webhook_pending_timestamp_seconds > 0) > 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The webhook has not delivered a stored payment. See "Late lane" in the runbook.
