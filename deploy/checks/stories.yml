# The tests of the alert rules. There are three nodes, a, b and c. Values are in promtool's notation, one a minute:
# `5+2x3` is 5 7 9 11, and `1x3` is 1 1 1 1.
sound:
  up: 1x200
  build_info{version="1",wire="4",store="4"}: 1x200
  ready: 1x200
  start_time_seconds: -9000+0x200
  certificate_expiry_time_seconds: 9000000x200
  backup_cut_time_seconds: 0x200
  etcd_reachable: 1x200
  cluster_nodes: 3x200
  cluster_cells: 2x200
  cluster_replicas: 3x200
  cell_has_leader{cell="0"}: 1x200
  cell_has_leader{cell="7"}: 1x200
  cell_recovering{cell="0"}: 0x200
  cell_recovering{cell="7"}: 0x200
  cell_trouble{cell="7"}: 0x200
  leaders_started_total: 1x200
  gateway_tasks_admitted_total: 0+10000x200
  gateway_busy_overloaded_total: 0+10x200
  gateway_busy_from_cell_total: 0+10x200
  gateway_busy_late_total: 0+10x200
  gateway_busy_unreachable_total: 0x200
  tasks_unavailable_total: 0x200
  task_latency_seconds_count: 0+10000x200
  task_latency_seconds_bucket{le="0.05"}: 0+9950x200
  sync_latency_seconds_bucket{le="0.01"}: 0+995x200
  sync_latency_seconds_bucket{le="0.025"}: 0+995x200
  sync_latency_seconds_bucket{le="0.1"}: 0+1000x200
  sync_latency_seconds_bucket{le="+Inf"}: 0+1000x200
  sync_latency_seconds_count: 0+1000x200
  disk_size_bytes: 100000x200
  disk_free_bytes: 90000-100x200
  cpu_seconds_total: 0+240x200
  cores: 8x200
  rss_bytes: 9e9x200
  memory_budget_bytes: 8e9x200
  connections: 50x200
  max_connections: 100x200
  isolations_total: 0x200
  peers_refused_total: 0x200
  replicas_damaged_total: 0x200
  peer_frames_damaged_total: 0x200
  runaways_total: 0x200
  hooks_failed_total: 0x200

