# What to do about each alert is in docs/operate/alerts.md, under its name. Critical ones affect players now, or are
# about to. The thresholds are starting points.
groups:
  - name: unzoned-world
    rules:
      - alert: UnzonedClusterDown
        expr: sum by (job) (up{job=~"unzoned.*"}) == 0 or absent(up{job=~"unzoned.*"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node answers."

      - alert: UnzonedCellsWithoutLeader
        expr: |
          max by (job) (unzoned_cluster_cells)
          - sum by (job) (max by (job, cell) (unzoned_cell_has_leader)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cells without a leader: {{ $value }}. Most tasks may be failing."

      - alert: UnzonedCellNeedsOperator
        # A replica that hears no leader is believed only if no other hears one.
        expr: |
          max by (job, cell) (unzoned_cell_trouble * unzoned_cell_has_leader) == 1
          or (max by (job, cell) (unzoned_cell_trouble) == 1 unless max by (job, cell) (unzoned_cell_has_leader) == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} cannot recover by itself."

      - alert: UnzonedTasksUnavailable
        expr: |
          sum by (job) (
            rate(unzoned_tasks_unavailable_total[2m]) + rate(unzoned_gateway_busy_unreachable_total[2m])
          ) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Tasks are failing because a cell is out of reach."

      - alert: UnzonedOverloaded
        expr: |
          sum by (job) (
            rate(unzoned_gateway_busy_overloaded_total[2m])
            + rate(unzoned_gateway_busy_from_cell_total[2m])
            + rate(unzoned_gateway_busy_late_total[2m])
          ) > 0.01 * sum by (job) (rate(unzoned_gateway_tasks_admitted_total[2m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1 task in 100 is told `busy`."

      - alert: UnzonedSlowTasks
        expr: |
          sum by (job) (rate(unzoned_task_latency_seconds_bucket{le="0.05"}[2m]))
          < 0.99 * sum by (job) (rate(unzoned_task_latency_seconds_count[2m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1 task in 100 takes over 50 ms."

      - alert: UnzonedCellsShortOfReplicas
        expr: |
          count by (job) (
            sum by (job, cell) (1 - unzoned_cell_recovering) < on (job) group_left max by (job) (unzoned_cluster_replicas)
          )
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Cells that are short of a replica: {{ $value }}. One more failure may stop them."

      - alert: UnzonedLeadersUnsteady
        expr: |
          sum by (job) (increase(unzoned_leaders_started_total[10m]))
          > 5 * max by (job) (unzoned_cluster_cells)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Cells keep changing their leaders."

      - alert: UnzonedMixedVersions
        expr: count by (job) (count by (job, version, wire, store) (unzoned_build_info)) > 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "An upgrade has not been finished."

  - name: unzoned-nodes
    rules:
      - alert: UnzonedNodeDown
        expr: up{job=~"unzoned.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: UnzonedNodesMissing
        expr: max by (job) (unzoned_cluster_nodes) - count by (job) (up{job=~"unzoned.*"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes of the cluster that Prometheus cannot find: {{ $value }}."

      - alert: UnzonedNodeNotReady
        expr: unzoned_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."

      - alert: UnzonedNodeRestarting
        expr: changes(unzoned_start_time_seconds[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."

      - alert: UnzonedNodeCutOff
        expr: increase(unzoned_isolations_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been cut off from the other nodes."

      - alert: UnzonedPeersRefused
        expr: rate(unzoned_peers_refused_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps turning another node away."

      - alert: UnzonedEtcdUnreachable
        expr: count by (job) (unzoned_etcd_reachable == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that cannot reach etcd: {{ $value }}."

      - alert: UnzonedDataDamaged
        expr: |
          increase(unzoned_replicas_damaged_total[1h]) > 0
          or unzoned_replicas_damaged_total > 0 and time() - unzoned_start_time_seconds < 3600
          or increase(unzoned_peer_frames_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data."

      - alert: UnzonedCertificateExpiring
        expr: unzoned_certificate_expiry_time_seconds < time() + 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."

      - alert: UnzonedBackupBehind
        expr: time() - max by (job) (unzoned_backup_cut_time_seconds > 0) > 600
        labels: {severity: warning}
        annotations:
          summary: "The backup that follows this world has stored no cut for ten minutes."

  - name: unzoned-room
    rules:
      - alert: UnzonedDiskFull
        expr: unzoned_disk_free_bytes < 0.05 * unzoned_disk_size_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 5% of its disk left."

      - alert: UnzonedDiskFilling
        expr: |
          unzoned_disk_free_bytes < 0.2 * unzoned_disk_size_bytes
          or unzoned_disk_free_bytes < 0.5 * unzoned_disk_size_bytes and predict_linear(unzoned_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk."

      - alert: UnzonedDiskSlow
        # By counting, since a quantile is guessed within its bucket.
        expr: |
          rate(unzoned_sync_latency_seconds_bucket{le="0.025"}[5m])
          < ignoring (le) 0.99 * rate(unzoned_sync_latency_seconds_count[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of the syncs of {{ $labels.instance }} take over 25 ms."

      - alert: UnzonedCpuHigh
        expr: rate(unzoned_cpu_seconds_total[5m]) > 0.7 * unzoned_cores
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 70% of its cores."

      - alert: UnzonedMemoryHigh
        expr: unzoned_rss_bytes > 1.5 * unzoned_memory_budget_bytes + 2 ^ 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far over its memory budget."

      - alert: UnzonedConnectionsHigh
        expr: unzoned_connections > 0.6 * unzoned_max_connections
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 60% of the players that it takes."

  - name: unzoned-game
    rules:
      - alert: UnzonedRunawayHandler
        expr: sum by (job) (increase(unzoned_runaways_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A handler has been stopped for looping, blocking or crashing."

      - alert: UnzonedHooksFailing
        expr: sum by (job) (rate(unzoned_hooks_failed_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The game's hooks keep failing."

      - alert: UnzonedTimersLate
        expr: max by (job) (unzoned_cell_timers_late_milliseconds) > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Scheduled tasks run more than a second late."

      - alert: UnzonedTasksStuck
        expr: sum by (job) (unzoned_stuck_tasks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Scheduled tasks or hooks get nowhere. The command `stuck` lists them."
