# `lun remove` refused for space that only the trash occupied

**Found by** an independent test, by a model. With 16 MiB of files and 144 MiB in the trash, half of a volume of 256 MiB could not be removed, although `df` showed the space as free.

**Cause.** `check_room` counted every extent. The purge already counts the data of draining LUNs, but the drain never started.

**Fix.** From rules version 8, the check subtracts the trash. Once the drain starts, the entries that expire next are purged until a tenth of the remaining LUNs is unused.

**Cost.** A cancelled removal does not bring those entries back.

**What still counts as used.** Data that several deleted files share is measured only by the leader, so a command cannot depend on it. While a LUN takes no writes, the whole trash counts, because its purge may free only that LUN.
Both lead to a refusal, which `trash purge` ends.

**Test.** `luns/trash_blocks_lun_removal`.

## Open (N450)

That test first had files of 4 MiB in arenas of 4 MiB, and failed in 2 of 12 runs; the one whose output was kept had 6 extents that found no range. The purge stops at a tenth of unused bytes,
whatever the lengths of their ranges. That workload is now `luns/trash_fragments_lun_removal`, and the test of the fix has files of 256 KiB.
The command could purge until its extents fit. That was not built: another member's grants can hold the long ranges, and it would then purge the whole trash in vain. Its error now names the remedy.
