# A commit ended in the middle of a write (N370)

Found by an independent test of the client, by a model: in one long history on a volume with fragmented free space, another mount read a prefix of one write.

**Cause.** Each extent was committed as soon as it and the earlier ones were durable, and an extent ended wherever its space did. That needed no fragmentation:
an extent also ended at 16 MiB, and up to 1 MiB after a seal. Stripes of 1 MiB would have split most large writes.

**Fix.** `LogUploader` commits groups of extents. A group ends at a seal, or at the last end of a write within 16 MiB, and the extent is cut there.

**Withdrawn attempt.** The cut also needed a recall of the grants, so that a slow store alone could not split a write. But the simulation showed no split without that condition either,
in 24 combinations of latencies up to 200 ms and of one or two servers, and a full array recalls the grants anyway.

## Open

`writes/full_array_commits_part_of_write` shows the rest. An arena has one grant at a time, and a commit needs the grants of its extents open, so a write that needs two grants of one arena cannot be one commit.
Uncommitted extents keep their grants open, and count as unused space. So a mount that has waited 0.2 s for a grant commits what it has:
otherwise a full array could never answer ENOSPC, and members that take turns with one arena would wait for each other. Dropping the partial write instead
does not help when the grant is shorter than the write.

**Tests.** `StripingTest.WriteThatNeedsSeveralGrantsIsCommittedWhole` and `CommitsOfStripesEndAtEndsOfWrites`. Both fail if each extent ends a group.
