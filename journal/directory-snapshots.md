# Snapshots of directories

## Problem

After an `rm -rf`, the only way back was to restore a backup of the whole store, which lost the newer files of every other shot.
Finding one night's changes needed a walk of the whole tree.

## Where the old versions live

The first three options were compared on paper, not built.

| Option | Why not |
|---|---|
| Copy the metadata | Time and 356 bytes per file and snapshot. Used only for clones |
| Copy-on-write pages of the tables | The leaves of `PagedMap` are linked, checkpoints would lose the sharing, and a snapshot would keep the scratch data of the whole volume |
| A birth and a death index in each row | About 50 bytes more for every file, and every live scan must skip dead rows |
| **Save a row before its first change** | Chosen. Live rows and queries are unchanged |

Three things differ from the first design, which had seven saved tables and a wrapper around each write.

- **Observers on the tables instead of calls in the commands.** A command that forgets the call corrupts a snapshot silently. With
  `Table::set_observer`, no present or future command can forget it. The one bypass is the restore of a backup, which edits every inode.
- **Three saved tables.** Links, extended attributes, the symbolic link target and the pending hole change only together with their inode, so they
  are saved with it. Entries and slices then share one key type, and one index serves pruning and diffs. The cost: the first change to a file copies all of its
  attributes and links.
- **A former root on every lost link**, also for a rename inside the root. Finding out whether the inode has left would need a second walk after the command.
  The extra row is harmless, and new files get none.

The walk to the roots is not cached. A file that is later than every snapshot skips it, which covers most of a render farm's writes. A file with links in
thousands of directories pays for all of them on each change.

## Diffs

The diff scans the snapshots from the newest to the oldest. Pruning moves rows only to older snapshots, so an ascending scan would miss the rows of
a snapshot that is deleted between two pages. A unit test prunes between all pages. The result is a set of paths, not a list of renames, so it can be
compared with two full copies, and `rsync` and the restore can use it unchanged. A moved directory therefore costs its whole size.

## On the mounts

A FUSE node id has no spare bits. Reserving ids in the store would take as many per snapshot as the volume has ever issued, which exhausts the
unused range after about 95 snapshots of an old volume. Each mount instead maps ranges of 2^18 ids on demand, in `MetadataClient`. The caches and all of `src/fuse`
see an ordinary tree, and needed only the errno of `kReadOnly`.

## Measured

`metadata_benchmark --files 200000 --snapshots`: the state grows by 245 bytes per deleted file of one extent that a snapshot keeps.

One run of `--files 9000000 --snapshots --no-restore` on 32 idle cores. These are times of the state machine, without the commit:

| Step | Mean | Longest |
|---|--:|--:|
| A new snapshot | 18 µs | 59 µs |
| A diff of 1,000 changes | 16 ms | 22 ms |
| One command of a deletion's pruning | 2.9 ms | 13 ms |
| A file's removal with 24 snapshots; without | 15 µs; 8 µs | 12 ms; 5 ms |

`farm` on one cluster with a tmpfs array, in alternating runs of 6 s. Without the trash: 83, 115 and 128 frames/s. With it, 23 snapshots of the root and a
schedule of one per second: 88, 129 and 130. The rise comes from the tmpfs, whose pages were still new, and it favours the second series. Only the last pair is near a steady state.

## What failed

- `arenafs quota set /show/.snapshots` would have changed `/show`, and `info` described the live file for a path below `.snapshots`. The store reports a version with the live
  inode's id, and the administrator's path walk ignored the snapshot id. Found by reading, after all tests had passed.
- A write directly after `snapshot delete` on a full array could get ENOSPC, because the allocator waited only for unlinked files. Also found by reading.
- The leader's compaction scan assumed that every extent has a live slice.
- More tables changed what the fuzzer mutates. It then produced a chunk with version 0, on which a replica refused to start instead of refilling its directory.
- The changed timing also left none of the 200 random seeds reaching the refusal of an abandoned mutation. A scripted scenario replaces that coverage check.
