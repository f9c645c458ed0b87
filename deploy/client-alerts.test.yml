# promtool test rules deploy/client-alerts.test.yml
# The group tilbury-clients, at the intervals of prometheus.yml. A fault that has a start begins at 5m.
rule_files:
  - alerts.yml
evaluation_interval: 5s
tests:
  # One late gateway is named within 2 minutes, and the chain is not.
  - interval: 5s
    input_series:
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="faulty",le="2"}', values: 0+1x60 60x59 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="faulty"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="healthy",le="2.0"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="healthy"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="healthy-but-distant",le="2"}', values: 0+0.6x120 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="healthy-but-distant"}', values: 0+1x120 }
      - { series: 'tilbury_probe_balance{instance="probe",asset="USD"}', values: 5000x120 }
      - { series: 'tilbury_probe_daily_fees{instance="probe",asset="USD"}', values: 345.6x120 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TilburyGatewayLate
        exp_alerts: []
      - eval_time: 6m30s
        alertname: TilburyGatewayLate
        exp_alerts:
          - exp_labels: { instance: probe, gateway: faulty, severity: critical }
            exp_annotations:
              summary: 'Most payments through faulty are late or fail, and another gateway is timely. See "Late gateway" in the runbook.'
      - eval_time: 6m30s
        alertname: TilburyChainLate
        exp_alerts: []
  # A late chain names no gateway, even if some payments through the nearest one are timely.
  - interval: 5s
    input_series:
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="distant",le="2"}', values: 0+1x60 60x59 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="distant"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="near",le="2"}', values: 0+1x60 60.5+0.5x59 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="near"}', values: 0+1x120 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TilburyChainLate
        exp_alerts: []
      - eval_time: 6m30s
        alertname: TilburyChainLate
        exp_alerts:
          - exp_labels: { instance: probe, severity: critical }
            exp_annotations:
              summary: 'Over a quarter of the payments through every gateway are late or fail. See "Late chain" in the runbook.'
      - eval_time: 6m10s
        alertname: TilburyGatewayLate
        exp_alerts: []
      - eval_time: 9m
        alertname: TilburyGatewayLate
        exp_alerts: []
  # An empty account is not blamed on the chain.
  - interval: 5s
    input_series:
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="first",le="2"}', values: 0+1x60 60x59 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="first"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payment_seconds_bucket{instance="probe",gateway="second",le="2"}', values: 0+1x60 60x59 }
      - { series: 'tilbury_probe_payment_seconds_count{instance="probe",gateway="second"}', values: 0+1x120 }
      - { series: 'tilbury_probe_balance{instance="probe",asset="USD"}', values: 0.005x120 }
      - { series: 'tilbury_probe_daily_fees{instance="probe",asset="USD"}', values: 345.6x120 }
      - { series: 'tilbury_probe_balance{instance="healthy",asset="USD"}', values: 1037x120 }
      - { series: 'tilbury_probe_daily_fees{instance="healthy",asset="USD"}', values: 345.6x120 }
    alert_rule_test:
      - eval_time: 9m
        alertname: TilburyChainLate
        exp_alerts: []
      - eval_time: 9m
        alertname: TilburyProbeBalanceLow
        exp_alerts:
          - exp_labels: { instance: probe, asset: USD, severity: warning }
            exp_annotations:
              summary: 'The probe''s balance lasts for at most three days. Pay its account, or the payment alerts fall silent.'
  # A tenth of the payments fail at one gateway. The other probe sees a stall, which fails them at all gateways.
  - interval: 5s
    input_series:
      - { series: 'tilbury_probe_payments_total{instance="probe",gateway="faulty",result="refused"}', values: 0+0.1x120 }
      - { series: 'tilbury_probe_payments_total{instance="probe",gateway="healthy",result="refused"}', values: 0x120 }
      - { series: 'tilbury_probe_payments_total{instance="probe",gateway="healthy",result="verified"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payments_total{instance="other",gateway="first",result="timeout"}', values: 0+1x120 }
      - { series: 'tilbury_probe_payments_total{instance="other",gateway="second",result="timeout"}', values: 0+1x120 }
    alert_rule_test:
      - eval_time: 10m
        alertname: TilburyGatewayFailsPayments
        exp_alerts:
          - exp_labels: { instance: probe, gateway: faulty, severity: warning }
            exp_annotations:
              summary: 'faulty has refused or lost more payments than another gateway. See "Late gateway" in the runbook.'
  - interval: 5s
    input_series:
      - { series: 'up{instance="faulty",job="tilbury-lanes"}', values: 1x60 0x59 }
      - { series: 'up{instance="faulty",job="tilbury-probe"}', values: 1x60 0x59 }
      - { series: 'up{instance="healthy",job="tilbury-lanes"}', values: 1x120 }
    alert_rule_test:
      - eval_time: 6m30s
        alertname: TilburyClientDown
        exp_alerts:
          - exp_labels: { instance: faulty, job: tilbury-lanes, severity: critical }
            exp_annotations:
              summary: 'The probe, terminal, bridge or relayer does not answer. See "Late lane" in the runbook.'
          - exp_labels: { instance: faulty, job: tilbury-probe, severity: critical }
            exp_annotations:
              summary: 'The probe, terminal, bridge or relayer does not answer. See "Late lane" in the runbook.'
  # The time of a test starts at 0. One node's stall is no stall of the chain.
  - interval: 5s
    input_series:
      - { series: 'tilbury_lane_complete_timestamp_seconds{instance="faulty",role="bridge"}', values: 0+5x60 300x59 }
      - { series: 'tilbury_lane_complete_timestamp_seconds{instance="faulty-since-its-start",role="terminal"}', values: 0x120 }
      - { series: 'tilbury_lane_complete_timestamp_seconds{instance="healthy",role="terminal"}', values: -15+5x120 }
      - { series: 'tilbury_lane_complete_timestamp_seconds{instance="faulty-relayer",role="relayer"}', values: -400+5x120 }
      - { series: 'tilbury_lane_complete_timestamp_seconds{instance="healthy-relayer",role="relayer"}', values: -200+5x120 }
      - { series: 'tilbury_finality_stall_seconds{instance="a"}', values: 0.5x120 }
      - { series: 'tilbury_finality_stall_seconds{instance="b"}', values: 100x120 }
    alert_rule_test:
      - eval_time: 6m30s
        alertname: TilburyLaneLate
        exp_alerts:
          - exp_labels: { instance: faulty, role: bridge, severity: critical }
            exp_annotations:
              summary: 'The bridge cannot show that it has processed the recent payments. See "Late lane" in the runbook.'
          - exp_labels: { instance: faulty-since-its-start, role: terminal, severity: critical }
            exp_annotations:
              summary: 'The terminal cannot show that it has processed the recent payments. See "Late lane" in the runbook.'
          - exp_labels: { instance: faulty-relayer, role: relayer, severity: critical }
            exp_annotations:
              summary: 'The relayer cannot show that it has processed the recent payments. See "Late lane" in the runbook.'
  # A stalled chain names no lane.
  - interval: 5s
    input_series:
      - { series: 'tilbury_lane_complete_timestamp_seconds{instance="healthy",role="bridge"}', values: 0+5x60 300x59 }
      - { series: 'tilbury_finality_stall_seconds{instance="a"}', values: 0x60 5+5x59 }
    alert_rule_test:
      - eval_time: 9m
        alertname: TilburyLaneLate
        exp_alerts: []
  - interval: 5s
    input_series:
      - { series: 'tilbury_webhook_pending_timestamp_seconds{instance="faulty"}', values: 0x60 300x59 }
      - { series: 'tilbury_webhook_pending_timestamp_seconds{instance="healthy-and-idle"}', values: 0x120 }
      - { series: 'tilbury_webhook_pending_timestamp_seconds{instance="healthy-and-busy"}', values: -2+5x120 }
    alert_rule_test:
      - eval_time: 6m30s
        alertname: TilburyWebhookLate
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: 'The webhook has not delivered a stored payment. See "Late lane" in the runbook.'
