# `promtool test rules alerts_test.yaml`. Each alert must fire for the instance `bad`, and only for it.
rule_files: [alerts.yaml]
tests:
  - name: JovialNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="jovial",instance="bad"}', values: 0x30}
      - {series: 'up{job="jovial",instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialNodeDown",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialGroupWithoutLeader
    interval: 1m
    input_series:
      - {series: 'jovial_leaderless_replicas{job="jovial",instance="bad"}', values: 2x30}
      - {series: 'jovial_leaderless_replicas{job="jovial",instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialGroupWithoutLeader",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialReplicaRecovering
    interval: 1m
    input_series:
      - {series: 'jovial_recovering_replicas{job="jovial",instance="bad"}', values: 1x30}
      - {series: 'jovial_recovering_replicas{job="jovial",instance="good"}', values: 1x10 0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialReplicaRecovering",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialCommitsSlow
    interval: 1m
    input_series:
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="bad",stage="commit",le="0.01"}', values: 0+500x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="good",stage="commit",le="0.01"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="bad",stage="commit",le="1"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="good",stage="commit",le="1"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="bad",stage="commit",le="+Inf"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="good",stage="commit",le="+Inf"}', values: 0+600x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialCommitsSlow",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialDiskSlow
    interval: 1m
    input_series:
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="bad",stage="log_sync",le="0.01"}', values: 0+500x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="good",stage="log_sync",le="0.01"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="bad",stage="log_sync",le="1"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="good",stage="log_sync",le="1"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="bad",stage="log_sync",le="+Inf"}', values: 0+600x30}
      - {series: 'jovial_latency_seconds_bucket{job="jovial",instance="good",stage="log_sync",le="+Inf"}', values: 0+600x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialDiskSlow",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialDiskFilling
    interval: 1m
    input_series:
      - {series: 'jovial_disk_available_bytes{job="jovial",instance="bad"}', values: 1000000000x30}
      - {series: 'jovial_disk_available_bytes{job="jovial",instance="good"}', values: 50000000000x30}
      - {series: 'jovial_disk_used_bytes{job="jovial",instance="bad"}', values: 1000000000x30}
      - {series: 'jovial_disk_used_bytes{job="jovial",instance="good"}', values: 50000000000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialDiskFilling",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialWritesRefused
    interval: 1m
    input_series:
      - {series: 'jovial_writes_refused{job="jovial",instance="bad"}', values: 1x30}
      - {series: 'jovial_writes_refused{job="jovial",instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialWritesRefused",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialNodeUnfit
    interval: 1m
    input_series:
      - {series: 'jovial_unfit{job="jovial",instance="bad"}', values: 1x30}
      - {series: 'jovial_unfit{job="jovial",instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialNodeUnfit",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialOverloaded
    interval: 1m
    input_series:
      - {series: 'jovial_overloaded_requests_total{job="jovial",instance="bad"}', values: 0+6000x30}
      - {series: 'jovial_overloaded_requests_total{job="jovial",instance="good"}', values: 0+60x30}
      - {series: 'jovial_saturated{job="jovial",instance="saturated"}', values: 1x30}
      - {series: 'jovial_saturated{job="jovial",instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialOverloaded",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}, {labels: '{instance="saturated"}', value: 1}]
  - name: JovialUppersBehind
    interval: 1m
    input_series:
      - {series: 'jovial_table_upper_lag_seconds{job="jovial",instance="bad"}', values: 0+60x30}
      - {series: 'jovial_table_upper_lag_seconds{job="jovial",instance="good"}', values: 0.05x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialUppersBehind",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialCompactionBlocked
    interval: 1m
    input_series:
      - {series: 'jovial_compaction_lag_seconds{job="jovial",instance="bad"}', values: 0+60x30}
      - {series: 'jovial_compaction_lag_seconds{job="jovial",instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialCompactionBlocked",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialCorruption
    interval: 1m
    input_series:
      - {series: 'jovial_corruptions_total{job="jovial",instance="bad"}', values: 0x15 1x15}
      - {series: 'jovial_corruptions_total{job="jovial",instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialCorruption",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialCorruption at a start
    interval: 1m
    input_series:
      - {series: 'jovial_corruptions_total{job="jovial",instance="bad"}', values: 1x30}
      - {series: 'jovial_corruptions_total{job="jovial",instance="good"}', values: 1x30}
      - {series: 'jovial_uptime_seconds{job="jovial",instance="bad"}', values: 5+60x30}
      - {series: 'jovial_uptime_seconds{job="jovial",instance="good"}', values: 86400+60x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialCorruption",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialRequestsDenied
    interval: 1m
    input_series:
      - {series: 'jovial_denied_requests_total{job="jovial",instance="bad"}', values: 0+600x30}
      - {series: 'jovial_denied_requests_total{job="jovial",instance="good"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialRequestsDenied",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'jovial_certificate_validity_seconds{job="jovial",instance="bad"}', values: 86400-60x30}
      - {series: 'jovial_certificate_validity_seconds{job="jovial",instance="good"}', values: 8640000-60x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialCertificateExpiring",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialServiceDown
    interval: 1m
    input_series:
      - {series: 'up{job="jovial-services",instance="bad"}', values: 1x30}
      - {series: 'up{job="jovial-services",instance="good"}', values: 1x30}
      - {series: 'jovial_ready{job="jovial-services",instance="bad"}', values: 0x30}
      - {series: 'jovial_ready{job="jovial-services",instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialServiceDown",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialLeasesLost
    interval: 1m
    input_series:
      - {series: 'jovial_fenced_leases_total{job="jovial-services",instance="bad"}', values: 0+1x30}
      - {series: 'jovial_fenced_leases_total{job="jovial-services",instance="good"}', values: 0x15 1x15}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialLeasesLost",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialViewStale
    interval: 1m
    input_series:
      - {series: 'jovial_controller_view_lag_seconds{job="jovial-services",instance="bad"}', values: 0+60x30}
      - {series: 'jovial_controller_view_lag_seconds{job="jovial-services",instance="good"}', values: 0.5x30}
      - {series: 'jovial_controller_elected{job="jovial-services",instance="bad"}', values: 1x30}
      - {series: 'jovial_controller_elected{job="jovial-services",instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialViewStale",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialViewFailing
    interval: 1m
    input_series:
      - {series: 'jovial_worker_view_failures_total{job="jovial-services",instance="bad"}', values: 0+12x30}
      - {series: 'jovial_worker_view_failures_total{job="jovial-services",instance="good"}', values: 0x15 1x15}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialViewFailing",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialSessionFailing
    interval: 1m
    input_series:
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="bad",call="commit",outcome="ok"}', values: 0+600x30}
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="good",call="commit",outcome="ok"}', values: 0+600x30}
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="bad",call="commit",outcome="unavailable"}', values: 0+100x30}
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="good",call="commit",outcome="unavailable"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialSessionFailing",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialSessionFailing with short deadlines
    interval: 1m
    input_series:
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="bad",call="commit",outcome="cancelled"}', values: 0+20x30}
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="good",call="commit",outcome="cancelled"}', values: 0+1x30}
      - {series: 'jovial_session_calls_total{job="jovial-services",instance="good",call="commit",outcome="ok"}', values: 0+600x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialSessionFailing",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
  - name: JovialRelayLinkDown
    interval: 1m
    input_series:
      - {series: 'jovial_relay_links{job="jovial-services",instance="bad",node="a:7400"}', values: 0x30}
      - {series: 'jovial_relay_links{job="jovial-services",instance="good",node="a:7400"}', values: 2x30}
      - {series: 'jovial_relay_links{job="jovial-services",instance="idle",node="a:7400"}', values: 0x30}
      - {series: 'jovial_relay_link_failures_total{job="jovial-services",instance="bad",node="a:7400"}', values: 0+60x30}
      - {series: 'jovial_relay_link_failures_total{job="jovial-services",instance="good",node="a:7400"}', values: 0+1x30}
      - {series: 'jovial_relay_link_failures_total{job="jovial-services",instance="idle",node="a:7400"}', values: 3x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="JovialRelayLinkDown",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="bad"}', value: 1}]
