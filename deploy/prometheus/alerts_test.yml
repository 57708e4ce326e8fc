# promtool test rules alerts_test.yml
#
# Each alert has a story in which it fires, and a harmless one like it in which it doesn't.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: HeatsinkRequestsFailing fires
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="done"}', values: 0+6000x40}
      - {series: 'heatsink_requests_total{outcome="unreachable"}', values: 0+300x40}
      - {series: 'heatsink_requests_total{outcome="hot-key"}', values: 0+900000x40}
    alert_rule_test:
      - alertname: HeatsinkRequestsFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "Over 1% of requests are unreachable, busy or unknown."
              runbook: docs/runbooks/alerts.md#heatsinkrequestsfailing
  - name: but not for one failover
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="done"}', values: 0+6000x40}
      - {series: 'heatsink_requests_total{outcome="unreachable"}', values: 0x38 5000 5000}
    alert_rule_test: [{alertname: HeatsinkRequestsFailing, eval_time: 40m}]

  - name: HeatsinkRoutersDown fires
    interval: 1m
    input_series:
      - {series: 'heatsink_control_processes{role="router",state="up"}', values: 2x36 0x3}
      - {series: 'heatsink_control_processes{role="control",state="up"}', values: 3x40}
    alert_rule_test:
      - alertname: HeatsinkRoutersDown
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "No router is up, so no client is served."
              runbook: docs/runbooks/alerts.md#heatsinkroutersdown
  - name: but not while one is left, or for an election of control
    interval: 1m
    input_series:
      - {series: 'heatsink_control_processes{role="router",state="up"}', values: 1x39 0}
    alert_rule_test: [{alertname: HeatsinkRoutersDown, eval_time: 40m}]

  - name: HeatsinkPartitionsLeaderless fires
    interval: 1m
    input_series:
      - {series: 'heatsink_control_leaderless_partitions', values: 3x40}
    alert_rule_test:
      - alertname: HeatsinkPartitionsLeaderless
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "Some partitions have no leader, so their keys are refused."
              runbook: docs/runbooks/alerts.md#heatsinkpartitionsleaderless
  - name: but not for an election
    interval: 1m
    input_series:
      - {series: 'heatsink_control_leaderless_partitions', values: 0x39 80}
    alert_rule_test: [{alertname: HeatsinkPartitionsLeaderless, eval_time: 40m}]

  - name: HeatsinkControlDown fires
    interval: 1m
    input_series:
      - {series: 'heatsink_control_elected{instance="a"}', values: 0x40}
    alert_rule_test:
      - alertname: HeatsinkControlDown
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "No control process is elected, so nothing is repaired."
              runbook: docs/runbooks/alerts.md#heatsinkcontroldown
  - name: but not for one of three elected
    interval: 1m
    input_series:
      - {series: 'heatsink_control_elected{instance="a"}', values: 0x40}
      - {series: 'heatsink_control_elected{instance="b"}', values: 1x40}
    alert_rule_test: [{alertname: HeatsinkControlDown, eval_time: 40m}]

  - name: HeatsinkDiskFull fires
    interval: 1m
    input_series:
      - {series: 'heatsink_node_disk_full{instance="a"}', values: 1x40}
    alert_rule_test:
      - alertname: HeatsinkDiskFull
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: "A node's disk is down to its reserve."
              runbook: docs/runbooks/alerts.md#heatsinkdiskfull
  - name: but not for room again
    interval: 1m
    input_series:
      - {series: 'heatsink_node_disk_full{instance="a"}', values: 1x30 0x9}
    alert_rule_test: [{alertname: HeatsinkDiskFull, eval_time: 40m}]

  - name: HeatsinkBystandersRefused fires
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="partition-ceiling"}', values: 0+600x40}
    alert_rule_test:
      - alertname: HeatsinkBystandersRefused
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "Keys that aren't hot are refused at a partition's ceiling."
              runbook: docs/runbooks/alerts.md#heatsinkbystandersrefused
  - name: but not for only hot keys refused
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="partition-ceiling"}', values: 7x40}
      - {series: 'heatsink_requests_total{outcome="hot-key"}', values: 0+900000x40}
    alert_rule_test: [{alertname: HeatsinkBystandersRefused, eval_time: 40m}]

  - name: HeatsinkOverBudget fires once for each table, through an election of control
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="table-budget"}', values: 0+600x40}
      - {series: 'heatsink_table_requests_total{instance="a",table="scores",outcome="table-budget"}', values: 0+600x9 stale}
      - {series: 'heatsink_table_requests_total{instance="b",table="scores",outcome="table-budget"}', values: _x9 0+600x31}
      - {series: 'heatsink_table_requests_total{instance="b",table="match",outcome="hot-key"}', values: 0+600x40}
    alert_rule_test:
      - alertname: HeatsinkOverBudget
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: ticket, table: scores}
            exp_annotations:
              summary: "The ordinary traffic of scores is over its budget."
              runbook: docs/runbooks/alerts.md#heatsinkoverbudget
  - name: and without a name if no metric has one
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="table-budget"}', values: 0+600x40}
    alert_rule_test:
      - alertname: HeatsinkOverBudget
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "The ordinary traffic of a table is over its budget."
              runbook: docs/runbooks/alerts.md#heatsinkoverbudget
  - name: but not for five minutes over
    interval: 1m
    input_series:
      - {series: 'heatsink_requests_total{outcome="table-budget"}', values: 0x35 600+600x4}
    alert_rule_test: [{alertname: HeatsinkOverBudget, eval_time: 40m}]

  - name: HeatsinkRequestsSlow fires
    interval: 1m
    input_series:
      - {series: 'heatsink_request_seconds_bucket{call="PutItem",le="0.064"}', values: 0+90x40}
      - {series: 'heatsink_request_seconds_bucket{call="PutItem",le="0.512"}', values: 0+100x40}
      - {series: 'heatsink_request_seconds_bucket{call="PutItem",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - alertname: HeatsinkRequestsSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "The p99 of single-item requests is over 100 ms."
              runbook: docs/runbooks/alerts.md#heatsinkrequestsslow
  - name: but not for slow scans
    interval: 1m
    input_series:
      - {series: 'heatsink_request_seconds_bucket{call="Scan",le="0.512"}', values: 0+1x40}
      - {series: 'heatsink_request_seconds_bucket{call="Scan",le="+Inf"}', values: 0+100x40}
    alert_rule_test: [{alertname: HeatsinkRequestsSlow, eval_time: 40m}]

  - name: HeatsinkPartitionsUnhealthy fires
    interval: 1m
    input_series:
      - {series: 'heatsink_control_unhealthy_partitions{instance="a"}', values: 9x19 stale}
      - {series: 'heatsink_control_unhealthy_partitions{instance="b"}', values: _x20 9x20}
    alert_rule_test:
      - alertname: HeatsinkPartitionsUnhealthy
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "Some partitions have long been short of a replica."
              runbook: docs/runbooks/alerts.md#heatsinkpartitionsunhealthy
  - name: but not for a repair that ends
    interval: 1m
    input_series:
      - {series: 'heatsink_control_unhealthy_partitions', values: 400-10x40}
    alert_rule_test: [{alertname: HeatsinkPartitionsUnhealthy, eval_time: 40m}]

  - name: HeatsinkDiskFilling fires
    interval: 1m
    input_series:
      - {series: 'heatsink_control_fullest_disk_ratio', values: 0.85x70}
    alert_rule_test:
      - alertname: HeatsinkDiskFilling
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "A node's disk is too full to take replicas."
              runbook: docs/runbooks/alerts.md#heatsinkdiskfilling
  - name: but not for a flood of overwrites that passes
    interval: 1m
    input_series:
      - {series: 'heatsink_control_fullest_disk_ratio', values: 0.85x30 0.7x40}
    alert_rule_test: [{alertname: HeatsinkDiskFilling, eval_time: 70m}]

  - name: HeatsinkProcessDown fires
    interval: 1m
    input_series:
      - {series: 'up{job="heatsink",instance="a"}', values: 0x40}
    alert_rule_test:
      - alertname: HeatsinkProcessDown
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: heatsink}
            exp_annotations:
              summary: "A process doesn't answer Prometheus."
              runbook: docs/runbooks/alerts.md#heatsinkprocessdown
  - name: but not for a restart
    interval: 1m
    input_series:
      - {series: 'up{job="heatsink",instance="a"}', values: 1x38 0 0}
    alert_rule_test: [{alertname: HeatsinkProcessDown, eval_time: 40m}]

  - name: HeatsinkProcessWaiting fires
    interval: 1m
    input_series:
      - {series: 'heatsink_ready{instance="a"}', values: 0x40}
    alert_rule_test:
      - alertname: HeatsinkProcessWaiting
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A process runs but can't do its job; its /readyz says why."
              runbook: docs/runbooks/alerts.md#heatsinkprocesswaiting
  - name: but not for a start
    interval: 1m
    input_series:
      - {series: 'heatsink_ready{instance="a"}', values: 1x38 0 0}
    alert_rule_test: [{alertname: HeatsinkProcessWaiting, eval_time: 40m}]

  - name: HeatsinkProcessRestarting fires
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="heatsink",instance="a"}', values: 0+60x40}
    alert_rule_test:
      - alertname: HeatsinkProcessRestarting
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: heatsink}
            exp_annotations:
              summary: "A process keeps restarting."
              runbook: docs/runbooks/alerts.md#heatsinkprocessrestarting
  - name: but not for an upgrade
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="heatsink",instance="a"}', values: 0x30 1860x9}
    alert_rule_test: [{alertname: HeatsinkProcessRestarting, eval_time: 40m}]

  - name: HeatsinkNodeCutOff fires
    interval: 1m
    input_series:
      - {series: 'heatsink_node_peers_dead{instance="a"}', values: 20x40}
      - {series: 'heatsink_node_peers_alive{instance="a"}', values: 4x40}
    alert_rule_test:
      - alertname: HeatsinkNodeCutOff
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A node can't reach most of its peers."
              runbook: docs/runbooks/alerts.md#heatsinknodecutoff
  - name: but not for one zone of three down
    interval: 1m
    input_series:
      - {series: 'heatsink_node_peers_dead{instance="a"}', values: 12x40}
      - {series: 'heatsink_node_peers_alive{instance="a"}', values: 12x40}
    alert_rule_test: [{alertname: HeatsinkNodeCutOff, eval_time: 40m}]

  - name: HeatsinkNodeSlow fires
    interval: 1m
    input_series:
      - {series: 'heatsink_node_slow{instance="a"}', values: 1x40}
    alert_rule_test:
      - alertname: HeatsinkNodeSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A node is far slower than its peers."
              runbook: docs/runbooks/alerts.md#heatsinknodeslow
  - name: but not for a few minutes of it
    interval: 1m
    input_series:
      - {series: 'heatsink_node_slow{instance="a"}', values: 0x30 1x9}
    alert_rule_test: [{alertname: HeatsinkNodeSlow, eval_time: 40m}]

  - name: HeatsinkDiskSlow fires
    interval: 1m
    input_series:
      - {series: 'heatsink_node_sync_seconds_total{instance="a"}', values: 0+60x40}
      - {series: 'heatsink_node_syncs_total{instance="a"}', values: 0+300x40}
    alert_rule_test:
      - alertname: HeatsinkDiskSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A node's disk takes over 50 ms to sync."
              runbook: docs/runbooks/alerts.md#heatsinkdiskslow
  - name: but not for an idle node
    interval: 1m
    input_series:
      - {series: 'heatsink_node_sync_seconds_total{instance="a"}', values: 5x40}
      - {series: 'heatsink_node_syncs_total{instance="a"}', values: 9x40}
    alert_rule_test: [{alertname: HeatsinkDiskSlow, eval_time: 40m}]

  - name: HeatsinkRouterFull fires
    interval: 1m
    input_series:
      - {series: 'heatsink_router_capacity_used_ratio{instance="a"}', values: 0.8x40}
    alert_rule_test:
      - alertname: HeatsinkRouterFull
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A router holds over half the requests that it can."
              runbook: docs/runbooks/alerts.md#heatsinkrouterfull
  - name: but not for a moment's backlog
    interval: 1m
    input_series:
      - {series: 'heatsink_router_capacity_used_ratio{instance="a"}', values: 0x39 1}
    alert_rule_test: [{alertname: HeatsinkRouterFull, eval_time: 40m}]

  - name: HeatsinkClockWrong fires
    interval: 1m
    input_series:
      - {series: 'heatsink_clock_skew_seconds{instance="a"}', values: -600x40}
    alert_rule_test:
      - alertname: HeatsinkClockWrong
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A machine's clock is over a minute from the time that most nodes agree on."
              runbook: docs/runbooks/alerts.md#heatsinkclockwrong
  - name: but not for a few seconds
    interval: 1m
    input_series:
      - {series: 'heatsink_clock_skew_seconds{instance="a"}', values: 5x40}
    alert_rule_test: [{alertname: HeatsinkClockWrong, eval_time: 40m}]

  - name: HeatsinkRouterOutOfTouch fires
    interval: 1m
    input_series:
      - {series: 'heatsink_router_out_of_touch{instance="a"}', values: 1x40}
      - {series: 'heatsink_control_elected{instance="c"}', values: 1x40}
    alert_rule_test:
      - alertname: HeatsinkRouterOutOfTouch
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "A router can't reach control, so it hears of no revoked key."
              runbook: docs/runbooks/alerts.md#heatsinkrouteroutoftouch
  - name: but not for control being down, which has its own alert
    interval: 1m
    input_series:
      - {series: 'heatsink_router_out_of_touch{instance="a"}', values: 1x40}
      - {series: 'heatsink_control_elected{instance="c"}', values: 0x40}
    alert_rule_test: [{alertname: HeatsinkRouterOutOfTouch, eval_time: 40m}]

  - name: HeatsinkReplicasDiffer fires, through an election
    interval: 1m
    input_series:
      - {series: 'heatsink_control_disputed_partitions{instance="a"}', values: 0x30 1x7 stale}
      - {series: 'heatsink_control_disputed_partitions{instance="b"}', values: _x40 0}
    alert_rule_test:
      - alertname: HeatsinkReplicasDiffer
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "Some items are refused, because their replicas were found to differ."
              runbook: docs/runbooks/alerts.md#heatsinkreplicasdiffer
  - name: but not once the copies have been chosen
    interval: 1m
    input_series:
      - {series: 'heatsink_control_disputed_partitions{instance="a"}', values: 1x30 0x10}
    alert_rule_test: [{alertname: HeatsinkReplicasDiffer, eval_time: 40m}]

  - name: HeatsinkBackupHeldUp fires, through an election
    interval: 1m
    input_series:
      - {series: 'heatsink_control_backups_held_up{instance="a"}', values: 1x34 stale}
      - {series: 'heatsink_control_backups_held_up{instance="b"}', values: _x36 0 1x5}
    alert_rule_test:
      - alertname: HeatsinkBackupHeldUp
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "A backup or restore keeps failing."
              runbook: docs/runbooks/alerts.md#heatsinkbackupheldup
  - name: but not for a failover during a backup
    interval: 1m
    input_series:
      - {series: 'heatsink_control_backups_held_up{instance="a"}', values: 0x38 1 1}
    alert_rule_test: [{alertname: HeatsinkBackupHeldUp, eval_time: 40m}]

  - name: HeatsinkBackupOverdue fires, through an election
    interval: 1m
    input_series:
      - {series: 'heatsink_control_backup_overdue{instance="a"}', values: 1x34 stale}
      - {series: 'heatsink_control_backup_overdue{instance="b"}', values: _x36 1x6}
    alert_rule_test:
      - alertname: HeatsinkBackupOverdue
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "The scheduled backup of all tables is overdue."
              runbook: docs/runbooks/alerts.md#heatsinkbackupoverdue
  - name: but not for a backup that ends a little late
    interval: 1m
    input_series:
      - {series: 'heatsink_control_backup_overdue{instance="a"}', values: 0x38 1 1}
    alert_rule_test: [{alertname: HeatsinkBackupOverdue, eval_time: 40m}]

  - name: HeatsinkRecoveryBehind fires, through an election
    interval: 1m
    input_series:
      - {series: 'heatsink_control_recovery_behind_seconds{instance="a"}', values: 0+60x34 stale}
      - {series: 'heatsink_control_recovery_behind_seconds{instance="b"}', values: _x36 0+60x6}
    alert_rule_test:
      - alertname: HeatsinkRecoveryBehind
        eval_time: 38m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "A table's latest restorable time has fallen behind."
              runbook: docs/runbooks/alerts.md#heatsinkrecoverybehind
  - name: and for a first copy that keeps failing
    interval: 1m
    input_series:
      - {series: 'heatsink_control_recovery_behind_seconds', values: 0x40}
      - {series: 'heatsink_control_recovery_waiting_tables', values: 0x28 1x11}
      - {series: 'heatsink_control_backups_held_up', values: 0x28 1x11}
    alert_rule_test:
      - alertname: HeatsinkRecoveryBehind
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "A table's latest restorable time has fallen behind."
              runbook: docs/runbooks/alerts.md#heatsinkrecoverybehind
  - name: but not for one that only takes long
    interval: 1m
    input_series:
      - {series: 'heatsink_control_recovery_waiting_tables', values: 1x40}
      - {series: 'heatsink_control_backups_held_up', values: 0x40}
    alert_rule_test: [{alertname: HeatsinkRecoveryBehind, eval_time: 40m}]
  - name: but not for a few rounds that fail
    interval: 1m
    input_series:
      - {series: 'heatsink_control_recovery_behind_seconds{instance="a"}', values: 60x33 120+60x6}
    alert_rule_test: [{alertname: HeatsinkRecoveryBehind, eval_time: 40m}]

  - name: HeatsinkStreamFillsDisks fires
    interval: 1m
    input_series:
      - {series: 'heatsink_stream_crowded_nodes{instance="a", table="t"}', values: 0x30 2x10}
    alert_rule_test:
      - alertname: HeatsinkStreamFillsDisks
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page, table: t}
            exp_annotations:
              summary: "A table's stream is filling disks, so its writes may soon be refused."
              runbook: docs/runbooks/alerts.md#heatsinkstreamfillsdisks
  - name: but not once room has been freed
    interval: 1m
    input_series:
      - {series: 'heatsink_stream_crowded_nodes{instance="a", table="t"}', values: 2x30 0x10}
    alert_rule_test: [{alertname: HeatsinkStreamFillsDisks, eval_time: 40m}]

  - name: HeatsinkStreamReadsBehind fires
    interval: 1m
    input_series:
      - {series: 'heatsink_stream_behind_seconds{instance="a", table="t"}', values: 50000x40}
      - {series: 'heatsink_stream_retention_seconds{instance="a", table="t"}', values: 86400x40}
    alert_rule_test:
      - alertname: HeatsinkStreamReadsBehind
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: ticket, table: t}
            exp_annotations:
              summary: "A stream's consumer is behind by over half of its retention."
              runbook: docs/runbooks/alerts.md#heatsinkstreamreadsbehind
  - name: but not for a new consumer that catches up
    interval: 1m
    input_series:
      - {series: 'heatsink_stream_behind_seconds{instance="a", table="t"}', values: _x30 86000-8000x10}
      - {series: 'heatsink_stream_retention_seconds{instance="a", table="t"}', values: 86400x40}
    alert_rule_test: [{alertname: HeatsinkStreamReadsBehind, eval_time: 40m}]
