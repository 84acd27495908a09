# `lun remove` refuses for space that only the trash occupies (N450, open)

**Found by** an independent test, by a model. With 16 MiB of files and 144 MiB in the trash, half of a volume of 256 MiB could not be removed, although `df` showed the space as free.

**Cause.** `check_room` counts every extent. The purge already counts the data of draining LUNs, but the drain never starts.

**Attempt** (`50e2ccd1`, undone). The check subtracted the trash, and the drain then purged the entries that expire next until a tenth of the remaining LUNs was unused. That had two faults:

- The size of the trash is an estimate, which takes the slices of a file beyond the first 8,192 for unshared. An independent test of the fix, by a model, deleted a clone of such a file.
  The removal started although the live files did not fit, purged the whole trash, and failed. The exact size is known only to the leader, so a command cannot depend on it.
- With files as long as an arena, 2 of 12 runs found no free range. The purge counts bytes, whatever the lengths of their ranges.
  Purging until the extents fit was not built: another member's grants can hold the long ranges, and the purge would then be in vain too.

A refusal that `trash purge` ends is better than a trash that is lost for nothing. A fix needs a lower bound of the trash's size, which the leader could put into the command.

**Tests.** `luns/trash_blocks_lun_removal` and `luns/trash_fragments_lun_removal` are expected to fail. `luns/deleted_clone_admits_oversized_lun_removal` fails with the attempt.
