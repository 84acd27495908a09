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
