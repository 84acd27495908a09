# Prometheus alert rules. docs/monitoring.md describes them.
#
# Every replica exports the replicated state, and the rules aggregate by volume,
# so a change of the leader neither resolves nor repeats an alert. Events are
# detected by their time: a counter would seem to increase whenever a replica
# replays its log.
groups:
  - name: arenafs
    rules:
      - alert: ArenafsMemberFenced
        expr: >
          time() - max by (volume) (max_over_time(arenafs_last_fence_timestamp_seconds[15m])) < 15 * 60
        labels:
          severity: warning
        annotations:
          summary: A member of {{ $labels.volume }} was fenced in the last 15 minutes. "arenafs events" names it.
          runbook: docs/runbook.md#a-fenced-node

      - alert: ArenafsMountUnhealthy
        # A mount that left cleanly is no longer a target, so it has no `up`.
        expr: >
          count by (volume, name) (
            arenafs_is_healthy{role="mount"} == 0
            or (last_over_time(arenafs_is_healthy{role="mount"}[1d]) and on (job, instance) up == 0)
          ) unless on (volume, name) arenafs_is_healthy{role="mount"} == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The mount {{ $labels.name }} of {{ $labels.volume }} is down, or has no membership lease.
          runbook: docs/runbook.md#a-fenced-node

      - alert: ArenafsCloseFailed
        expr: >
          time() - max by (volume) (max_over_time(arenafs_last_failed_close_timestamp_seconds[1h])) < 3600
        labels:
          severity: critical
        annotations:
          summary: A file of {{ $labels.volume }} may lack writes of the last hour. "arenafs events" names it.
          runbook: docs/runbook.md#a-failed-close

      - alert: ArenafsDataDamaged
        expr: max by (volume) (last_over_time(arenafs_findings[2m])) > 0
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.volume }} has {{ $value }} findings. "arenafs scrub findings" lists them.'
          runbook: docs/runbook.md#a-finding

      - alert: ArenafsQuorumLost
        # Also fires when no replica answers. A leader that cannot commit is unhealthy.
        expr: >
          count by (volume) (last_over_time(arenafs_is_healthy{role="metadata-server"}[1d]))
          unless on (volume) (arenafs_raft_is_leader == 1 and arenafs_is_healthy == 1)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: The metadata store of {{ $labels.volume }} has no working leader, so all I/O fails.
          runbook: docs/runbook.md#lost-quorum

      - alert: ArenafsMetadataServerUnhealthy
        expr: >
          count by (volume, name) (last_over_time(arenafs_is_healthy{role="metadata-server"}[1d]))
          unless on (volume, name) arenafs_is_healthy{role="metadata-server"} == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The replica {{ $labels.name }} of {{ $labels.volume }} is down, is recovering or has no leader.
          runbook: docs/runbook.md#lost-quorum

      - alert: ArenafsBlockServerUnhealthy
        expr: >
          count by (volume, name) (last_over_time(arenafs_is_healthy{role="block-server"}[1d]))
          unless on (volume, name) arenafs_is_healthy{role="block-server"} == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The block server {{ $labels.name }} of {{ $labels.volume }} is down, or has a closed or failed LUN.
          runbook: docs/runbook.md#a-dead-block-server

      - alert: ArenafsBlockServerSlow
        expr: max by (volume, name) (arenafs_block_lun_avoiding_mounts) > 0 or max by (volume, name) (arenafs_block_lun_has_slow_storage) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: Writes avoid the slow block server {{ $labels.name }} of {{ $labels.volume }}.
          runbook: docs/runbook.md#a-slow-or-saturated-block-server

      - alert: ArenafsBlockServerSaturated
        expr: max by (volume, name) (avg_over_time(arenafs_block_lun_is_saturated[1m])) > 0.5
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Requests wait for the disks of the block server {{ $labels.name }} of {{ $labels.volume }}.
          runbook: docs/runbook.md#a-slow-or-saturated-block-server

      - record: volume:arenafs_free_space:ratio
        expr: >
          min by (volume) (last_over_time(arenafs_free_bytes[2m]) / last_over_time(arenafs_capacity_bytes[2m]))

      - alert: ArenafsSpaceLow
        expr: volume:arenafs_free_space:ratio < 0.1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: '{{ $value | humanizePercentage }} of {{ $labels.volume }} is free.'
          runbook: docs/runbook.md#a-full-disk

      - alert: ArenafsSpaceExhausted
        expr: volume:arenafs_free_space:ratio < 0.02
        labels:
          severity: critical
        annotations:
          summary: '{{ $value | humanizePercentage }} of {{ $labels.volume }} is free.'
          runbook: docs/runbook.md#a-full-disk

      - alert: ArenafsScrubOverdue
        # A pass is due one interval after the last one, and has 7 days to complete.
        # Before the first completion, the 7 days count from the start of the pass.
        expr: >
          time() - (
            max by (volume) (
              (last_over_time(arenafs_scrub_pass_end_timestamp_seconds[5m]) > 0)
              + last_over_time(arenafs_scrub_interval_seconds[5m])
            )
            or max by (volume) (last_over_time(arenafs_scrub_pass_start_timestamp_seconds[5m]))
          ) > 7 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: A scrub pass of {{ $labels.volume }} is 7 days overdue, or none has ever started.
          runbook: docs/runbook.md#an-overdue-scrub-pass

      - alert: ArenafsScrubberUnhealthy
        expr: >
          count by (volume) (last_over_time(arenafs_is_healthy{role="scrubber"}[1d]))
          unless on (volume) arenafs_is_healthy{role="scrubber"} == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: No scrubber of {{ $labels.volume }} is live.
          runbook: docs/runbook.md#an-overdue-scrub-pass

      - alert: ArenafsBackupOverdue
        expr: >
          time() - max by (volume) (max_over_time(arenafs_last_backup_timestamp_seconds[15m])) > 26 * 3600
        for: 2h
        labels:
          severity: warning
        annotations:
          summary: The metadata of {{ $labels.volume }} has no backup from the last 26 hours.
          runbook: docs/runbook.md#an-overdue-backup
