# No single rule said who needs an extent

Found by independent tests of the client, by models. Findings, compaction and the mover each had their own idea of who uses stored bytes.

| Symptom | Cause |
|---|---|
| After `lun remove --cancel`, a restore gave EIO for 13 of 80 unchanged files | A move freed blocks that backups name, and only the drain protected them |
| A pass and `fsck` were clean although a file in the trash, an open deleted file or its snapshot gave EIO | Findings were hidden for every inode without links |
| Damage in an overwritten part blocked `lun remove` for ever, or condemned the intact rest of the file | The mover needed the whole extent, and reported all of it |
| After `lun remove`, compaction duplicated data of snapshots: 50.4 MB became 62.4 MB | It compared the extent's commit index with the snapshot's, and a copy is new |

**Fix.** `metadata/extent_users.h` answers for all three.

- A slice is needed unless its inode is being erased and no snapshot reads it. The path of a deleted file starts with `(`, because a script that deletes or renders
  the listed paths would otherwise hit the intact file that has the name now.
- The mover reads a failed MiB block by block, writes zeros for the unreadable blocks, and lists them in its command. The state machine refuses it if a needed slice overlaps one.
  Only then does the mover report them.
- A snapshot needs an extent if it has a saved slice of it, or no saved version of the live slice. That is exact. Keeping the source's commit index was the first idea,
  but a block server recognizes an outdated copy of its LUN by the extents with the highest ones.
- A move raises a file's data version, which would let compaction free its other extents. The table `moved_files` keeps it unchanged for that purpose. The first version kept the data version instead.
  Another independent test showed that an open file then read the drained LUN through its cached map, and gave EIO when that server died.
- A restore reclaims the unlinked inodes of its backup, whose space can have been reused. Hiding their damage had been [the earlier fix](bug-fsck-reports-deleted-file.md).

| Protection of moved blocks | Result |
|---|---|
| A cancel moves the slices back | Damages the backups that were taken during the drain. Not built |
| The source extent keeps a reference | Exact, but every count of used bytes needs an exception, and the last step would erase millions of rows. Not built |
| The whole LUN stays closed until the next backup | A cancel would do nothing. Not built |
| **The arena gets no grant and no discard** | Chosen. The mover empties whole arenas in order, and the volume had room without the LUN |

An arena returns when a later backup has completed, and no earlier snapshot of the root has a name that ends in `.backup`.

**Cost.** Rules version 6 and snapshot version 9. A cancel can withhold as much as the LUN has, until then. A finding outlasts `rm` until the purge.
Only the leader can tell an open deleted file from one that awaits its reclaim, so while a finding exists, a scrub request waits up to 1 s for the pending reclaims.
A moved file that a backup has takes one more row until its next change.
The record of a backup at first carried no log index, which [returned an arena too early](bug-overlapping-backups.md).

**Tests.** `extent_users_test.cc` runs the trash, snapshots, compaction, removals and backups together, on a model of the array that loses each granted block at once.
The simulation's `BackupChecker` does the same for backups under faults. The cases are
`backup/cancelled_lun_removal_damages_backup`, `scrub/scrub_ignores_damage_in_trash`, `scrub/damage_in_open_deleted_file_is_not_reported`, `scrub/open_deleted_file_hides_snapshot_damage`,
`luns/open_file_reads_old_lun_after_move`, `luns/overwritten_damage_blocks_lun_removal`, `luns/lun_removal_condemns_intact_file` and `luns/lun_removal_duplicates_snapshot_data`.
