# Run with: promtool test rules deploy/alerts.test.yml
# In the first test, every series is healthy for 10 samples and faulty afterwards.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: 'up{job="keymend", instance="n1"}'
        values: 1x10 0x10
      - series: 'keymend_ready{job="keymend", instance="n1"}'
        values: 1x10 0x10
      - series: 'keymend_keys_by_holder_count{job="keymend", instance="n1", holders="3", minority="false"}'
        values: 0x10 7x10
      - series: 'keymend_keys_by_holder_count{job="keymend", instance="n1", holders="4", minority="false"}'
        values: 90x21
      - series: 'keymend_keys_by_holder_count{job="keymend", instance="n2", holders="1", minority="true"}'
        values: _x11 97x10
      - series: 'keymend_recovery_keys{job="keymend", instance="n1", state="unrecoverable"}'
        values: 0x10 2x10
      - series: 'keymend_recovery_complete{job="keymend", instance="n1"}'
        values: 0x21
      - series: 'keymend_recovery_keys{job="keymend", instance="n1", state="repaired"}'
        values: 0+5x10 50x10
      - series: 'keymend_state{job="keymend", instance="n1", state="serving"}'
        values: 1x21
      - series: 'keymend_uptime_seconds{job="keymend", instance="n1"}'
        values: 600+30x21
      - series: 'keymend_fault{job="keymend", instance="n1", fault="wrong_clock"}'
        values: 0x10 1x10
      - series: 'keymend_fault{job="keymend", instance="n1", fault="audit_stalled"}'
        values: 0x10 1x10
      - series: 'keymend_overdue_link_renewals{job="keymend", instance="n1"}'
        values: 0x10 4x10
      - series: 'keymend_alarms_total{job="keymend", instance="n1"}'
        values: 0x10 1x10
      - series: 'keymend_request_duration_seconds_bucket{job="keymend", instance="n1", operation="sign", le="0.3"}'
        values: 0+100x10 1099+99x10
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+100x21
      - series: 'keymend_requests_total{job="keymend", instance="n1", operation="sign", code="ok"}'
        values: 0+100x21
      - series: 'keymend_requests_total{job="keymend", instance="n1", operation="sign", code="overloaded"}'
        values: 0x10 5+5x10
      - series: 'keymend_audit_available{job="keymend", instance="n1"}'
        values: 1x10 0x10
      - series: 'keymend_damaged_records_total{job="keymend", instance="n1"}'
        values: 0x10 1x10
    alert_rule_test:
      - { alertname: KeymendNodeDown, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendNodeDown
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "n1 does not answer. Restart or replace it."
              runbook: docs/manual/troubleshooting.md#a-node-is-down
      - { alertname: KeymendNodeNotReady, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendNodeNotReady
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning, instance: n1 }
            exp_annotations:
              summary: "n1 is not ready. Its /readyz names the reason."
      - { alertname: KeymendNodeFaulty, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendNodeFaulty
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning, instance: n1, fault: wrong_clock }
            exp_annotations:
              summary: "n1 has the fault wrong_clock. Creations avoid it, and its keys' refreshes and moves can wait."
      - { alertname: KeymendLinkRenewalOverdue, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendLinkRenewalOverdue
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "n1 cannot open new connections with 4 peers. Restart no node until it can."
      - { alertname: KeymendAuditLogStalled, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendAuditLogStalled
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1, fault: audit_stalled }
            exp_annotations:
              summary: "n1 keeps its audit events in memory, and stops signing at 32,768. Do not restart it."
      - { alertname: KeymendKeysWithoutSpareHolder, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendKeysWithoutSpareHolder
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "7 keys have 3 or fewer live, verified holders."
              runbook: docs/manual/troubleshooting.md#a-node-is-down
      - { alertname: KeymendNodesInMinority, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendNodesInMinority
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "1 nodes reach at most half of their cell. If the other nodes are down, keys have stopped signing."
              runbook: docs/manual/troubleshooting.md#a-node-is-down
      - { alertname: KeymendKeysUnrecoverable, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendKeysUnrecoverable
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1, state: unrecoverable }
            exp_annotations:
              summary: "n1 reports 2 unrecoverable keys."
              runbook: docs/reference/procedures.md#three-holders-are-lost
      - { alertname: KeymendRecoveryStalled, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendRecoveryStalled
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "The recovery of n1 makes no progress."
      - { alertname: KeymendAlarm, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendAlarm
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "n1 has evidence of a faulty peer, disk or operator. Read its log."
      - { alertname: KeymendSigningSlow, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendSigningSlow
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "More than 0.1% of signing requests take over 300 ms."
              runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails
      - { alertname: KeymendSigningRefused, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendSigningRefused
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning }
            exp_annotations:
              summary: "More than 1% of signing requests end as overloaded or unavailable."
      - { alertname: KeymendAuditLogUnavailable, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendAuditLogUnavailable
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "n1 cannot write its audit log and does not sign."
      - { alertname: KeymendDiskFaulty, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendDiskFaulty
        eval_time: 10m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning, instance: n1 }
            exp_annotations:
              summary: "n1 has failed writes or damaged records."

  # The other tests use Prometheus's default scrape interval.
  - name: one node stops, then all, and then they start but cannot serve
    interval: 1m
    input_series:
      - series: 'up{job="keymend", instance="n1"}'
        values: 1x2 0x9 1x5
      - series: 'up{job="keymend", instance="n2"}'
        values: 1x6 0x5 1x5
      - series: 'up{job="keymend", instance="n3"}'
        values: 1x6 0x5 1x5
      - series: 'keymend_state{job="keymend", instance="n1", state="serving"}'
        values: 1x2 stale _x9 0x5
      - series: 'keymend_state{job="keymend", instance="n2", state="serving"}'
        values: 1x6 stale _x5 0x5
      - series: 'keymend_state{job="keymend", instance="n3", state="serving"}'
        values: 1x6 stale _x5 0x5
    alert_rule_test:
      - { alertname: KeymendClusterDown, eval_time: 6m, exp_alerts: [] }
      - alertname: KeymendClusterDown
        eval_time: 7m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "Only 0% of the nodes answer and serve requests."
              runbook: docs/manual/troubleshooting.md#the-power-was-cut
      - alertname: KeymendClusterDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "Only 0% of the nodes answer and serve requests."
              runbook: docs/manual/troubleshooting.md#the-power-was-cut

  - name: zone c is cut off, and the only node of zone d restarts
    interval: 1m
    input_series:
      - series: 'keymend_zone_peers{job="keymend", instance="a1", zone="c"}'
        values: 16x9
      - series: 'keymend_zone_responsive_peers{job="keymend", instance="a1", zone="c"}'
        values: 16 1x3 0x4
      - series: 'keymend_zone_peers{job="keymend", instance="a1", zone="d"}'
        values: 1x9
      - series: 'keymend_zone_responsive_peers{job="keymend", instance="a1", zone="d"}'
        values: 1 0x8
      - series: 'keymend_zone_peers{job="keymend", instance="c1", zone="a"}'
        values: 16x9
      - series: 'keymend_zone_responsive_peers{job="keymend", instance="c1", zone="a"}'
        values: 16x4 0x4
      - series: 'keymend_zone_responsive_peers{job="keymend", instance="b1", zone="a"}'
        values: 16x9
    alert_rule_test:
      - { alertname: KeymendZoneLost, eval_time: 4m30s, exp_alerts: [] }
      - alertname: KeymendZoneLost
        eval_time: 5m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, zone: c }
            exp_annotations:
              summary: "No other zone can reach a node in zone c."
              runbook: docs/manual/node-replacement.md#a-zone-is-lost

  - name: every signing request is refused as unauthenticated
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+600x15
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0+6x5 630+600x2 1830x6
    alert_rule_test:
      - { alertname: KeymendRequestsFailing, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendRequestsFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, operation: sign }
            exp_annotations:
              summary: "More than 25% of sign requests fail. keymend_requests_total has their codes."
              runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails
      - { alertname: KeymendRequestsFailing, eval_time: 12m, exp_alerts: [] }

  - name: a batch fails every minute, between successful requests
    interval: 15s
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+50x3 1000+50x3 2000+50x3 3000+50x3 4000+50x3 5000+50x15
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0x3 800x3 1600x3 2400x3 3200x3 4000x15
    alert_rule_test:
      - alertname: KeymendRequestsFailing
        eval_time: 4m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, operation: sign }
            exp_annotations:
              summary: "More than 25% of sign requests fail. keymend_requests_total has their codes."
              runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails
      - { alertname: KeymendRequestsFailing, eval_time: 7m, exp_alerts: [] }

  - name: clients retry during an outage of seconds, with frequent scrapes
    interval: 15s
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+150x11 3800 5950+150x20
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0x11 2000 4000x20
      - series: 'keymend_http_refused_requests_total{job="keymend", instance="n1"}'
        values: 0x11 2000 4000x20
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertname="KeymendRequestsFailing", alertstate="firing"}[8m])', eval_time: 8m, exp_samples: [] }

  - name: the HTTP layer refuses a tenth of the requests, and later most
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+900x15
      - series: 'keymend_http_refused_requests_total{job="keymend", instance="n1"}'
        values: 0+100x5 2500+2000x3 8500x5
    alert_rule_test:
      - { alertname: KeymendRequestsFailing, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendSigningRefused
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning, operation: http }
            exp_annotations:
              summary: "More than 1% of requests exceed an HTTP limit, such as max_connections."
      - alertname: KeymendRequestsFailing
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, operation: http }
            exp_annotations:
              summary: "More than 25% of requests exceed an HTTP limit, such as max_connections."
              runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails
      - { alertname: KeymendRequestsFailing, eval_time: 11m, exp_alerts: [] }

  - name: creations succeed after retries, and later none does
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="create_key"}'
        values: 0x3 30x5 40+10x4
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="create_key"}'
        values: 0x3 20x5 30+10x4
    alert_rule_test:
      - { alertname: KeymendRequestsFailing, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendRequestsFailing
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, operation: create_key }
            exp_annotations:
              summary: "More than 25% of create_key requests fail. keymend_requests_total has their codes."
              runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails

  - name: one request fails and one is late in a quiet cluster
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0x3 2x9
      - series: 'keymend_request_duration_seconds_bucket{job="keymend", instance="n1", operation="sign", le="0.3"}'
        values: 0x3 1x9
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0x3 1x9
    alert_rule_test:
      - { alertname: KeymendRequestsFailing, eval_time: 5m, exp_alerts: [] }
      - { alertname: KeymendSigningSlow, eval_time: 7m, exp_alerts: [] }

  - name: one request for a disabled key is refused by 3 holders in a quiet cluster
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0x3 3x9
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0x3 3x9
      - series: 'keymend_requests_total{job="keymend", instance="n1", operation="sign", code="key_disabled"}'
        values: 0x3 3x9
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{job="keymend"}[12m])', eval_time: 12m, exp_samples: [] }

  - name: every request of a quiet cluster is unavailable
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+2x9
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0+2x9
      - series: 'keymend_requests_total{job="keymend", instance="n1", operation="sign", code="unavailable"}'
        values: _ 2+2x8
    alert_rule_test:
      - alertname: KeymendRequestsFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, operation: sign }
            exp_annotations:
              summary: "More than 25% of sign requests fail. keymend_requests_total has their codes."
              runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails

  - name: clients retry during an outage of seconds, which spans a scrape
    interval: 1m
    input_series:
      - series: 'keymend_request_duration_seconds_count{job="keymend", instance="n1", operation="sign"}'
        values: 0+600x3 2900 4000+600x7
      - series: 'keymend_failed_requests_total{job="keymend", instance="n1", operation="sign"}'
        values: 0x3 500 1000x7
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{job="keymend", alertstate="firing"}[12m])', eval_time: 12m, exp_samples: [] }

  - name: the targets have their own zone label
    interval: 1m
    input_series:
      - series: 'keymend_zone_peers{job="keymend", instance="a1", zone="a", exported_zone="b"}'
        values: 16x3
      - series: 'keymend_zone_responsive_peers{job="keymend", instance="a1", zone="a", exported_zone="b"}'
        values: 16x3
      - series: 'keymend_zone_peers{job="keymend", instance="a1", zone="a", exported_zone="c"}'
        values: 16x3
      - series: 'keymend_zone_responsive_peers{job="keymend", instance="a1", zone="a", exported_zone="c"}'
        values: 0x3
    alert_rule_test:
      - alertname: KeymendZoneLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, zone: c }
            exp_annotations:
              summary: "No other zone can reach a node in zone c."
              runbook: docs/manual/node-replacement.md#a-zone-is-lost

  - name: service discovery drops one stopped node, and then all
    interval: 1m
    input_series:
      - { series: 'keymend_peers{job="keymend", instance="n1"}', values: 4x9 stale }
      - { series: 'keymend_peers{job="keymend", instance="n2"}', values: 4x9 stale }
      - { series: 'keymend_peers{job="keymend", instance="n3"}', values: 4x9 stale }
      - { series: 'keymend_responsive_peers{job="keymend", instance="n1"}', values: 3x9 stale }
      - { series: 'keymend_responsive_peers{job="keymend", instance="n2"}', values: 3x9 stale }
      - { series: 'keymend_responsive_peers{job="keymend", instance="n3"}', values: 3x9 stale }
      - { series: 'up{job="keymend", instance="n4"}', values: 0x4 stale }
    alert_rule_test:
      - { alertname: KeymendNodeMissing, eval_time: 4m, exp_alerts: [] }
      - alertname: KeymendNodeMissing
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "3 nodes cannot reach a peer, although every target answers."
              runbook: docs/manual/troubleshooting.md#a-node-is-down
      - alertname: KeymendClusterDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Only 0% of the nodes answer and serve requests."
              runbook: docs/manual/troubleshooting.md#the-power-was-cut

  - name: n1 crashes between all scrapes, n2 restarts twice, and few scrapes reach n3
    interval: 1m
    input_series:
      - series: 'keymend_uptime_seconds{job="keymend", instance="n1"}'
        values: 600+60x3 10x9
      - series: 'keymend_uptime_seconds{job="keymend", instance="n2"}'
        values: 600 5+60x2 5+60x9
      - series: 'up{job="keymend", instance="n3"}'
        values: 1x3 0 1 0 1 0 1
    alert_rule_test:
      - { alertname: KeymendNodeRestarting, eval_time: 5m, exp_alerts: [] }
      - alertname: KeymendNodeRestarting
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "n1 restarts or stops answering repeatedly. Read its log."
              runbook: docs/manual/troubleshooting.md#a-node-is-down
          - exp_labels: { job: keymend, severity: critical, instance: n3 }
            exp_annotations:
              summary: "n3 restarts or stops answering repeatedly. Read its log."
              runbook: docs/manual/troubleshooting.md#a-node-is-down

  - name: n1 starts 3 times within 45 s and n2 twice
    interval: 15s
    input_series:
      - series: 'keymend_uptime_seconds{job="keymend", instance="n1"}'
        values: 600+15x3 5 5 5+15x20
      - series: 'keymend_start_time_seconds{job="keymend", instance="n1"}'
        values: 1000x3 1655 1670 1685x20
      - series: 'keymend_start_time_seconds{job="keymend", instance="n2"}'
        values: 1000x3 1655 1670x21
    alert_rule_test:
      - alertname: KeymendNodeRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "n1 restarts or stops answering repeatedly. Read its log."
              runbook: docs/manual/troubleshooting.md#a-node-is-down

  - name: a replacement waits for its approval, repairs, and stalls
    interval: 1m
    input_series:
      - series: 'keymend_uptime_seconds{job="keymend", instance="n1"}'
        values: 0+60x20
      - series: 'keymend_state{job="keymend", instance="n1", state="serving"}'
        values: 0x8 1x11
      - series: 'keymend_state{job="keymend", instance="n1", state="awaiting_approval"}'
        values: 1x8 0x11
      - series: 'keymend_recovery_complete{job="keymend", instance="n1"}'
        values: 0x20
      - series: 'keymend_recovery_keys{job="keymend", instance="n1", state="repaired"}'
        values: 0x9 10+10x3 40x6
    alert_rule_test:
      - alertname: KeymendNodeAwaitingApproval
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1, state: awaiting_approval }
            exp_annotations:
              summary: "n1 receives no share until the operators approve it."
              runbook: docs/manual/node-replacement.md#a-disk-is-destroyed
      - { alertname: KeymendNodeAwaitingApproval, eval_time: 9m, exp_alerts: [] }
      - { alertname: KeymendRecoveryStalled, eval_time: 8m, exp_alerts: [] }
      - { alertname: KeymendRecoveryStalled, eval_time: 9m30s, exp_alerts: [] }
      - { alertname: KeymendRecoveryStalled, eval_time: 14m, exp_alerts: [] }
      - alertname: KeymendRecoveryStalled
        eval_time: 17m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "The recovery of n1 makes no progress."
      - alertname: KeymendRecoveryStalled
        eval_time: 17m30s
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n1 }
            exp_annotations:
              summary: "The recovery of n1 makes no progress."

  # On n1, another program uses a shared volume, and one archive command fails. On n2, all of them fail.
  - interval: 1m
    input_series:
      - series: 'keymend_audit_free_bytes{job="keymend", instance="n1"}'
        values: 9e10-1e9x10 8e10x100
      - series: 'keymend_audit_remaining_days{job="keymend", instance="n1"}'
        values: 30x5 3x10 27x95
      - series: 'keymend_audit_archive_failures_total{job="keymend", instance="n1"}'
        values: 0x5 1x105
      - series: 'keymend_audit_remaining_days{job="keymend", instance="n2"}'
        values: 6x60 1x50
      - series: 'keymend_audit_archive_failures_total{job="keymend", instance="n2"}'
        values: 0+6x110
    alert_rule_test:
      - { alertname: KeymendAuditVolumeFilling, eval_time: 10m, exp_alerts: [] }
      - alertname: KeymendAuditVolumeFilling
        eval_time: 40m
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning, instance: n2 }
            exp_annotations:
              summary: "n2 has 6 days until its audit volume is full and it stops signing."
      - { alertname: KeymendAuditVolumeAlmostFull, eval_time: 40m, exp_alerts: [] }
      - alertname: KeymendAuditVolumeAlmostFull
        eval_time: 100m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n2 }
            exp_annotations:
              summary: "n2 has less than 2 days until its audit volume is full, and refuses its busiest client a day earlier."
      - alertname: KeymendAuditArchiveFailing
        eval_time: 22m
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning, instance: n2 }
            exp_annotations:
              summary: "n2 cannot compress or archive its audit files."

  - name: a freeze pages, and an expiring client warns
    interval: 1m
    input_series:
      - series: 'keymend_freezes{job="keymend", instance="n1"}'
        values: 0x5 1x5
      - series: 'keymend_client_remaining_seconds{job="keymend", instance="n1"}'
        values: 700000x5 600000x5
    alert_rule_test:
      - { alertname: KeymendFreezeInForce, eval_time: 4m, exp_alerts: [] }
      - { alertname: KeymendClientExpiring, eval_time: 4m, exp_alerts: [] }
      - alertname: KeymendFreezeInForce
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical }
            exp_annotations:
              summary: "An operator has frozen a client or keys. See `keymend freeze list`."
      - alertname: KeymendClientExpiring
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: keymend, severity: warning }
            exp_annotations:
              summary: "The last key of a client expires within 7 days. See `keymend client list`."

  - name: old shares warn, as does a schedule that is dead, absent or without an age
    interval: 1m
    input_series:
      - { series: 'up{job="keymend-fresh", instance="n1"}', values: 1x120 }
      - { series: 'keymend_refresh_oldest_share_age_seconds{job="refresh-keymend-fresh", instance="s"}', values: Inf Inf 900x118 }
      - { series: 'keymend_refresh_max_age_seconds{job="refresh-keymend-fresh", instance="s"}', values: 1000x120 }
      - { series: 'up{job="keymend-old", instance="n1"}', values: 1x120 }
      - { series: 'keymend_refresh_oldest_share_age_seconds{job="refresh-keymend-old", instance="s"}', values: 0+60x120 }
      - { series: 'keymend_refresh_max_age_seconds{job="refresh-keymend-old", instance="s"}', values: 1000x120 }
      - { series: 'up{job="keymend-dead", instance="n1"}', values: 1x120 }
      - { series: 'keymend_refresh_oldest_share_age_seconds{job="refresh-keymend-dead", instance="s"}', values: 900x10 stale }
      - { series: 'up{job="keymend-undated", instance="n1"}', values: 1x120 }
      - series: 'keymend_refresh_oldest_share_age_seconds{job="refresh-keymend-undated", instance="s"}'
        values: Inf+0x120
      - { series: 'keymend_refresh_max_age_seconds{job="refresh-keymend-undated", instance="s"}', values: 1000x120 }
      - { series: 'up{job="keymend-absent", instance="n1"}', values: 1x120 }
    alert_rule_test:
      - { alertname: KeymendSharesTooOld, eval_time: 70m, exp_alerts: [] }
      - { alertname: KeymendShareAgeUnknown, eval_time: 55m, exp_alerts: [] }
      - alertname: KeymendSharesTooOld
        eval_time: 90m
        exp_alerts:
          - exp_labels: { job: refresh-keymend-old, instance: s, severity: warning }
            exp_annotations:
              summary: "s has keys whose shares exceed the maximum age. Read its log."
              runbook: docs/manual/node-replacement.md#refresh-on-a-schedule
      - alertname: KeymendShareAgeUnknown
        eval_time: 90m
        exp_alerts:
          - exp_labels: { job: keymend-dead, severity: warning }
            exp_annotations: &unknown_age
              summary: "No `keymend refresh schedule` knows the age of this cluster's shares. Start it, or read its log."
              runbook: docs/manual/node-replacement.md#refresh-on-a-schedule
          - { exp_labels: { job: keymend-undated, severity: warning }, exp_annotations: *unknown_age }
          - { exp_labels: { job: keymend-absent, severity: warning }, exp_annotations: *unknown_age }

  # n1 is blank and has no links. n2 refuses a client from the 5th minute.
  - interval: 1m
    input_series:
      - series: 'keymend_keys_by_holder_count{job="keymend", instance="n1", holders="1", minority="true"}'
        values: 0x10
      - series: 'keymend_state{job="keymend", instance="n1", state="awaiting_approval"}'
        values: 1x10
      - series: 'keymend_audit_exhausted_quotas{job="keymend", instance="n2"}'
        values: 0x4 1x5
    alert_rule_test:
      - { alertname: KeymendNodesInMinority, eval_time: 5m, exp_alerts: [] }
      - { alertname: KeymendAuditQuotaExhausted, eval_time: 4m, exp_alerts: [] }
      - alertname: KeymendAuditQuotaExhausted
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: keymend, severity: critical, instance: n2 }
            exp_annotations:
              summary: "n2 refuses 1 clients, because its audit volume has too little free space."