stories:
  - {name: all is well, fires: []}
  - name: a node restarts for an upgrade
    after: 11m
    a: {up: 1x9 0 1, ready: 1x9 _ 0, 'cell_recovering{cell="0"}': 0x9 _ 1, start_time_seconds: 0x10 600}
    all: {leaders_started_total: 1x9 2 3}
    fires: []
  - {name: a node has just died, down: [a], after: 2m, fires: [UnzonedNodeDown]}
  - {name: it stays dead, down: [a], fires: [UnzonedNodeDown, UnzonedCellsShortOfReplicas]}
  - {name: its pod is gone, gone: [a], after: 6m, fires: [UnzonedNodesMissing]}
  - {name: all nodes die, down: [a, b, c], fires: [UnzonedClusterDown, UnzonedNodeDown]}
  - {name: all pods are gone, gone: [a, b, c], fires: [UnzonedClusterDown]}
  - name: a cell has no leader
    all: {'cell_has_leader{cell="7"}': 0x200, tasks_unavailable_total: 0+5x200}
    fires: [UnzonedCellsWithoutLeader, UnzonedTasksUnavailable]
  - name: no replica of a cell is left
    all: {'cell_has_leader{cell="7"}': null, 'cell_recovering{cell="7"}': null}
    fires: [UnzonedCellsWithoutLeader]
  - {name: only one replica has lost sight of its leader, a: {'cell_has_leader{cell="7"}': 0x200}, fires: []}
  - {name: a muster is refused, a: {'cell_trouble{cell="7"}': 1x200}, fires: [UnzonedCellNeedsOperator]}
  - name: a cell waits for a node that is gone
    all: {'cell_has_leader{cell="7"}': 0x200, 'cell_trouble{cell="7"}': 1x200}
    fires: [UnzonedCellsWithoutLeader, UnzonedCellNeedsOperator]
  - name: one replica hears no leader, and takes the cell for lost
    a: {'cell_has_leader{cell="7"}': 0x200, 'cell_trouble{cell="7"}': 1x200, ready: 0x200}
    fires: [UnzonedNodeNotReady]
  - name: a replica never catches up
    a: {ready: 0x200, 'cell_recovering{cell="0"}': 1x200}
    fires: [UnzonedNodeNotReady, UnzonedCellsShortOfReplicas]
  - {name: cells refuse tasks, a: {gateway_busy_from_cell_total: 0+300x200}, fires: [UnzonedOverloaded]}
  - {name: one node is slow, a: {'task_latency_seconds_bucket{le="0.05"}': 0+9700x200}, fires: [UnzonedSlowTasks]}
  - name: nobody plays
    all: {task_latency_seconds_count: 0x200, 'task_latency_seconds_bucket{le="0.05"}': 0x200}
    fires: []
  - {name: elections never end, all: {leaders_started_total: 0+1x200}, fires: [UnzonedLeadersUnsteady]}
  - name: an upgrade stalls
    a: {'build_info{version="1",wire="4",store="4"}': null, 'build_info{version="2",wire="4",store="4"}': 1x200}
    fires: [UnzonedMixedVersions]
  - {name: a node keeps crashing, a: {start_time_seconds: 0+60x200}, fires: [UnzonedNodeRestarting]}
  - {name: a node is cut off, a: {isolations_total: 0x175 1x25}, fires: [UnzonedNodeCutOff]}
  - {name: a stranger keeps calling, a: {peers_refused_total: 0+9x200}, fires: [UnzonedPeersRefused]}
  - {name: etcd is down, all: {etcd_reachable: 0x200}, fires: [UnzonedEtcdUnreachable]}
  - {name: a disk returns bad data, a: {replicas_damaged_total: 0x170 1x30}, fires: [UnzonedDataDamaged]}
  - name: damage is found before the first scrape
    after: 5m
    a: {replicas_damaged_total: 1x200, start_time_seconds: 0x200}
    fires: [UnzonedDataDamaged]
  - {name: damage was found long ago, a: {replicas_damaged_total: 0 1x200}, fires: []}
  - name: a certificate is old
    a: {certificate_expiry_time_seconds: 900000x200}
    fires: [UnzonedCertificateExpiring]
  - {name: a backup has stopped following, a: {backup_cut_time_seconds: 1x200}, fires: [UnzonedBackupBehind]}
  - {name: a backup follows, a: {backup_cut_time_seconds: 1x200}, b: {backup_cut_time_seconds: 1+60x200}, fires: []}
  - {name: a disk will be full tomorrow, a: {disk_free_bytes: 60000-100x200}, fires: [UnzonedDiskFilling]}
  - {name: a disk is all but full, a: {disk_free_bytes: 4000x200}, fires: [UnzonedDiskFilling, UnzonedDiskFull]}
  - name: a disk is slow
    a: {'sync_latency_seconds_bucket{le="0.01"}': 0+900x200, 'sync_latency_seconds_bucket{le="0.025"}': 0+900x200}
    fires: [UnzonedDiskSlow]
  - name: a disk syncs just within the limit
    a: {'sync_latency_seconds_bucket{le="0.01"}': 0x200, 'sync_latency_seconds_bucket{le="0.025"}': 0+1000x200}
    fires: []
  - {name: a node is busy, a: {cpu_seconds_total: 0+400x200}, fires: [UnzonedCpuHigh]}
  - {name: a node swells, a: {rss_bytes: 14e9x200}, fires: [UnzonedMemoryHigh]}
  - {name: a node is crowded, a: {connections: 70x200}, fires: [UnzonedConnectionsHigh]}
  - {name: a handler loops, a: {runaways_total: 0x175 1x25}, fires: [UnzonedRunawayHandler]}
  - {name: a hook panics, a: {hooks_failed_total: 0+1x200}, fires: [UnzonedHooksFailing]}
  - {name: timers fall behind, a: {'cell_timers_late_milliseconds{cell="7"}': 17000x200}, fires: [UnzonedTimersLate]}
  - {name: timers catch up after an outage, a: {'cell_timers_late_milliseconds{cell="7"}': 0x177 9000x23}, fires: []}
  - {name: a scheduled task never settles, a: {stuck_tasks: 1x200}, fires: [UnzonedTasksStuck]}
  - {name: a scheduled task waits out a restart, a: {stuck_tasks: 0x177 1x23}, fires: []}
