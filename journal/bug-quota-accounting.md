# A rename that lowered a quota's total gave EDQUOT (N33)

Found by an independent test of limits, by a model. With a limit of 1,200 bytes, replacing a file of 1,000 by one of 500 failed
if the replaced file had a hard link outside the quota.

## Cause and fix

No quota may refuse the charge that passes to the other link, so `transfer_charges` left out that whole transfer, with its credit.
From `rules_version` 1 on, it counts for each quota that loses the charge. The model of `random_test.cc` had the same rule, and
now compares the totals both before and after the charges pass on.

Tests: `quotas/rename_over_hard_link_false_edquot` and `ReplacedHardLinkIsCreditedOnlyIfItsChargeLeaves`.

## Unlinked files and hard links

Found by an independent test of suspected bugs, by a model: `quotas/quota_is_bypassed`.

A file that loses its last link, or is created with `O_TMPFILE`, is charged to the innermost directory with a quota until its
reclaim, in `Totals::unlinked_bytes`. Writes and copies get the room that is left beside those bytes. Limiting only the unlinked
files' own writes would not do: a program could fill the quota, unlink the file, keep it open and repeat.

`rm` must still free room at once. So before a mount refuses, it polls the leader until every file that was unlinked earlier is
reclaimed or known to be open (`wait_for_quota_reclaim`).

The first version then asked the store again. An independent test of this fix, by a model, got false EDQUOT beside jobs that kept
deleting files (`quotas/deleted_files_give_false_edquot`). The leader now reports the room beside the earlier files that are still open.
A copy, which the store checks itself, is repeated while it would fit that room.

A `link` or `rename` that brings a name into a quota without its charge is checked as if the charge followed. The charge itself
moves as before. `test_nested_inode_limits_renames_and_copies` and `HardLinkedFileIsChargedOnce` had asserted the bypass.

Tests: that script, `test_unlinked_files_take_room_only_while_they_are_open`, `NameEntersOnlyIfItsFileFits`,
`UnlinkedFileTakesRoomUntilItsReclaim` and the model of `random_test.cc`.

Cost: 16 bytes per directory, snapshot 5 and rules 2. A write at a full quota waits for the grace period of the deleted file,
which is 100 ms, or 2 s after a replacement.

## An open file that another mount moves into a quota

Its writer kept the old allowance until its next commit, and wrote 4.25 MiB under a limit of 1 MiB (`quotas/moved_open_file_exceeds_quota`).
After such a rename, the leader now asks for the release of the write leases of the moved file, or of those below a moved directory. The next write
gets the new allowance with its lease. The rename waits for that for up to 1 s, so a writer that stalls for longer can still overshoot by its uncommitted data.
A `link` into a quota does the same.

## Several hard links that each fit

The same test brought 8 MiB into a quota of 1 MiB by eight links, and then removed their outside names (`quotas/hard_links_exceed_quota`). A file
could also grow after its link. Each link had been checked, but took no room until the charge followed.

From `rules_version` 2 on, a quota limits the distinct inodes with a name in its subtree, so a removal never raises what it limits.
`quota_links.cc` keeps the difference from the charged totals in two indexes, which snapshots omit. They replace the check "as if the charge followed".
The model of `random_test.cc` now counts names, and needs no rule for a charge that passes on.

| Rejected option | Reason |
|---|---|
| Refusing the removal of the outside name | One user's link would stop another user's deletion |
| Reserving the bytes for each link | A file with two names in one quota would count twice |
| EXDEV for a link into another quota | It refuses links that fit, and a directory's rename can still bring them |

Tests: that script, `HardLinkTakesRoomOnceInEachQuota`, `DirectoryBringsItsHardLinksIntoAQuota` and `QuotasRefuseExactlyWhatTheModelDoes`.

Cost: a new quota, and a rename of a directory across a quota's boundary, visit the hard links below it. With 300,000 such files in 1,000 directories,
they took 226 ms and 296 to 341 ms in the state machine, and the rename of one of those directories 0.5 ms (one run, on a busy machine). Loading a snapshot
repeats the visit for each quota. A link in a full quota now also stops the file's growth through its other names.

**That cost is open as N190.** Each crossed quota repeats the work. A rename of 19,200 such files into 100 nested quotas took 1.4 s and deposed the leader (`quotas/quota_rename_deposes_leader`).
A prototype that counted in hash maps took 2.0 and 2.6 s, and was not kept (two concurrent runs each, on a busy machine). The result of the rename depends on the whole count, so a fix
must apply one command in several steps, or maintain the counts for every directory. Neither was built. The rename [now has a budget](bug-unbounded-quota-rename.md).
