# promtool test rules monitoring/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: TervolVolumeAtRisk fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_endangered_volumes{instance="a"}', values: '2x70'}
    alert_rule_test:
      - {alertname: TervolVolumeAtRisk, eval_time: 0m}
      - alertname: TervolVolumeAtRisk
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: '2 volumes have fewer than two reachable in-sync replicas', runbook: 'docs/runbook.md#tervolvolumeatrisk'}
  - name: TervolVolumeUnavailable fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_unavailable_volumes{instance="a"}', values: '2x70'}
    alert_rule_test:
      - {alertname: TervolVolumeUnavailable, eval_time: 0m}
      - alertname: TervolVolumeUnavailable
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: '2 volumes serve no I/O', runbook: 'docs/runbook.md#tervolvolumeunavailable'}
  - name: TervolVolumeDegraded fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_degraded_volumes{instance="a"}', values: '2x70'}
      - {series: 'tervol_controller_events_total{kind="promotion", instance="a"}', values: '5x70'}
    alert_rule_test:
      - {alertname: TervolVolumeDegraded, eval_time: 0m}
      - alertname: TervolVolumeDegraded
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: '2 volumes are degraded, and no rebuild has finished for 30 minutes', runbook: 'docs/runbook.md#tervolvolumedegraded'}
  - name: TervolRebuildBlocked fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_blocked_volumes{instance="a"}', values: '2x70'}
    alert_rule_test:
      - {alertname: TervolRebuildBlocked, eval_time: 0m}
      - alertname: TervolRebuildBlocked
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'No server can take a new replica of 2 volumes', runbook: 'docs/runbook.md#tervolrebuildblocked'}
  - name: TervolServerOffline fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_failed_servers{instance="a"}', values: '2x70'}
    alert_rule_test:
      - {alertname: TervolServerOffline, eval_time: 0m}
      - alertname: TervolServerOffline
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: '2 servers that hold replicas are offline', runbook: 'docs/runbook.md#tervolserveroffline'}
  - name: TervolLongMaintenance fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_maintenance_servers{instance="a"}', values: '2x70'}
    alert_rule_test:
      - {alertname: TervolLongMaintenance, eval_time: 55m}
      - alertname: TervolLongMaintenance
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: '2 servers are still in maintenance', runbook: 'docs/runbook.md#tervollongmaintenance'}
  - name: TervolNoControllerLeader fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_is_leader{instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: TervolNoControllerLeader, eval_time: 0m}
      - alertname: TervolNoControllerLeader
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'The controllers have no leader', runbook: 'docs/runbook.md#tervolnocontrollerleader'}
  - name: TervolControllersWaiting fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_is_waiting_for_servers{instance="a"}', values: '1x70'}
    alert_rule_test:
      - {alertname: TervolControllersWaiting, eval_time: 0m}
      - alertname: TervolControllersWaiting
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'The controllers are locked, lack volumes or wait for offline witnesses', runbook: 'docs/runbook.md#tervolcontrollerswaiting'}
  - name: TervolControllerUnreachable fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_unreachable_controllers{instance="a"}', values: '1x70'}
    alert_rule_test:
      - {alertname: TervolControllerUnreachable, eval_time: 0m}
      - alertname: TervolControllerUnreachable
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'The leader cannot reach 1 controllers', runbook: 'docs/runbook.md#tervolcontrollerunreachable'}
  - name: TervolNodeDown fires
    interval: 1m
    input_series:
      - {series: 'up{job="tervol", instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: TervolNodeDown, eval_time: 0m}
      - alertname: TervolNodeDown
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: tervol}
            exp_annotations: {summary: 'a does not answer scrapes', runbook: 'docs/runbook.md#tervolnodedown'}
  - name: TervolDiskAlmostFull fires
    interval: 1m
    input_series:
      - {series: 'tervol_server_free_bytes{instance="a"}', values: '5x70'}
      - {series: 'tervol_server_capacity_bytes{instance="a"}', values: '100x70'}
    alert_rule_test:
      - {alertname: TervolDiskAlmostFull, eval_time: 0m}
      - alertname: TervolDiskAlmostFull
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'The disk of a is more than 90% full', runbook: 'docs/runbook.md#tervoldiskalmostfull'}
  - name: TervolDiskFull fires
    interval: 1m
    input_series:
      - {series: 'tervol_server_is_disk_full{instance="a"}', values: '1x70'}
    alert_rule_test:
      - {alertname: TervolDiskFull, eval_time: 0m}
      - alertname: TervolDiskFull
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: 'The disk of a is full', runbook: 'docs/runbook.md#tervoldiskfull'}
  - name: TervolVerificationOverdue fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_overdue_verifications_by_server{server="b", instance="a"}', values: '1x70'}
      - {series: 'tervol_controller_overdue_verifications_by_server{instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: TervolVerificationOverdue, eval_time: 0m}
      - alertname: TervolVerificationOverdue
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, server: b}
            exp_annotations: {summary: 'Server b has not verified its replicas in time', runbook: 'docs/runbook.md#tervolverificationoverdue'}
  - name: TervolServerFilling fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_filling_disks_by_server{server="b", instance="a"}', values: '1x70'}
      - {series: 'tervol_controller_filling_disks_by_server{instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: TervolServerFilling, eval_time: 0m}
      - alertname: TervolServerFilling
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, server: b}
            exp_annotations: {summary: 'Server b is filling up, and moving replicas has not relieved it', runbook: 'docs/runbook.md#tervolserverfilling'}
  - name: TervolPoolFilling fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_pool_free_bytes{pool="b", instance="a"}', values: '19x70'}
      - {series: 'tervol_controller_pool_used_bytes{pool="b", instance="a"}', values: '81x70'}
      - {series: 'tervol_controller_pool_free_bytes{pool="c", instance="a"}', values: '2100x70'}
      - {series: 'tervol_controller_pool_used_bytes{pool="c", instance="a"}', values: '7900x70'}
    alert_rule_test:
      - {alertname: TervolPoolFilling, eval_time: 0m}
      - alertname: TervolPoolFilling
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, pool: b}
            exp_annotations: {summary: 'Pool b is more than 80% full', runbook: 'docs/runbook.md#tervolpoolfilling'}
  - name: TervolSharedZone fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_pool_shared_zone_volumes{pool="b", instance="a"}', values: '1x70'}
      - {series: 'tervol_controller_pool_shared_zone_volumes{pool="c", instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: TervolSharedZone, eval_time: 0m}
      - alertname: TervolSharedZone
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, pool: b}
            exp_annotations: {summary: 'Volumes of pool b have two replicas in one zone', runbook: 'docs/runbook.md#tervolsharedzone'}
  - name: TervolMirrorLate fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_late_mirrors{instance="a"}', values: '0x10 1x60'}
    alert_rule_test:
      - {alertname: TervolMirrorLate, eval_time: 10m}
      - alertname: TervolMirrorLate
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'The last complete round of a mirror is older than two intervals and a minute', runbook: 'docs/runbook.md#tervolmirrorlate'}
  - name: TervolMirrorSplit fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_split_mirrors{instance="a"}', values: '0x10 1x60'}
    alert_rule_test:
      - {alertname: TervolMirrorSplit, eval_time: 10m}
      - alertname: TervolMirrorSplit
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'The standby of a mirror was promoted, and this cluster may accept writes that reach no copy', runbook: 'docs/runbook.md#tervolmirrorsplit'}
  - name: TervolVolumeOutOfSpace fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_out_of_space_by_volume{volume="b", instance="a"}', values: '1x70'}
      - {series: 'tervol_controller_out_of_space_by_volume{instance="a"}', values: '0x70'}
    alert_rule_test:
      - {alertname: TervolVolumeOutOfSpace, eval_time: 0m}
      - alertname: TervolVolumeOutOfSpace
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical, volume: b}
            exp_annotations: {summary: 'Writes to volume b fail for lack of space', runbook: 'docs/runbook.md#tervolvolumeoutofspace'}
  - name: TervolDiskSlow fires
    interval: 1m
    input_series:
      - {series: 'tervol_server_wal_latency_seconds_bucket{le="0.1", instance="a"}', values: '0+50x70'}
      - {series: 'tervol_server_wal_latency_seconds_bucket{le="0.2", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_server_wal_latency_seconds_bucket{le="+Inf", instance="a"}', values: '0+100x70'}
    alert_rule_test:
      - {alertname: TervolDiskSlow, eval_time: 0m}
      - alertname: TervolDiskSlow
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'Log writes on a have a p99 above 100 ms', runbook: 'docs/runbook.md#tervoldiskslow'}
  - name: TervolServerSlow fires
    interval: 1m
    input_series:
      - {series: 'tervol_controller_slow_by_server{server="a"}', values: '0x20 1x49'}
    alert_rule_test:
      - {alertname: TervolServerSlow, eval_time: 0m}
      - alertname: TervolServerSlow
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, server: a}
            exp_annotations: {summary: 'Server a stays much slower than its peers and is drained', runbook: 'docs/runbook.md#tervolserverslow'}
  - name: TervolDamagedBlocks fires
    interval: 1m
    input_series:
      - {series: 'tervol_server_damaged_reads_total{instance="a"}', values: '0x20 3x49'}
    alert_rule_test:
      - {alertname: TervolDamagedBlocks, eval_time: 0m}
      - alertname: TervolDamagedBlocks
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'a read blocks that fail their checksums', runbook: 'docs/runbook.md#tervoldamagedblocks'}
  - name: TervolProofFailed fires
    interval: 1m
    input_series:
      - {series: 'tervol_server_digest_mismatches_total{instance="a"}', values: '0x20 1x49'}
    alert_rule_test:
      - {alertname: TervolProofFailed, eval_time: 0m}
      - alertname: TervolProofFailed
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: 'A rebuilt replica differed from its primary on a', runbook: 'docs/runbook.md#tervolprooffailed'}
  - name: TervolGatewayLosesPrimaries fires
    interval: 1m
    input_series:
      - {series: 'tervol_gateway_primary_suspicions_total{instance="a"}', values: '0+2x70'}
    alert_rule_test:
      - {alertname: TervolGatewayLosesPrimaries, eval_time: 0m}
      - alertname: TervolGatewayLosesPrimaries
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'a keeps losing contact with primaries', runbook: 'docs/runbook.md#tervolgatewaylosesprimaries'}
  - name: TervolGuestLatencyHigh fires
    interval: 1m
    input_series:
      - {series: 'tervol_gateway_write_latency_seconds_bucket{le="0.1", instance="a"}', values: '0+50x70'}
      - {series: 'tervol_gateway_write_latency_seconds_bucket{le="0.2", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_gateway_write_latency_seconds_bucket{le="+Inf", instance="a"}', values: '0+100x70'}
    alert_rule_test:
      - {alertname: TervolGuestLatencyHigh, eval_time: 0m}
      - alertname: TervolGuestLatencyHigh
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'Guest writes through a have a p99 above 100 ms', runbook: 'docs/runbook.md#tervolguestlatencyhigh'}
  - name: TervolGuestErrors fires
    interval: 1m
    input_series:
      - {series: 'tervol_gateway_failed_requests_total{instance="a"}', values: '0x60 4x9'}
    alert_rule_test:
      - {alertname: TervolGuestErrors, eval_time: 0m}
      - alertname: TervolGuestErrors
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: 'a returned I/O errors to guests', runbook: 'docs/runbook.md#tervolguesterrors'}
  - name: TervolCredentialsExpiring fires
    interval: 1m
    input_series:
      - {series: 'tervol_credentials_expiry_timestamp_seconds{instance="a"}', values: '86400x70'}
    alert_rule_test:
      - {alertname: TervolCredentialsExpiring, eval_time: 0m}
      - alertname: TervolCredentialsExpiring
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'The credentials of a expire within 30 days', runbook: 'docs/runbook.md#tervolcredentialsexpiring'}
  - name: Ordinary rebuilds and a short failover raise no alert
    interval: 1m
    input_series:
      - {series: 'tervol_controller_endangered_volumes{instance="a"}', values: '0x70'}
      - {series: 'tervol_controller_unavailable_volumes{instance="a"}', values: '0x63 5 0x5'}
      - {series: 'tervol_controller_degraded_volumes{instance="a"}', values: '3x70'}
      - {series: 'tervol_controller_events_total{kind="promotion", instance="a"}', values: '0+1x70'}
      - {series: 'tervol_controller_blocked_volumes{instance="a"}', values: '0x70'}
      - {series: 'tervol_controller_failed_servers{instance="a"}', values: '0x70'}
      - {series: 'tervol_controller_is_leader{instance="a"}', values: '1x70'}
      - {series: 'tervol_controller_unreachable_controllers{instance="a"}', values: '0x70'}
      - {series: 'up{job="tervol", instance="a"}', values: '1x70'}
      - {series: 'tervol_server_free_bytes{instance="a"}', values: '11x70'}
      - {series: 'tervol_server_capacity_bytes{instance="a"}', values: '100x70'}
      - {series: 'tervol_server_is_disk_full{instance="a"}', values: '0x70'}
      - {series: 'tervol_server_wal_latency_seconds_bucket{le="0.1", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_server_wal_latency_seconds_bucket{le="0.2", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_server_wal_latency_seconds_bucket{le="+Inf", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_server_damaged_reads_total{instance="a"}', values: '7x70'}
      - {series: 'tervol_server_digest_mismatches_total{instance="a"}', values: '7x70'}
      - {series: 'tervol_gateway_primary_suspicions_total{instance="a"}', values: '7x70'}
      - {series: 'tervol_gateway_write_latency_seconds_bucket{le="0.1", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_gateway_write_latency_seconds_bucket{le="0.2", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_gateway_write_latency_seconds_bucket{le="+Inf", instance="a"}', values: '0+100x70'}
      - {series: 'tervol_gateway_failed_requests_total{instance="a"}', values: '7x70'}
      - {series: 'tervol_credentials_expiry_timestamp_seconds{instance="a"}', values: '9999999x70'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[70m])', eval_time: 70m}
  - name: A firing alert outlasts the interval between two leaders
    interval: 1m
    input_series:
      - {series: 'tervol_controller_failed_servers{instance="a"}', values: '1x14 stale'}
      - {series: 'tervol_controller_failed_servers{instance="b"}', values: '_x17 1x10 0x20'}
    alert_rule_test:
      - alertname: TervolServerOffline
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: '1 servers that hold replicas are offline', runbook: 'docs/runbook.md#tervolserveroffline'}
      - {alertname: TervolServerOffline, eval_time: 40m}
  - name: A backup in another cluster does not count
    interval: 1m
    input_series:
      - {series: 'tervol_backup_timestamp_seconds{repository="r", cluster="1", volume="db"}', values: '0x2400'}
      - {series: 'tervol_backup_timestamp_seconds{repository="r", cluster="2", volume="db"}', values: '7200x2400'}
    alert_rule_test:
      - alertname: TervolBackupOld
        eval_time: 38h
        exp_alerts:
          - exp_labels: {severity: warning, repository: r, cluster: '1', volume: db}
            exp_annotations: {summary: 'Volume db has no backup from the last 36 hours', runbook: 'docs/runbook.md#tervolbackupold'}
  - name: A backup from the future is no recent one
    interval: 1m
    input_series:
      - {series: 'tervol_backup_timestamp_seconds{repository="r", volume="db"}', values: '2592000x2400'}
    alert_rule_test:
      - alertname: TervolBackupOld
        eval_time: 38h
        exp_alerts:
          - exp_labels: {severity: warning, repository: r, volume: db}
            exp_annotations: {summary: 'Volume db has no backup from the last 36 hours', runbook: 'docs/runbook.md#tervolbackupold'}
  - name: Only the latest backup of a volume counts
    interval: 1m
    input_series:
      - {series: 'tervol_backup_timestamp_seconds{repository="r", volume="db", instance="a"}', values: '0x2400'}
      - {series: 'tervol_backup_timestamp_seconds{repository="r", volume="db", instance="b"}', values: '7200x2400'}
    alert_rule_test:
      - {alertname: TervolBackupOld, eval_time: 38h}
      - alertname: TervolBackupOld
        eval_time: 40h
        exp_alerts:
          - exp_labels: {severity: warning, repository: r, volume: db}
            exp_annotations: {summary: 'Volume db has no backup from the last 36 hours', runbook: 'docs/runbook.md#tervolbackupold'}
