# Prometheus alert rules. They expect one scrape job per cluster, whose name starts with "keymend".
# Every range holds at least 3 samples at the default scrape interval of 1 minute, except that of 90s.
# The annotation `runbook` is a path in the repository; prefix it with the URL of your copy.
groups:
  - name: keymend
    interval: 15s
    rules:
      - record: job:keymend_http_refused_requests_total:ratio3m
        # Fewer than 20 refusals yield no sample, so that a broken connection to a quiet cluster raises no alert.
        expr: >-
          (sum by (job) (increase(keymend_http_refused_requests_total[3m])) >= 20)
          / sum by (job) (
            increase(keymend_http_refused_requests_total[3m]) or increase(keymend_request_duration_seconds_count[3m])
          )

      - alert: KeymendClusterDown
        # The other critical alerts need metrics from nodes, and so resolve when none answers.
        # The last term covers a service discovery that drops stopped nodes.
        expr: >-
          (
            sum by (job) (keymend_state{state="serving"})
            or 0 * count by (job) (up{job=~"keymend.*"})
          ) / count by (job) (up{job=~"keymend.*"}) <= 0.5
          or 0 * absent(up{job=~"keymend.*"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes answer and serve requests."
          runbook: docs/manual/troubleshooting.md#the-power-was-cut

      - alert: KeymendZoneLost
        # The other zones' nodes report it, so it also covers a zone that only Prometheus can reach.
        # If the targets have a label `zone`, Prometheus renames the metric's own to `exported_zone`.
        expr: >-
          max by (job, zone) (label_replace(keymend_zone_responsive_peers, "zone", "$1", "exported_zone", "(.+)")) == 0
          and max by (job, zone) (label_replace(keymend_zone_peers, "zone", "$1", "exported_zone", "(.+)")) > 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No other zone can reach a node in zone {{ $labels.zone }}."
          runbook: docs/manual/node-replacement.md#a-zone-is-lost

      - alert: KeymendNodeDown
        expr: up{job=~"keymend.*"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart or replace it."
          runbook: docs/manual/troubleshooting.md#a-node-is-down

      - alert: KeymendNodeMissing
        # Covers a node that service discovery has dropped, or that only Prometheus can reach.
        expr: >-
          count by (job) (keymend_responsive_peers < keymend_peers) >= 3
          unless on (job) (up == 0 or keymend_state{state="awaiting_approval"} == 1)
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes cannot reach a peer, although every target answers."
          runbook: docs/manual/troubleshooting.md#a-node-is-down

      - alert: KeymendNodeAwaitingApproval
        expr: keymend_state{state="awaiting_approval"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} receives no share until the operators approve it."
          runbook: docs/manual/node-replacement.md#a-disk-is-destroyed

      - alert: KeymendNodeRestarting
        # The other terms cover starts without an earlier sample, and processes that no scrape reaches.
        expr: >-
          changes(keymend_start_time_seconds[15m]) >= 3
          or count_over_time((keymend_uptime_seconds < 60)[15m:1m]) >= 3
          or changes(up{job=~"keymend.*"}[15m]) >= 6
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} restarts or stops answering repeatedly. Read its log."
          runbook: docs/manual/troubleshooting.md#a-node-is-down

      - alert: KeymendNodeNotReady
        expr: keymend_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz names the reason."

      - alert: KeymendNodeFaulty
        expr: keymend_fault{fault!~"audit_.*"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has the fault {{ $labels.fault }}. Creations avoid it, and its keys' refreshes and moves can wait."

      - alert: KeymendLinkRenewalOverdue
        expr: keymend_overdue_link_renewals > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot open new connections with {{ $value }} peers. Restart no node until it can."

      - alert: KeymendKeysWithoutSpareHolder
        expr: sum by (job) (keymend_keys_by_holder_count{holders=~"[0-3]", minority!="true"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} keys have 3 or fewer live, verified holders."
          runbook: docs/manual/troubleshooting.md#a-node-is-down

      - alert: KeymendNodesInMinority
        # A blank node has no links until its approval.
        expr: >-
          count by (job) (
            sum by (job, instance) (keymend_keys_by_holder_count{minority="true"})
            unless on (job, instance) keymend_state{state="awaiting_approval"} == 1
          ) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes reach at most half of their cell. If the other nodes are down, keys have stopped signing."
          runbook: docs/manual/troubleshooting.md#a-node-is-down

      - alert: KeymendKeysUnrecoverable
        expr: keymend_recovery_keys{state="unrecoverable"} > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $value }} unrecoverable keys."
          runbook: docs/reference/procedures.md#three-holders-are-lost

      - alert: KeymendRecoveryStalled
        # A replacement that waits for its approval is not serving.
        expr: >-
          max_over_time(keymend_recovery_complete[3m]) == 0
          and ignoring (state) delta(keymend_recovery_keys{state="repaired"}[3m]) == 0
          and ignoring (state) min_over_time(keymend_state{state="serving"}[3m]) == 1
          and keymend_uptime_seconds > 180
        labels: { severity: critical }
        annotations:
          summary: "The recovery of {{ $labels.instance }} makes no progress."

      - alert: KeymendAlarm
        # The second term covers an alarm before the first scrape of a process.
        expr: >-
          increase(keymend_alarms_total[10m]) > 0
          or (keymend_alarms_total > 0 and keymend_uptime_seconds < 600)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has evidence of a faulty peer, disk or operator. Read its log."

      - alert: KeymendRequestsFailing
        # A creation needs all 5 holders, so its attempts often fail before a retry succeeds.
        # A client's own error counts 3 times, once per holder that the SDK asks, so it needs a higher count.
        # Retries inflate the ratio after a short outage; the last term ends the alert with the outage.
        # Its range of 90s spans the pauses between failing batches, and may be empty at long scrape intervals.
        expr: >-
          (sum by (job, operation) (rate(keymend_failed_requests_total{operation="sign"}[3m]))
          / sum by (job, operation) (rate(keymend_request_duration_seconds_count[3m])) > 0.25
          or sum by (job, operation) (rate(keymend_failed_requests_total{operation="create_key"}[3m]))
          / sum by (job, operation) (rate(keymend_request_duration_seconds_count[3m])) > 0.9)
          and (sum by (job, operation) (increase(keymend_requests_total{code=~"overloaded|unavailable|key_unrecoverable"}[3m])) >= 3
          or sum by (job, operation) (increase(keymend_failed_requests_total[3m])) >= 20)
          unless (sum by (job, operation) (irate(keymend_failed_requests_total[3m]))
          / sum by (job, operation) (irate(keymend_request_duration_seconds_count[3m])) <= 0.25
          unless sum by (job, operation) (rate(keymend_failed_requests_total[90s]))
          / sum by (job, operation) (rate(keymend_request_duration_seconds_count[90s])) > 0.25)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "More than 25% of {{ $labels.operation }} requests fail. keymend_requests_total has their codes."
          runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails

      - alert: KeymendRequestsFailing
        # A request over an HTTP limit is refused before its operation is known, so no other counter has it.
        # The last term ends the alert with the refusals, as in the previous rule.
        expr: >-
          job:keymend_http_refused_requests_total:ratio3m > 0.25
          and (sum by (job) (irate(keymend_http_refused_requests_total[3m])) > 0
          or sum by (job) (rate(keymend_http_refused_requests_total[90s])) > 0)
        for: 2m
        labels: { severity: critical, operation: http }
        annotations:
          summary: "More than 25% of requests exceed an HTTP limit, such as max_connections."
          runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails

      - alert: KeymendSigningSlow
        # The second term keeps one late request in a quiet cluster from paging.
        expr: >-
          sum by (job) (rate(keymend_request_duration_seconds_bucket{operation="sign", le="0.3"}[5m]))
          / sum by (job) (rate(keymend_request_duration_seconds_count{operation="sign"}[5m])) < 0.999
          and sum by (job) (increase(keymend_request_duration_seconds_count{operation="sign"}[5m]))
          - sum by (job) (increase(keymend_request_duration_seconds_bucket{operation="sign", le="0.3"}[5m])) >= 5
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "More than 0.1% of signing requests take over 300 ms."
          runbook: docs/manual/troubleshooting.md#a-signature-is-slow-or-fails

      - alert: KeymendSigningRefused
        expr: >-
          sum by (job) (rate(keymend_requests_total{operation="sign", code=~"overloaded|unavailable"}[5m]))
          / sum by (job) (rate(keymend_requests_total{operation="sign"}[5m])) > 0.01
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of signing requests end as overloaded or unavailable."

      - alert: KeymendSigningRefused
        expr: job:keymend_http_refused_requests_total:ratio3m > 0.01
        for: 2m
        labels: { severity: warning, operation: http }
        annotations:
          summary: "More than 1% of requests exceed an HTTP limit, such as max_connections."

      - alert: KeymendAuditLogUnavailable
        expr: keymend_audit_available == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log and does not sign."

      - alert: KeymendAuditLogStalled
        expr: keymend_fault{fault="audit_stalled"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} keeps its audit events in memory, and stops signing at 32,768. Do not restart it."

      - alert: KeymendAuditVolumeFilling
        expr: keymend_audit_remaining_days < 7
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} days until its audit volume is full and it stops signing."

      - alert: KeymendAuditVolumeAlmostFull
        # The audit quota refuses a steady client once less than a day of its events fits.
        expr: keymend_audit_remaining_days < 2
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has less than 2 days until its audit volume is full, and refuses its busiest client a day earlier."

      - alert: KeymendAuditQuotaExhausted
        # The counts of verified holders include such a node, since it signs for the other clients.
        expr: keymend_audit_exhausted_quotas > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value }} clients, because its audit volume has too little free space."

      - alert: KeymendAuditArchiveFailing
        expr: increase(keymend_audit_archive_failures_total[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot compress or archive its audit files."

      - alert: KeymendFreezeInForce
        expr: max by (job) (keymend_freezes) > 0
        labels: { severity: critical }
        annotations:
          summary: "An operator has frozen a client or keys. See `keymend freeze list`."

      - alert: KeymendClientExpiring
        expr: min by (job) (keymend_client_remaining_seconds) < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The last key of a client expires within 7 days. See `keymend client list`."

      - alert: KeymendDiskFaulty
        expr: >-
          increase(keymend_storage_failures_total[10m]) > 0
          or increase(keymend_damaged_records_total[10m]) > 0
          or min_over_time(keymend_retained_damage[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has failed writes or damaged records."

      - alert: KeymendSharesTooOld
        # The age keeps growing if the schedule hangs. The next rule covers an unknown one.
        expr: keymend_refresh_oldest_share_age_seconds < Inf > keymend_refresh_max_age_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has keys whose shares exceed the maximum age. Read its log."
          runbook: docs/manual/node-replacement.md#refresh-on-a-schedule

      - alert: KeymendShareAgeUnknown
        # The schedule of the cluster with the job NAME has the job refresh-NAME. This fires if it is dead,
        # keeps restarting, finishes no pass, or cannot refresh a key of unknown age.
        expr: >-
          count by (job) (up{job=~"keymend.*"})
          unless on (job) label_replace(keymend_refresh_oldest_share_age_seconds < Inf, "job", "$1", "job", "refresh-(.+)")
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "No `keymend refresh schedule` knows the age of this cluster's shares. Start it, or read its log."
          runbook: docs/manual/node-replacement.md#refresh-on-a-schedule
