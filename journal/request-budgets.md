# A budget for every request

Bounds had arrived one bug at a time, and snapshots reopened two of them. `BudgetTest` now asserts the visited rows and the growth of every kind of request.

## The test

`PagedMap` counts its searches and iterator steps in a thread-local variable. The test enumerates the nested `oneof` fields of `Command` and `MetadataRequest`, so a new kind fails until it has a budget or an exemption with a reason.
All requests must succeed, in order, on one state that has every extreme at once, because the earlier bugs were products of two counts:

| Count | In the state |
|---|---|
| Depth | 4,094, with 8 nested quotas, snapshot directories and trash policies |
| Links | 64,993 of one file in 1,000 directories, and 20,000 files with two |
| Slices | 65,536 in each of three files |
| Snapshots | 1,021 of one directory |
| Trash entries, open files of one member | 20,000 each |
| Lock holders | 9,999 on the file with the links |

It does not count steps in the derived indexes, or the leader's own tables. The slowest requests, in one run at a load average of 65:

| Request | Rows | Growth | ms |
|---|--:|--:|--:|
| Fence of 20,000 written files with 8 KiB paths | 148,000 | 84 MB | 169 |
| Rename of 20,000 linked files across 8 quotas | 351,000 | 4 kB | 155 |
| One step of a truncation under 8 snapshot directories | 1,182,000 | 6 MB | 130 |
| First change of the file with 64,993 links after 8 snapshots | 653,000 | 8 MB | 74 |

## What changed

Longer work ends at a budget, and a repetition of the same request resumes it. A command charges a `RowBudget` with counts that depend only on the tables. A page of a query uses a `PageBudget`, which reads the counter.
Commands cannot use the counter: any later optimization would change where a released log stops.

| Work | Before | Now |
|---|---|---|
| Erasure of slices | 32,768 times the snapshot directories | They share the 32,768, down to 256 each |
| Release of a fenced member | All its leases and locks | Steps of 65,536 rows, which the leader repeats |
| Fence | Written files times depth | `PathCache` visits each directory once |
| Reclaim under a quota | 1,024 files times depth | The depth is charged |
| Removal of a quota's directory | Its unlinked files times depth | One walk |
| A write to a file with links in many quotas | Quotas times depth | One walk |
| Pages of `snapshot diff` and `list`, `scrub findings`, `quota list` | Items times depth | A `PageBudget` |
| `quota set` | All hard links | [Steps](bug-unbounded-quota-set.md) |
| The check of the locks | Holders squared | [One sweep](bug-lock-check-is-quadratic.md) |

The first, second and fourth apply from `rules_version` 8 on. The others change no result.

