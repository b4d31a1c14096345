# Alert rules for the scrape jobs jovial and jovial-services.
# Each has a section of the same name in docs/runbook.md.
groups:
  - name: jovial
    rules:
      - alert: JovialNodeDown
        expr: up{job="jovial"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes
          runbook: docs/runbook.md#jovialnodedown
      - alert: JovialGroupWithoutLeader
        expr: jovial_leaderless_replicas > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A group has no leader, so its collections are unavailable
          runbook: docs/runbook.md#jovialgroupwithoutleader
      - alert: JovialReplicaRecovering
        expr: jovial_recovering_replicas > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Replicas have not caught up after a reboot or a lost disk
          runbook: docs/runbook.md#jovialreplicarecovering
      - alert: JovialCommitsSlow
        expr: histogram_quantile(0.99, rate(jovial_latency_seconds_bucket{stage="commit"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Commit p99 inside the node is over 100 ms
          runbook: docs/runbook.md#jovialcommitsslow
      - alert: JovialDiskSlow
        expr: histogram_quantile(0.99, rate(jovial_latency_seconds_bucket{stage="log_sync"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of log syncs is over 50 ms
          runbook: docs/runbook.md#jovialdiskslow
      - alert: JovialDiskFilling
        expr: jovial_disk_available_bytes < clamp_min(0.25 * jovial_disk_used_bytes, 2 * 1024^3)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Little disk space is left
          runbook: docs/runbook.md#jovialdiskfilling
      - alert: JovialWritesRefused
        expr: jovial_writes_refused == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node refuses new rows
          runbook: docs/runbook.md#jovialwritesrefused
      - alert: JovialNodeUnfit
        expr: jovial_unfit == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node cannot lead, because of its disk or its address
          runbook: docs/runbook.md#jovialnodeunfit
      - alert: JovialOverloaded
        expr: rate(jovial_overloaded_requests_total[5m]) > 10 or avg_over_time(jovial_saturated[5m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node is saturated, or refuses requests as overloaded
          runbook: docs/runbook.md#jovialoverloaded
      - alert: JovialUppersBehind
        expr: jovial_table_upper_lag_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Table uppers have stopped advancing
          runbook: docs/runbook.md#jovialuppersbehind
      - alert: JovialCompactionBlocked
        expr: jovial_compaction_lag_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A hold has kept history for over ten minutes
          runbook: docs/runbook.md#jovialcompactionblocked
      - alert: JovialCorruption
        # Damage that is found at a start is in the first sample, so it is no increase.
        expr: >-
          increase(jovial_corruptions_total[1h]) > 0
          or (jovial_corruptions_total > 0 and jovial_uptime_seconds < 3600)
        labels: {severity: critical}
        annotations:
          summary: Stored data failed a checksum
          runbook: docs/runbook.md#jovialcorruption
      - alert: JovialRequestsDenied
        expr: rate(jovial_denied_requests_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A client keeps sending requests that its role does not allow
          runbook: docs/runbook.md#jovialrequestsdenied
      - alert: JovialCertificateExpiring
        expr: jovial_certificate_validity_seconds < 14 * 24 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A credential expires within two weeks
          runbook: docs/runbook.md#jovialcertificateexpiring
  - name: jovial-services
    rules:
      - alert: JovialServiceDown
        expr: up{job="jovial-services"} == 0 or jovial_ready{job="jovial-services"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A session, a controller, a worker or a relay is down or not ready
          runbook: docs/runbook.md#jovialservicedown
      - alert: JovialLeasesLost
        expr: increase(jovial_fenced_leases_total[30m]) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A process keeps losing its lease
          runbook: docs/runbook.md#jovialleaseslost
      - alert: JovialViewStale
        expr: jovial_controller_view_lag_seconds > 60 and jovial_controller_elected == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A view is more than a minute behind
          runbook: docs/runbook.md#jovialviewstale
      - alert: JovialViewFailing
        expr: rate(jovial_worker_view_failures_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A view keeps failing on its worker
          runbook: docs/runbook.md#jovialviewfailing
      - alert: JovialSessionFailing
        expr: >-
          sum without (call, outcome) (rate(jovial_session_calls_total{outcome=~"unavailable|indeterminate|cancelled"}[5m]))
          > 0.05 * sum without (call, outcome) (rate(jovial_session_calls_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 5% of the calls to a session fail
          runbook: docs/runbook.md#jovialsessionfailing
      - alert: JovialRelayLinkDown
        expr: jovial_relay_links == 0 and rate(jovial_relay_link_failures_total[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A relay cannot connect to a node that its clients need
          runbook: docs/runbook.md#jovialrelaylinkdown
