# Prometheus alert rules for one cluster. docs/guide/runbooks.md has a section for each.
groups:
  - name: keel-promises
    rules:
      - alert: KeelRedundancyReduced
        # The last values bridge a change of leader, which would restart the 15 minutes.
        expr: >
          max(last_over_time(keel_cluster_degraded_stripes[1m])
          - last_over_time(keel_cluster_maintained_stripes[1m])) > 0
        for: 15m
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "{{ $value }} stripes lack a current member"

      - alert: KeelStripesUnconfirmed
        expr: max(last_over_time(keel_cluster_unconfirmed_stripes[1m])) > 0
        for: 15m
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "{{ $value }} stripes have a restarted member that no holder has checked"

      - alert: KeelCorruptBlocks
        expr: keel_shard_corrupt_members > 0 or increase(keel_shard_repaired_blocks_total[1h]) > 0
          or increase(keel_shard_corrupt_pages_total[1h]) > 0
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.node }} has found corrupt blocks"

      - alert: KeelStoreNotServing
        expr: keel_shard_serving == 0
        for: 2m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.node }} is quarantined or not accepted"

      - alert: KeelVolumeFenced
        expr: keel_agent_volumes{state="fenced"} > 0
        for: 5m
        labels: {severity: warning, promise: P2}
        annotations:
          summary: "The agent exports {{ $value }} volumes whose lease is stale"

      - alert: KeelVolumeAttaching
        expr: keel_agent_volumes{state="attaching"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes of the agent wait for a controller or their nodes"

      - alert: KeelCapExceeded
        expr: >
          sum(keel_tier_volumes_missing_promise{promise="cap"}) > 0
          or sum(increase(keel_controller_confinements_total[10m])) > 0
        labels: {severity: warning, promise: P3}
        annotations:
          summary: A volume exceeds its caps

      - alert: KeelReservationMissed
        expr: sum by (tier) (keel_tier_volumes_missing_promise{promise="reservation"}) > 0
        for: 2m
        labels: {severity: critical, promise: P4}
        annotations:
          summary: "{{ $value }} {{ $labels.tier }} volumes get less than their reservation"

      - alert: KeelRecoveryOverBudget
        expr: >
          max without (direction) (rate(keel_shard_recovery_bytes_total[5m]))
          > 1.1 * max_over_time(keel_shard_recovery_limit_bytes_per_second[5m])
        for: 5m
        labels: {severity: warning, promise: P5}
        annotations:
          summary: "Recovery exceeds its limit on shard {{ $labels.shard }} of {{ $labels.node }}"

      - alert: KeelShardBusy
        expr: rate(keel_shard_busy_total[2m]) > 10
        for: 5m
        labels: {severity: warning, promise: P5}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.node }} keeps answering busy"

      - alert: KeelLatencyOverBudget
        expr: sum by (tier) (keel_tier_volumes_missing_promise{promise="latency"}) > 0
        for: 2m
        labels: {severity: critical, promise: P6}
        annotations:
          summary: "{{ $value }} well-behaved {{ $labels.tier }} volumes exceed their p99 budget"

  - name: keel-health
    rules:
      - alert: KeelVolumeUnavailable
        expr: >
          sum(keel_tier_volumes_missing_promise{promise="availability"}) > 0
          or min(min_over_time(keel_cluster_unavailable_stripes[2m])) > 0
        labels: {severity: critical}
        annotations:
          summary: A volume cannot serve I/O

      - alert: KeelNodeDown
        expr: max by (node) (keel_cluster_node_up{state!="maintenance"}) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} sends no heartbeats"

      - alert: KeelMaintenanceOverdue
        expr: count by (node) (keel_cluster_node_up{state="maintenance"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has been in maintenance for an hour"

      - alert: KeelShardHung
        expr: keel_shard_report_age_seconds > 10 and on (node) keel_node_heartbeat_age_seconds < 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.node }} completes no commit"

      - alert: KeelDeviceSlow
        expr: keel_shard_slow_device == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The device of shard {{ $labels.shard }} of {{ $labels.node }} has become slow"

      - alert: KeelShardNearlyFull
        expr: keel_shard_used_bytes / keel_shard_capacity_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.node }} is over 90% full"

      - alert: KeelCapacityLow
        expr: >
          keel_cluster_reserved_iops / keel_cluster_reservable_iops > 0.9
          or keel_cluster_booked_bytes / keel_cluster_capacity_bytes > 0.85
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Little IOPS or space is left for new volumes and rebuilds

      - alert: KeelNoLeader
        expr: absent(keel_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller repairs the cluster

      - alert: KeelDatabaseUnavailable
        expr: keel_controller_database_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The controller cannot read its records in etcd

      - alert: KeelEtcdMemberDown
        expr: min by (member) (keel_etcd_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member {{ $labels.member }} is down"

      - alert: KeelEtcdDatabaseLarge
        expr: max by (member) (keel_etcd_database_bytes) > 1.5 * 2^30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member {{ $labels.member }} is near its default quota"

      - alert: KeelEtcdNoSpace
        expr: max(keel_etcd_no_space) > 0
        labels: {severity: critical}
        annotations:
          summary: etcd has the alarm NOSPACE

      - alert: KeelControllerUnhealthy
        expr: min by (controller) (keel_cluster_controller_healthy) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The controller {{ $labels.controller }} has a problem"

      - alert: KeelCertificateExpiring
        expr: keel_controller_certificate_validity_seconds < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The controller's certificate expires within 30 days

      - alert: KeelDaemonDown
        expr: up{job="keel"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot reach the daemon

      - alert: KeelBackupBucketFailing
        expr: max by (bucket) (keel_backup_daemons{bucket!~"healthy|slow"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The backups' bucket is {{ $labels.bucket }}"

      - alert: KeelBackupBucketSlow
        expr: max(keel_backup_daemons{bucket="slow"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The backups' bucket is slow"

      - alert: KeelBackupDaemonDown
        expr: max(keel_backup_down_daemons) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A backup daemon is down"

      - alert: KeelBackupScheduleMissed
        expr: max(keel_backup_missed_schedules) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A scheduled backup is late or has failed"

      - alert: KeelBackupMissing
        expr: max(keel_backup_missing_backups) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Backups are missing from the bucket"
