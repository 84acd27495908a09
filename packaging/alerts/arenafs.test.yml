# promtool test rules arenafs.test.yml
#
# The clock starts at 0. Each test lists all alerts that fire at some times.
rule_files: [arenafs.rules.yml]
evaluation_interval: 1m

tests:
  - name: events fire once, through a change of the leader and a replay of the log
    interval: 1m
    input_series:
      - series: arenafs_last_fence_timestamp_seconds{volume="v", name="a"}
        values: 0x119 7200 stale
      - series: arenafs_last_fence_timestamp_seconds{volume="v", name="b"}
        values: 0x119 7200x29 0 7200x60
      - series: arenafs_last_failed_close_timestamp_seconds{volume="v", name="b"}
        values: 0x119 7200x9 stale
    promql_expr_test:
      - {eval_time: 119m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})'}
      - eval_time: 134m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ArenafsMemberFenced"}', value: 1}
          - {labels: '{alertname="ArenafsCloseFailed"}', value: 1}
      - eval_time: 152m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsCloseFailed"}', value: 1}]
      - {eval_time: 181m, expr: *firing}

  - name: findings and space follow the surviving replica
    interval: 1m
    input_series:
      - {series: 'arenafs_findings{volume="v", name="a"}', values: 0x4 2x4 stale}
      - {series: 'arenafs_findings{volume="v", name="b"}', values: 0x4 2x14 0x20}
      - {series: 'arenafs_capacity_bytes{volume="v", name="b"}', values: 100x40}
      - {series: 'arenafs_free_bytes{volume="v", name="b"}', values: 10x9 9x9 1x9 50x10}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing}
      - eval_time: 14m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsDataDamaged"}', value: 1}]
      - eval_time: 25m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ArenafsSpaceLow"}', value: 1}
          - {labels: '{alertname="ArenafsSpaceExhausted"}', value: 1}
      - {eval_time: 31m, expr: *firing}

  - name: an election is no lost quorum, and the silence of every replica is
    interval: 1m
    input_series:
      - {series: 'arenafs_is_healthy{volume="v", role="metadata-server", name="a"}', values: 1x4 stale}
      - {series: 'arenafs_raft_is_leader{volume="v", role="metadata-server", name="a"}', values: 1x4 stale}
      - {series: 'arenafs_is_healthy{volume="v", role="metadata-server", name="b"}', values: 1x4 0 1x13 stale}
      - {series: 'arenafs_raft_is_leader{volume="v", role="metadata-server", name="b"}', values: 0x5 1x13 stale}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - {eval_time: 6m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsMetadataServerUnhealthy"}', value: 1}]
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ArenafsMetadataServerUnhealthy"}', value: 2}
          - {labels: '{alertname="ArenafsQuorumLost"}', value: 1}

  - name: a mount that leaves or restarts on another port is not down
    interval: 1m
    input_series:
      - {series: 'arenafs_is_healthy{volume="v", role="mount", name="left", instance="1"}', values: 1x4 stale}
      - {series: 'up{instance="1"}', values: 1x4 stale}
      - {series: 'arenafs_is_healthy{volume="v", role="mount", name="moved", instance="2"}', values: 1x4 stale}
      - {series: 'up{instance="2"}', values: 1x4 0x40}
      - {series: 'arenafs_is_healthy{volume="v", role="mount", name="moved", instance="3"}', values: _x5 1x40}
      - {series: 'arenafs_is_healthy{volume="v", role="mount", name="dead", instance="4"}', values: 1x9 stale}
      - {series: 'up{instance="4"}', values: 1x9 0x30}
      - {series: 'arenafs_is_healthy{volume="v", role="mount", name="suspended", instance="5"}', values: 1x9 0x30}
      - {series: 'arenafs_is_healthy{volume="v", role="block-server", name="closed"}', values: 1x9 0x30}
      - {series: 'arenafs_is_healthy{volume="v", role="scrubber", name="s"}', values: 1x9 stale}
    promql_expr_test:
      - {eval_time: 9m, expr: *firing}
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ArenafsMountUnhealthy"}', value: 2}
          - {labels: '{alertname="ArenafsBlockServerUnhealthy"}', value: 1}
          - {labels: '{alertname="ArenafsScrubberUnhealthy"}', value: 1}

  - name: a pass is overdue 7 days after it was due, or after the start of the first
    interval: 5m
    # The negative values move the due times back, to 7 days before hours 1 and 3.
    input_series:
      - {series: 'arenafs_scrub_pass_end_timestamp_seconds{volume="stuck"}', values: 60x60}
      - {series: 'arenafs_scrub_pass_start_timestamp_seconds{volume="stuck"}', values: 0+300x60}
      - {series: 'arenafs_scrub_interval_seconds{volume="stuck"}', values: -594060x60}
      - {series: 'arenafs_scrub_pass_end_timestamp_seconds{volume="first"}', values: 0x60}
      - {series: 'arenafs_scrub_pass_start_timestamp_seconds{volume="first"}', values: -601200x60}
      - {series: 'arenafs_scrub_interval_seconds{volume="first"}', values: 600x60}
    promql_expr_test:
      - {eval_time: 1h55m, expr: *firing}
      - eval_time: 3h55m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsScrubOverdue"}', value: 1}]
      - eval_time: 4h5m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsScrubOverdue"}', value: 2}]

  - name: a backup is overdue after 26 hours
    interval: 5m
    input_series:
      - {series: 'arenafs_last_backup_timestamp_seconds{volume="stopped"}', values: -90000x60}
      - {series: 'arenafs_last_backup_timestamp_seconds{volume="current"}', values: 0+300x60}
    promql_expr_test:
      - {eval_time: 2h55m, expr: *firing}
      - eval_time: 3h5m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsBackupOverdue"}', value: 1}]

  - name: a server that has lost its LUN is slow without a mount that avoids it
    interval: 1m
    input_series:
      - {series: 'arenafs_block_lun_avoiding_mounts{volume="v", name="a", lun="0"}', values: 0x10}
      - {series: 'arenafs_block_lun_has_slow_storage{volume="v", name="a", lun="0"}', values: 1x10}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: [{labels: '{alertname="ArenafsBlockServerSlow"}', value: 1}]

  - name: a lasting load fires, and a burst does not
    interval: 1m
    input_series:
      - {series: 'arenafs_block_lun_is_saturated{volume="v", name="a", lun="0"}', values: 1x2 0x6 1x20}
      - {series: 'arenafs_block_lun_avoiding_mounts{volume="v", name="a", lun="0"}', values: 3 0x8 3x20}
    promql_expr_test:
      - {eval_time: 6m, expr: *firing}
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ArenafsBlockServerSlow"}', value: 1}
          - {labels: '{alertname="ArenafsBlockServerSaturated"}', value: 1}
