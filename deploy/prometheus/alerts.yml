# Each alert's runbook is a path in the source tree and in a release's archive. Have your notifications put the address of your copy before it.
#
# Refusals of hot keys raise none, however many there are: that is the store doing its job.
groups:
  - name: heatsink
    rules:
      - alert: HeatsinkRequestsFailing
        expr: |
          sum(rate(heatsink_requests_total{outcome=~"unreachable|busy|unknown"}[2m]))
          / sum(rate(heatsink_requests_total{outcome!~"hot-key|rejected"}[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of requests are unreachable, busy or unknown."
          runbook: docs/runbooks/alerts.md#heatsinkrequestsfailing

      # The rule above has no value without routers.
      - alert: HeatsinkRoutersDown
        expr: max(heatsink_control_processes{role="router",state="up"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No router is up, so no client is served."
          runbook: docs/runbooks/alerts.md#heatsinkroutersdown

      - alert: HeatsinkPartitionsLeaderless
        expr: max(heatsink_control_leaderless_partitions) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some partitions have no leader, so their keys are refused."
          runbook: docs/runbooks/alerts.md#heatsinkpartitionsleaderless

      - alert: HeatsinkControlDown
        expr: absent(heatsink_control_elected == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No control process is elected, so nothing is repaired."
          runbook: docs/runbooks/alerts.md#heatsinkcontroldown

      - alert: HeatsinkDiskFull
        expr: heatsink_node_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A node's disk is down to its reserve."
          runbook: docs/runbooks/alerts.md#heatsinkdiskfull

      - alert: HeatsinkBystandersRefused
        expr: sum(rate(heatsink_requests_total{outcome="partition-ceiling"}[2m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Keys that aren't hot are refused at a partition's ceiling."
          runbook: docs/runbooks/alerts.md#heatsinkbystandersrefused

      # Control has series only for the tables that are worst off, and for none with --table-metrics=0. Then this fires without a name.
      - alert: HeatsinkOverBudget
        expr: |
          sum by (table) (rate(heatsink_table_requests_total{outcome="table-budget"}[2m])) > 1
          or
          sum(rate(heatsink_requests_total{outcome="table-budget"}[2m])) > 1
            unless on () count_over_time((sum by (table) (rate(heatsink_table_requests_total{outcome="table-budget"}[2m])) > 1)[15m:1m]) > 12
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: 'The ordinary traffic of {{ or $labels.table "a table" }} is over its budget.'
          runbook: docs/runbooks/alerts.md#heatsinkoverbudget

      - alert: HeatsinkRequestsSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(heatsink_request_seconds_bucket{call=~"(Get|Put|Update|Delete)Item"}[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of single-item requests is over 100 ms."
          runbook: docs/runbooks/alerts.md#heatsinkrequestsslow

      # Over 5 minutes, since an election of control hides it until the leaders have reported again.
      - alert: HeatsinkReplicasDiffer
        expr: max(max_over_time(heatsink_control_disputed_partitions[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Some items are refused, because their replicas were found to differ."
          runbook: docs/runbooks/alerts.md#heatsinkreplicasdiffer

      - alert: HeatsinkPartitionsUnhealthy
        expr: max(heatsink_control_unhealthy_partitions) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Some partitions have long been short of a replica."
          runbook: docs/runbooks/alerts.md#heatsinkpartitionsunhealthy

      - alert: HeatsinkDiskFilling
        expr: max(heatsink_control_fullest_disk_ratio) > 0.8
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "A node's disk is too full to take replicas."
          runbook: docs/runbooks/alerts.md#heatsinkdiskfilling

      # Not "for": an election of control hides the problem until the job has failed again.
      - alert: HeatsinkBackupHeldUp
        expr: sum_over_time((max(heatsink_control_backups_held_up) > bool 0)[15m:1m]) >= 10
        labels: {severity: ticket}
        annotations:
          summary: "A backup or restore keeps failing."
          runbook: docs/runbooks/alerts.md#heatsinkbackupheldup

      - alert: HeatsinkStreamFillsDisks
        expr: max by (table) (max_over_time(heatsink_stream_crowded_nodes[2m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "A table's stream is filling disks, so its writes may soon be refused."
          runbook: docs/runbooks/alerts.md#heatsinkstreamfillsdisks

      - alert: HeatsinkStreamReadsBehind
        expr: max by (table) (max_over_time(heatsink_stream_behind_seconds[2m]) / heatsink_stream_retention_seconds) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A stream's consumer is behind by over half of its retention."
          runbook: docs/runbooks/alerts.md#heatsinkstreamreadsbehind

      - alert: HeatsinkBackupOverdue
        expr: sum_over_time(max(heatsink_control_backup_overdue)[15m:1m]) >= 10
        labels: {severity: ticket}
        annotations:
          summary: "The scheduled backup of all tables is overdue."
          runbook: docs/runbooks/alerts.md#heatsinkbackupoverdue

      # A table that waits for its first copy has no age. A large one waits long, so it counts only while a job is failing.
      - alert: HeatsinkRecoveryBehind
        expr: |
          sum_over_time((max(heatsink_control_recovery_behind_seconds) > bool 300)[10m:1m]) >= 5
          or sum_over_time((max(heatsink_control_recovery_waiting_tables * heatsink_control_backups_held_up) > bool 0)[15m:1m]) >= 10
        labels: {severity: page}
        annotations:
          summary: "A table's latest restorable time has fallen behind."
          runbook: docs/runbooks/alerts.md#heatsinkrecoverybehind

      - alert: HeatsinkProcessDown
        expr: up{job="heatsink"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A process doesn't answer Prometheus."
          runbook: docs/runbooks/alerts.md#heatsinkprocessdown

      - alert: HeatsinkProcessWaiting
        expr: heatsink_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A process runs but can't do its job; its /readyz says why."
          runbook: docs/runbooks/alerts.md#heatsinkprocesswaiting

      - alert: HeatsinkProcessRestarting
        expr: changes(process_start_time_seconds{job="heatsink"}[30m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "A process keeps restarting."
          runbook: docs/runbooks/alerts.md#heatsinkprocessrestarting

      - alert: HeatsinkNodeCutOff
        expr: heatsink_node_peers_dead > 2 * heatsink_node_peers_alive
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A node can't reach most of its peers."
          runbook: docs/runbooks/alerts.md#heatsinknodecutoff

      - alert: HeatsinkNodeSlow
        expr: heatsink_node_slow == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A node is far slower than its peers."
          runbook: docs/runbooks/alerts.md#heatsinknodeslow

      - alert: HeatsinkDiskSlow
        expr: |
          rate(heatsink_node_sync_seconds_total[5m]) / rate(heatsink_node_syncs_total[5m]) > 0.05
          or heatsink_node_disk_stalled == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A node's disk takes over 50 ms to sync."
          runbook: docs/runbooks/alerts.md#heatsinkdiskslow

      - alert: HeatsinkClockWrong
        expr: abs(heatsink_clock_skew_seconds) > 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A machine's clock is over a minute from the time that most nodes agree on."
          runbook: docs/runbooks/alerts.md#heatsinkclockwrong

      - alert: HeatsinkRouterFull
        expr: avg_over_time(heatsink_router_capacity_used_ratio[5m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A router holds over half the requests that it can."
          runbook: docs/runbooks/alerts.md#heatsinkrouterfull

      - alert: HeatsinkRouterOutOfTouch
        expr: heatsink_router_out_of_touch == 1 and on () heatsink_control_elected == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A router can't reach control, so it hears of no revoked key."
          runbook: docs/runbooks/alerts.md#heatsinkrouteroutoftouch
