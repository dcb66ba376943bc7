# Run by `promtool test rules`. Samples are a minute apart. Each alert is first quiet, then fires.
rule_files: [../../monitoring/alerts.yml]

tests:
  - interval: 1m
    input_series:
      - series: keel_cluster_degraded_stripes
        values: 3x60
      - series: keel_cluster_maintained_stripes
        values: 3x20 0x40
    alert_rule_test:
      - {alertname: KeelRedundancyReduced, eval_time: 30m}
      - alertname: KeelRedundancyReduced
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P1}
            exp_annotations: {summary: 3 stripes lack a current member}

  - interval: 1m
    input_series:
      - series: keel_cluster_unconfirmed_stripes
        values: 9x5 0x5 2x20
    alert_rule_test:
      - {alertname: KeelStripesUnconfirmed, eval_time: 20m}
      - alertname: KeelStripesUnconfirmed
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P1}
            exp_annotations: {summary: 2 stripes have a restarted member that no holder has checked}

  # Neither the maintenance of other stripes nor a change of leader delays the alert.
  - interval: 1m
    input_series:
      - series: keel_cluster_degraded_stripes{instance="a"}
        values: 3x9 stale
      - series: keel_cluster_maintained_stripes{instance="a"}
        values: 2x9 stale
      - series: keel_cluster_degraded_stripes{instance="b"}
        values: _x10 3x10
      - series: keel_cluster_maintained_stripes{instance="b"}
        values: _x10 2x10
      - series: keel_cluster_node_up{state="maintenance"}
        values: 0x20
    alert_rule_test:
      - alertname: KeelRedundancyReduced
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P1}
            exp_annotations: {summary: 1 stripes lack a current member}

  - interval: 1m
    input_series:
      - series: keel_shard_repaired_blocks_total{node="n", shard="0"}
        values: 0x5 1x5
    alert_rule_test:
      - {alertname: KeelCorruptBlocks, eval_time: 5m}
      - alertname: KeelCorruptBlocks
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P1, node: "n", shard: "0"}
            exp_annotations: {summary: Shard 0 of n has found corrupt blocks}

  - interval: 1m
    input_series:
      - series: keel_shard_serving{node="n", shard="0"}
        values: 0 1x4 0x5
    alert_rule_test:
      - {alertname: KeelStoreNotServing, eval_time: 2m}
      - alertname: KeelStoreNotServing
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, promise: P2, node: "n", shard: "0"}
            exp_annotations: {summary: Shard 0 of n is quarantined or not accepted}

  - interval: 1m
    input_series:
      - series: keel_agent_volumes{state="fenced"}
        values: 0x10 2x10
      - series: keel_agent_volumes{state="attached"}
        values: 9x20
    alert_rule_test:
      - {alertname: KeelVolumeFenced, eval_time: 12m}
      - alertname: KeelVolumeFenced
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P2, state: fenced}
            exp_annotations: {summary: The agent exports 2 volumes whose lease is stale}

  - interval: 1m
    input_series:
      - series: keel_agent_volumes{state="attaching"}
        values: 0 3 0 2x5
    alert_rule_test:
      - {alertname: KeelVolumeAttaching, eval_time: 1m}
      - alertname: KeelVolumeAttaching
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, state: attaching}
            exp_annotations: {summary: 2 volumes of the agent wait for a controller or their nodes}

  - interval: 1m
    input_series:
      - series: keel_tier_volumes_missing_promise{tier="premium", promise="cap"}
        values: 0x10
      - series: keel_controller_confinements_total
        values: 4x5 5x5
    alert_rule_test:
      - {alertname: KeelCapExceeded, eval_time: 5m}
      - alertname: KeelCapExceeded
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P3}
            exp_annotations: {summary: A volume exceeds its caps}

  - interval: 1m
    input_series:
      - series: keel_tier_volumes_missing_promise{tier="premium", promise="reservation"}
        values: 0 1 0x3 2x5
      - series: keel_tier_volumes_missing_promise{tier="premium", promise="cap"}
        values: 1x10
    alert_rule_test:
      - {alertname: KeelReservationMissed, eval_time: 3m}
      - alertname: KeelReservationMissed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, promise: P4, tier: premium}
            exp_annotations: {summary: 2 premium volumes get less than their reservation}

  - interval: 1m
    input_series:
      - series: keel_shard_recovery_bytes_total{node="n", shard="0", direction="sent"}
        values: 0+6000x20 129000+9000x20
      - series: keel_shard_recovery_limit_bytes_per_second{node="n", shard="0"}
        values: 100x40
    alert_rule_test:
      - {alertname: KeelRecoveryOverBudget, eval_time: 20m}
      - alertname: KeelRecoveryOverBudget
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P5, node: "n", shard: "0"}
            exp_annotations: {summary: Recovery exceeds its limit on shard 0 of n}

  - interval: 1m
    input_series:
      - series: keel_shard_busy_total{node="n", shard="0"}
        values: 0 9000x9 9000+6000x10
    alert_rule_test:
      - {alertname: KeelShardBusy, eval_time: 7m}
      - alertname: KeelShardBusy
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, promise: P5, node: "n", shard: "0"}
            exp_annotations: {summary: Shard 0 of n keeps answering busy}

  - interval: 1m
    input_series:
      - series: keel_tier_volumes_missing_promise{tier="premium", promise="latency"}
        values: 0 1 0x3 2x5
    alert_rule_test:
      - {alertname: KeelLatencyOverBudget, eval_time: 1m}
      - alertname: KeelLatencyOverBudget
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, promise: P6, tier: premium}
            exp_annotations: {summary: 2 well-behaved premium volumes exceed their p99 budget}

  - interval: 1m
    input_series:
      - series: keel_cluster_unavailable_stripes
        values: 0 0 1 0 0 1x5
    alert_rule_test:
      - {alertname: KeelVolumeUnavailable, eval_time: 2m}
      - alertname: KeelVolumeUnavailable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: A volume cannot serve I/O}

  - interval: 1m
    input_series:
      - series: keel_cluster_node_up{node="n", state="active"}
        values: 1x5 0x5
      - series: keel_cluster_node_up{node="m", state="maintenance"}
        values: 0x10
    alert_rule_test:
      - {alertname: KeelNodeDown, eval_time: 5m}
      - alertname: KeelNodeDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: "n"}
            exp_annotations: {summary: n sends no heartbeats}

  - interval: 1m
    input_series:
      - series: keel_cluster_node_up{node="n", state="maintenance"}
        values: 1 0x30 1x40
    alert_rule_test:
      - {alertname: KeelMaintenanceOverdue, eval_time: 59m}
      - alertname: KeelMaintenanceOverdue
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, node: "n"}
            exp_annotations: {summary: n has been in maintenance for an hour}

  - interval: 1m
    input_series:
      - series: keel_shard_report_age_seconds{node="n", shard="0"}
        values: 12x10
      - series: keel_node_heartbeat_age_seconds{node="n"}
        values: 60x5 1x5
    alert_rule_test:
      - {alertname: KeelShardHung, eval_time: 5m}
      - alertname: KeelShardHung
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, node: "n", shard: "0"}
            exp_annotations: {summary: Shard 0 of n completes no commit}

  - interval: 1m
    input_series:
      - series: keel_shard_slow_device{node="n", shard="0"}
        values: 0x5 1x5
    alert_rule_test:
      - {alertname: KeelDeviceSlow, eval_time: 5m}
      - alertname: KeelDeviceSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: "n", shard: "0"}
            exp_annotations: {summary: The device of shard 0 of n has become slow}

  - interval: 1m
    input_series:
      - series: keel_shard_used_bytes{node="n", shard="0"}
        values: 89x10 91x10
      - series: keel_shard_capacity_bytes{node="n", shard="0"}
        values: 100x20
    alert_rule_test:
      - {alertname: KeelShardNearlyFull, eval_time: 10m}
      - alertname: KeelShardNearlyFull
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, node: "n", shard: "0"}
            exp_annotations: {summary: Shard 0 of n is over 90% full}

  - interval: 1m
    input_series:
      - series: keel_cluster_reserved_iops
        values: 89x40 91x40
      - series: keel_cluster_reservable_iops
        values: 100x80
    alert_rule_test:
      - {alertname: KeelCapacityLow, eval_time: 40m}
      - alertname: KeelCapacityLow
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Little IOPS or space is left for new volumes and rebuilds}

  - interval: 1m
    input_series:
      - series: keel_controller_leader{instance="a"}
        values: 1x5 stale
      - series: keel_controller_leader{instance="b"}
        values: 0x10
    alert_rule_test:
      - {alertname: KeelNoLeader, eval_time: 5m}
      - alertname: KeelNoLeader
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No controller repairs the cluster}

  - interval: 1m
    input_series:
      - series: keel_controller_database_up
        values: 1x5 0x5
    alert_rule_test:
      - {alertname: KeelDatabaseUnavailable, eval_time: 5m}
      - alertname: KeelDatabaseUnavailable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The controller cannot read its records in etcd}

  - interval: 1m
    input_series:
      - series: up{job="keel"}
        values: 1x10 0x10
      - series: up{job="other"}
        values: 0x20
    alert_rule_test:
      - {alertname: KeelDaemonDown, eval_time: 10m}
      - alertname: KeelDaemonDown
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations: {summary: Prometheus cannot reach the daemon}

  - interval: 1m
    input_series:
      - series: keel_controller_certificate_validity_seconds
        values: 2592600-60x20
    alert_rule_test:
      - {alertname: KeelCertificateExpiring, eval_time: 10m}
      - alertname: KeelCertificateExpiring
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The controller's certificate expires within 30 days}

  - interval: 1m
    input_series:
      - series: keel_etcd_member_up{member="m"}
        values: 1x5 0x5
    alert_rule_test:
      - {alertname: KeelEtcdMemberDown, eval_time: 5m}
      - alertname: KeelEtcdMemberDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, member: m}
            exp_annotations: {summary: The etcd member m is down}

  - interval: 1m
    input_series:
      - series: keel_etcd_database_bytes{member="m"}
        values: 1e9x5 2e9x5
    alert_rule_test:
      - {alertname: KeelEtcdDatabaseLarge, eval_time: 5m}
      - alertname: KeelEtcdDatabaseLarge
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, member: m}
            exp_annotations: {summary: The etcd member m is near its default quota}

  - interval: 1m
    input_series:
      - series: keel_etcd_no_space
        values: 0x5 1x5
    alert_rule_test:
      - {alertname: KeelEtcdNoSpace, eval_time: 5m}
      - alertname: KeelEtcdNoSpace
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: etcd has the alarm NOSPACE}

  - interval: 1m
    input_series:
      - series: keel_cluster_controller_healthy{controller="c"}
        values: 1x5 0x5
    alert_rule_test:
      - {alertname: KeelControllerUnhealthy, eval_time: 5m}
      - alertname: KeelControllerUnhealthy
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, controller: c}
            exp_annotations: {summary: The controller c has a problem}

  - interval: 1m
    input_series:
      - series: keel_backup_daemons{bucket="full"}
        values: 0x5 1x15
    alert_rule_test:
      - {alertname: KeelBackupBucketFailing, eval_time: 7m}
      - alertname: KeelBackupBucketFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, bucket: full}
            exp_annotations: {summary: "The backups' bucket is full"}

  - interval: 1m
    input_series:
      - series: keel_backup_daemons{bucket="slow"}
        values: 0x5 1x15
    alert_rule_test:
      - {alertname: KeelBackupBucketSlow, eval_time: 7m}
      - alertname: KeelBackupBucketSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The backups' bucket is slow"}

  - interval: 1m
    input_series:
      - series: keel_backup_down_daemons
        values: 0x5 1x15
    alert_rule_test:
      - {alertname: KeelBackupDaemonDown, eval_time: 7m}
      - alertname: KeelBackupDaemonDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A backup daemon is down"}

  - interval: 1m
    input_series:
      - series: keel_backup_missed_schedules
        values: 0x5 1x15
    alert_rule_test:
      - {alertname: KeelBackupScheduleMissed, eval_time: 7m}
      - alertname: KeelBackupScheduleMissed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A scheduled backup is late or has failed"}

  - interval: 1m
    input_series:
      - series: keel_backup_missing_backups
        values: 0x5 1x15
    alert_rule_test:
      - {alertname: KeelBackupMissing, eval_time: 7m}
      - alertname: KeelBackupMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Backups are missing from the bucket"}
