# Six bugs in snapshots and the trash

Found by a model that had not written them, by reading the code and aiming shell scripts at real mounts. A random comparison with full copies
(`test_random_trees.py`, 9 seeds, 16,400 changes) found nothing in 0.6.0: every bug was in the commands or the accounting, and none in the saved rows.

| Symptom | Cause | Fix |
|---|---|---|
| After `cp a b; rm a b`, or a deletion under a snapshot that then expired, `df` showed the data as used and `fallocate` gave ENOSPC. `status` showed 0 bytes in the trash and 0 in snapshots | A file's exclusive bytes were computed once, at its reclaim | A scan on the leader; see below |
| A user who made a directory with the name of a deleted private one could read its files after `trash restore` | The restore merged by path | It compares each deleted ancestor with the directory that has its name |
| A repeated `trash restore --replace` put the new versions back, and reported success | The newest entry of a restored path is the file that the restore replaced | Those are skipped. `--undo` selects them |
| One path of over 4,096 bytes, or one file beyond a quota, stopped a whole restore | The first error ended it, and a truncated path sorts first | It continues |
| `snapshot restore --only typo` printed "Nothing differs" and exited with 0 | Only a path in the diff was checked | The path is looked up in the snapshot |
| `snapshot restore` could not return a file of more than its quota's remaining room | Both versions exist until the rename | Refused files are retried one at a time, the shrinking ones first, and the present version is removed if the result fits |

## The space of shared data

| Option | Result |
|---|---|
| Recompute the stored estimate when a snapshot or a copy goes | Needs new rules, so no rolling upgrade. Not built |
| An exact index, kept by table observers | A reclaim or a prune would visit all slices of its files, without a bound. Not built |
| **A scan on the leader, 1,024 rows per 25 ms** | Chosen. It is not replicated, skips files that shared nothing, and rests while the log does |

Its result lags by up to two scans, so `df` can be too high for that long after a purge or a restore of shared data. No decision to purge or to refuse a write uses it.

## `farm` in a steady state

`bench/snapshot_overhead.py`, 32 idle cores, a 48 GiB array on tmpfs, the log on a disk, 0.6.0. Seconds 26 to 40 of alternating runs. The protected runs have the trash,
which by then yields continuously, and a schedule of one snapshot per second that keeps 24 and holds 20 GB.

| | Frames/s | Slowest frame, ms |
|---|---|---|
| Unprotected | 141.3, 153.4, 154.1 | 388, 333, 331 |
| Protected | 153.3, 155.0, 154.4 | 361, 337, 335 |

The first run followed the build, and its host was busy. In the protected runs, `status` could not name 9 GB: the first bug above.
