# N190: `quota set` stops the store

Found by an independent test, by a model, as the remainder of [the rename's bug](bug-unbounded-quota-rename.md).

**Symptom.** A new quota stopped every replica for about 1 s per million hard-linked files.

**Cause.** One command counted the names of each such file below the directory.

**Fix.** If the count exceeds 65,536 rows, the leader first proposes `prepare_quota` commands. Each counts the next files into the index, where nothing reads them yet. A link, rename, removal or write marks its file for a recount.
A directory that enters or leaves marks its files, or restarts the count if they exceed a step. `SetQuota` then counts what remains.

The counts are a function of the tables, and no result depends on how far a preparation has come. So it needs no snapshot format and no rule. The price is that a replica which loads a snapshot between the steps counts the rest in one command, by itself.
A preparation without a step for 60 s is dropped.

**Tests.** `quota_set_counts_links_in_one_command`, `BudgetTest`, and `QuotaPreparationTest`, which changes the tree between the steps and compares with a recount.

**Cost.** The steps visit all hard-linked files of the volume. Repeated moves of a directory with over 65,536 rows across the new quota's boundary delay `quota set` for as long as they last.

## The rename

It still gives EXDEV beyond 2^20 rows (`rename_of_many_hard_links_gives_exdev`). A preparation of the counts that each crossed quota would have after the move was designed, and not built:

- The refusal must be equal on all replicas, so it cannot depend on a preparation that snapshots omit. Without a refusal, any user can invalidate the preparation with a second rename just before the first, which restores the stall.
- So the preparation would have to be stored, with a new snapshot format, and repeated for each crossed quota.
- The caller's kernel holds its lock of all renames between directories meanwhile, and `operation_timeout` ends the wait. Some size would therefore still need EXDEV.
