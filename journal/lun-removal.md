# Removing a LUN

**Problem.** An array could be added and never retired. Its extents belong to live files, to snapshots and to the trash, and mounts cache their addresses.

## What moves

| Option | Verdict |
|---|---|
| Rewrite each file through the compactor | Rejected without a build. It skips shared extents and everything that a snapshot holds, and would duplicate the data of clones |
| Copy each extent whole, and change the address in all its slices | **Built.** Sharing survives, and no slice is split, so the saved slices of snapshots keep their keys. The cost: the target needs a free range of the extent's length, at most 16 MiB |
| A table from old to new addresses | Rejected. Every read would pay for it for ever |

The command changes rows with the snapshots' observers off. With them on, the move would save the old slice, and the snapshot would keep the old extent.

## Who moves

The command joins as a mount, as `snapshot restore` does, so it needs no new privilege, and the fences cover it. The only durable state is `is_draining`,
so a repeated command simply lists what is left. The scrubber would survive the administrator's terminal, but has no allocator, and can be absent.

## Traps

- Revoking the grants of a draining LUN in the store would fail commits in flight. The leader sends the existing recall instead, and the last step waits.
- A commit of several steps continues in a stored extent, so such a file's extents wait.
- The cached map of a snapshot's file has no recall. A draining LUN gets no grant and no discard, so its old bytes stay right. After the removal, the array client
  fails a read of that LUN at once, and the reader fetches its map again. Before that rule, the read would have waited for the block server until `operation_timeout`.
- A server that still lists the LUN would register it as new. `removed_luns` refuses its uuid. The first version gave the message for a foreign LUN there, which advises `format --force`.
- A fence that waits for a dead LUN is confirmed by the removal.
