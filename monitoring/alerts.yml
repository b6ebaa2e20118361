# Prometheus alert rules. docs/runbook.md has an entry for each alert.
# They expect one cluster, with all nodes in the job "tervol".
# Only the leader exports the cluster's gauges, so keep_firing_for (Prometheus 2.42) covers a change of leader.
groups:
  - name: tervol
    rules:
      - alert: TervolVolumeAtRisk
        expr: max(tervol_controller_endangered_volumes) > 0
        for: 30s
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} volumes have fewer than two reachable in-sync replicas'
          runbook: docs/runbook.md#tervolvolumeatrisk
      - alert: TervolVolumeUnavailable
        expr: max(tervol_controller_unavailable_volumes) > 0
        for: 1m
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} volumes serve no I/O'
          runbook: docs/runbook.md#tervolvolumeunavailable
      - alert: TervolVolumeDegraded
        expr: max(tervol_controller_degraded_volumes) > 0 and max(increase(tervol_controller_events_total{kind="promotion"}[30m])) == 0
        for: 30m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} volumes are degraded, and no rebuild has finished for 30 minutes'
          runbook: docs/runbook.md#tervolvolumedegraded
      - alert: TervolRebuildBlocked
        expr: max(tervol_controller_blocked_volumes) > 0
        for: 5m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'No server can take a new replica of {{ $value }} volumes'
          runbook: docs/runbook.md#tervolrebuildblocked
      - alert: TervolServerOffline
        expr: max(tervol_controller_failed_servers) > 0
        for: 10m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} servers that hold replicas are offline'
          runbook: docs/runbook.md#tervolserveroffline
      - alert: TervolLongMaintenance
        expr: max(tervol_controller_maintenance_servers) > 0
        for: 1h
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} servers are still in maintenance'
          runbook: docs/runbook.md#tervollongmaintenance
      - alert: TervolNoControllerLeader
        expr: absent(tervol_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The controllers have no leader'
          runbook: docs/runbook.md#tervolnocontrollerleader
      - alert: TervolControllersWaiting
        expr: max(tervol_controller_is_waiting_for_servers) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The controllers are locked, lack volumes or wait for offline witnesses'
          runbook: docs/runbook.md#tervolcontrollerswaiting
      - alert: TervolControllerUnreachable
        expr: max(tervol_controller_unreachable_controllers) > 0
        for: 5m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The leader cannot reach {{ $value }} controllers'
          runbook: docs/runbook.md#tervolcontrollerunreachable
      - alert: TervolNodeDown
        expr: up{job="tervol"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes'
          runbook: docs/runbook.md#tervolnodedown
      - alert: TervolDiskAlmostFull
        expr: tervol_server_free_bytes / tervol_server_capacity_bytes < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is more than 90% full'
          runbook: docs/runbook.md#tervoldiskalmostfull
      - alert: TervolDiskFull
        expr: tervol_server_is_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is full'
          runbook: docs/runbook.md#tervoldiskfull
      - alert: TervolVerificationOverdue
        expr: max by (server) (tervol_controller_overdue_verifications_by_server) > 0
        for: 5m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Server {{ $labels.server }} has not verified its replicas in time'
          runbook: docs/runbook.md#tervolverificationoverdue
      - alert: TervolServerFilling
        expr: max by (server) (tervol_controller_filling_disks_by_server) > 0
        for: 1h
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Server {{ $labels.server }} is filling up, and moving replicas has not relieved it'
          runbook: docs/runbook.md#tervolserverfilling
      - alert: TervolPoolFilling
        expr: max by (pool) (tervol_controller_pool_free_bytes / (tervol_controller_pool_free_bytes + tervol_controller_pool_used_bytes)) < 0.2
        for: 15m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Pool {{ $labels.pool }} is more than 80% full'
          runbook: docs/runbook.md#tervolpoolfilling
      - alert: TervolSharedZone
        expr: max by (pool) (tervol_controller_pool_shared_zone_volumes) > 0
        for: 1h
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Volumes of pool {{ $labels.pool }} have two replicas in one zone'
          runbook: docs/runbook.md#tervolsharedzone
      - alert: TervolMirrorLate
        expr: max(tervol_controller_late_mirrors) > 0
        for: 1m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: The last complete round of a mirror is older than two intervals and a minute
          runbook: docs/runbook.md#tervolmirrorlate
      - alert: TervolMirrorSplit
        expr: max(tervol_controller_split_mirrors) > 0
        for: 30s
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: The standby of a mirror was promoted, and this cluster may accept writes that reach no copy
          runbook: docs/runbook.md#tervolmirrorsplit
      - alert: TervolVolumeOutOfSpace
        expr: max by (volume) (tervol_controller_out_of_space_by_volume) > 0
        for: 30s
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'Writes to {{ with $labels.volume }}volume {{ . }}{{ else }}some volumes{{ end }} fail for lack of space'
          runbook: docs/runbook.md#tervolvolumeoutofspace
      - alert: TervolDiskSlow
        expr: histogram_quantile(0.99, rate(tervol_server_wal_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Log writes on {{ $labels.instance }} have a p99 above 100 ms'
          runbook: docs/runbook.md#tervoldiskslow
      - alert: TervolServerSlow
        expr: max by (server) (tervol_controller_slow_by_server) > 0
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Server {{ $labels.server }} stays much slower than its peers and is drained'
          runbook: docs/runbook.md#tervolserverslow
      - alert: TervolDamagedBlocks
        expr: increase(tervol_server_damaged_reads_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} read blocks that fail their checksums'
          runbook: docs/runbook.md#tervoldamagedblocks
      - alert: TervolProofFailed
        expr: increase(tervol_server_digest_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: 'A rebuilt replica differed from its primary on {{ $labels.instance }}'
          runbook: docs/runbook.md#tervolprooffailed
      - alert: TervolGatewayLosesPrimaries
        expr: increase(tervol_gateway_primary_suspicions_total[3m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} keeps losing contact with primaries'
          runbook: docs/runbook.md#tervolgatewaylosesprimaries
      - alert: TervolGuestLatencyHigh
        expr: histogram_quantile(0.99, rate(tervol_gateway_write_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Guest writes through {{ $labels.instance }} have a p99 above 100 ms'
          runbook: docs/runbook.md#tervolguestlatencyhigh
      - alert: TervolGuestErrors
        expr: increase(tervol_gateway_failed_requests_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} returned I/O errors to guests'
          runbook: docs/runbook.md#tervolguesterrors
      - alert: TervolCredentialsExpiring
        expr: tervol_credentials_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The credentials of {{ $labels.instance }} expire within 30 days'
          runbook: docs/runbook.md#tervolcredentialsexpiring
      - alert: TervolBackupOld
        expr: abs(time() - max by (repository, cluster, volume) (tervol_backup_timestamp_seconds)) > 36 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Volume {{ $labels.volume }} has no backup from the last 36 hours'
          runbook: docs/runbook.md#tervolbackupold
