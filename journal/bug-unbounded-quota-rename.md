# N190: a rename across a quota stops the store

Found by an independent test, by a model. [The quota's accounting](bug-quota-accounting.md) has the first measurements.

**Symptom.** The rename of 19,200 hard-linked files into 100 nested quotas took 1.4 s on each replica, and deposed the leader.

**Cause.** A file takes room once in each quota that covers one of its names. So the rename counts the hard links below the directory, and updates one count per file and crossed quota, in one command.

**Fix.** From `rules_version` 7 on, the planning has a `RowBudget` of 2^20 rows. It changes nothing, so a rename that exhausts the budget just fails. It gives EXDEV, on which `mv` and `shutil.move` copy the tree
in small commands. The budget depends only on the tables, so the replicas agree.

| Alternative, compared by reasoning | Why not |
|---|---|
| Count in steps, under a cursor that concurrent links maintain | The rename is atomic, and its last step would still update one count per file |
| Update the counts after the rename, in steps | Until they end, every check of that quota is wrong or must wait, and so is the rename's own |
| Keep the counts for every directory | Each `link` would then cost a row per ancestor, also without any quota |

**Tests.** `quota_rename_deposes_leader`, which was an expected failure, and `RenameOverTheRowBudgetIsRefusedWithoutAChange`, which also replays the earlier rules.

**Cost.** In the state machine, 170,000 files with two names took 89 to 115 ms of CPU time, and the refusal of a million 160 to 163 ms (three runs each, on a busy machine).
A refused rename used to succeed after its stall, and is now a copy that is not atomic. It also fails for a directory of over a million entries without a hard link, if the volume has as many hard-linked files elsewhere.

An administrator's `quota set` makes the same count [in steps](bug-unbounded-quota-set.md).
