# `format` changed LUNs before it failed on a replica's disk (N116)

Found by an independent test of suspected bugs, by a model.

**Symptom.** With a read-only replica disk, `format` wrote eight LUNs and failed. The retry needed `--force`.

**Cause.** The checks only read.

**Fix.** They also write and sync an unlinked file where each directory or LUN file will be, with the LUN's size, and query the size and the
read-only flag of a device.

**Test.** `commands/format_changes_luns_before_failing`. **Cost.** One `fdatasync` per target.

## A later LUN

An independent test of the tools, by a model, still made `format` change one LUN and fail on the next: a dangling symbolic link, or a file system with room for
the probe of 4 KiB and not for the reserved area. With `--force`, it formatted two hard links to one file.

**Fix.** The checks refuse a dangling link, compare inodes as well as paths, and add up what the format writes to each file system.
**Test.** `commands/format_fails_on_later_lun`. No cost.
