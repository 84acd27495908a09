# No single rule said which space can take data

Found by independent tests of the client, by models. Only placement and `df` knew of draining LUNs, and the trash knew nothing of the LUNs that writers avoid.

| Symptom | Cause | Fix |
|---|---|---|
| After `lun remove` of a LUN on a full host, the trash kept nothing | The leader kept the LUN's last report | A report counts for 5 s, for its incarnation, and while the LUN is usable |
| An outage during a drain purged 34 to 38 of 200 entries at 1% usage | Draining LUNs counted as room, and arenas that never had a grant did not | `compute_usable_space` |
| A full array during a drain gave EIO after 60 s | An unsigned difference wrapped, so nothing was purged | The same, with saturating results |
| The newest entry went with the oldest, which freed half of the array | The purge was sized by a lower bound on what each entry frees | An upper bound, and another round if that was too little. It counts a file that awaits its reclaim without purging it, and finishes a partly purged file first |
| ENOSPC took up to 60 s beside deletions of empty files | It needed an empty trash | Entries from after the start of the shortage do not count: 0.16 to 0.34 s |
| With one slow server of four, writes fell from 78 to 6 to 11 MiB/s | The unused tenth collected on the slow server | See below: 58 to 60 of 74 MiB/s |
| Writes gave EIO while only a slow server had space | The mount waited for ENOSPC, which needs the slow LUNs to be full too | It uses them after 2 s |
| `lun remove` accepted the only running server's LUNs | It counted the room of dead ones | The command probes the servers, and the store leaves out what takes no writes |
| A snapshot's `replaced_bytes` omitted files in the trash | A slice is saved only at its purge | The leader's scan of shared data adds them |
| `lun remove --timeout 2s` took 60 s with a dead server, and did not name it | Each step of the mover had `operation_timeout` | It has the shorter one, and the error names the LUN and its server |

Compaction, placement and `df` use the same function. `df` had subtracted the withheld bytes of a draining LUN twice.

**A wrong guess.** The first version stopped at an entry that awaited its reclaim. Another independent test replaced a file five times a second under a shorter policy,
so such an entry was always first, and a writer stalled with 75% free. The purge now passes over it, and after a writer has waited 1 s it defers none.

## The reserve

| Option | Result |
|---|---|
| A tenth of each server, always | After `lun add`, the old servers are 90% full for days, and would lose entries on a half empty volume. Not built |
| Purge as much as before, but on the fullest servers first | A server that is full of live files would lose its newest entries while older ones stay elsewhere. Not built |
| **A tenth of the LUNs that a waiting writer does not avoid** | Chosen. It is the volume's rule with another set of LUNs, and purges nothing until a writer has been blocked for 1 s |

The set stays in force for 30 s after the last request that avoids those LUNs, because mounts return to a slow server every 15 s to 2 minutes, and can tell that it is slow only while the others take writes.

**Cost.** Rules version 6. A purge for such a writer takes up to a tenth of its LUNs at once, where it took one entry per 25 ms. `lun remove` waits 3 s for each block server that does not answer.

**Tests.** `extent_users_test.cc` checks each selected purge against the documented rule at the time when it applies. The cases are `space/slow_luns_unused_when_others_are_full`,
`luns/lun_remove_leaves_only_dead_luns`, `luns/lun_remove_ignores_timeout`, and in `trash/`: `young_entries_block_early_purge`, `removed_lun_disables_trash`, `outage_during_lun_removal_purges_trash`, `full_array_during_lun_removal_keeps_trash`,
`early_purge_takes_newest_entries`, `trash_delays_enospc_until_timeout`, `trash_leaves_space_only_on_slow_server`, `deleted_copies_do_not_count_as_free` and `deleted_snapshot_data_is_counted_nowhere`.