With the counter, the index of heights and [shared pages](bug-state-outgrows-memory.md#the-freed-pages-of-a-table), `metadata_benchmark --files 2000000 --depth 7` gives these medians and ranges of three alternating runs on a busy machine:

| | 0.8.0 | With them |
|---|---|---|
| Create, µs | 3.20 (2.99 to 3.28) | 3.26 (3.10 to 3.34) |
| Commit, µs | 3.82 (3.59 to 3.99) | 3.89 (3.76 to 4.01) |
| Load of a snapshot's chunk, ms | 1.53 (1.25 to 1.62) | 1.51 (1.44 to 1.79) |
| Memory, MiB | 680 | 671 |

## Depth

| Option | Result |
|---|---|
| Work that is independent of depth | Not built. The totals would need a link-cut tree. Quotas, trash policies, snapshots and the roots that a directory has left each need their own nearest marked ancestor under renames, and a path needs its names anyway |
| A limit in `mkdir` alone | A rename stacks two chains, which is how a test reached 720,000 levels |
| A limit, with `directory_count` as a bound of the height | Refuses wide, shallow trees, or must scan them |
| A limit, with an index of heights (chosen) | Exact, with one search per rename |

The index counts each directory's subdirectories by height, so it has about one entry of 24 bytes per directory that has subdirectories. Snapshots omit it. An update stops at the first ancestor whose height stays.
The limit of 4,096 is twice what a path of `PATH_MAX` bytes reaches. A deeper tree of an earlier version loads, takes files, and can be removed or moved to the same or a lower depth. A restore from the trash ignores the limit.

## What has no budget

N395. `BudgetLimitTest` expects each to fail.

| Count | Cost | Why it stays |
|---|---|---|
| The written files of a fenced mount | About 7 rows and one event each | The fence must list every file that can have lost data. Steps need a cursor in the member's row, and so a new snapshot format. Without one, a lease that is revoked between two steps loses its event. The default `memory_limit` allows about 45,000 files |
| The directories above all links of one file | 3 rows each, several times per change, if a snapshot is older than the file | No test of ancestry takes constant time under renames. Saving the file for every snapshot directory instead would be correct, but copies up to 1 MB of links for each |
| The quotas and snapshot directories that cover one file | A commit's 8,192 new slices, or the inode, once for each | Only an administrator creates them. A step of a commit can end only where its data overwrites slices |

Two ways to bound the fence without new rules were examined, and not built. The rules fix what a logged `Fence` or `JoinMember` does, so the leader could only end the leases first, with one `RevokeWriteLease` each, which records the same kind of event.

- That delays the fence by one command per file, while the member can still acquire leases. A restarted mount's `JoinMember` would wait as long.
- Only the events of a single command may exceed the limit of 65,536. Separate commands would discard the oldest ones, so exactly the large lists would be incomplete.

Since 0.9.0, only the files that were written in about the last 6 s, or have uncommitted data, hold a lease and count.

## The scripts of G17 to G20 at ten times their size

One run each, on 32 cores that other jobs kept busy. Each cell has the script's size, then ten times that. CPU time and peak memory are those of the busiest replica, and include the set-up. No run had an election or a fence where its script checks that.

| Script | What grew | Run, s | CPU, s | MiB | The script's measurement |
|---|---|---|---|---|---|
| `snapshot_growth_aborts_replicas` | Files, and the metadata limit | 8, 80 | 1, 18 | 193, 1,053 | ENOSPC, and no abort |
| `snapshot_makes_truncation_stop_the_store` | Slices and links | 14, 130 | 2, 23 | 49, 82 | The truncation: 0.1, 1.3 s |
| `snapshot_read_of_fragmented_file_stops_store` | To 10 million slices | 23, 206 | 7, 98 | 220, 1,600 | The reads: 0.1, 0.1 s |
| `deep_tree_in_trash_stops_the_store` | Ten trees of 3,000 levels | 28, 306 | 7, 76 | 40, 68 | `trash list`: 0.1, 0.1 s |
| `rename_into_quota_stops_leader` | To 480,000 links | 73, 263 | 11, 55 | 46, 145 | Another mount's longest call: 0.01, 0.03 s |
| `shared_lock_holders_depose_leader` | To 4,000 threads. The holders are at their limit | 51, 51 | 16, 22 | 38, 58 | Another mount's longest write: 0.2, 0.1 s |
| `closing_deleted_files_deposes_leader` | To 480,000 files, with `memory_limit` at 2 GiB | 71, 285 | 21, 99 | 63, 393 | Growth during the closes: 0, 9 MiB |
| `idle_open_files_query_leader` | The same | 44, 209 | 7, 33 | 47, 233 | The idle leader: 0.02, 0.02 cores. The mount: 0.02, 0.20 |
| `concurrent_recalls_fence_mount` | To 20,000 files | 7, 50 | 2, 19 | 54, 165 | The loads: 2.8, 19.7 s, after [a fix](bug-recall-polls-grow-with-waiters.md) |

Two CPU times grew by more than twelve times: that of the snapshot's growth, whose first figure is rounded to 1 s, and that of the fragmented file, by 14 times. Neither was profiled.
