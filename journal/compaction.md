# Compaction

## Problem

Every commit adds an extent of at least 4 KiB and a slice. A log that gets a line per second takes 86,400 of
each per day. An overwrite frees an old extent only when nothing references it, so one surviving block keeps
16 MiB.

## Options

Only the last was built, so the others have no measurements.

| Option | Objection |
|---|---|
| Rewrite through the file's own write log, under its write lease | The simplest, but `close` and handovers wait for it, and its ENOSPC would fail the program's handles |
| The scrubber rewrites, and commits if the file's data version is unchanged | This was the first protocol. A file that keeps being appended to never compacts, and a pass takes days |
| The writer rewrites in the background, and the commit names the slices that it replaces (chosen) | A range that is overwritten faster than it can be copied waits until it is quiet |

The compactor reads the planned slices' extents directly, not through the file. Reading through the file could
return bytes of an intermediate version, if `copy_file_range` later restored the same slices.

## Policy

The leader plans, because only it knows how much of an extent other files use. Summing an extent's slices at
plan time could visit 16 million rows for a file of random 4 KiB writes, so each extent keeps that sum. It fits
in the row's padding.

- A run is rewritten only if that copies at most 64 KiB per slice removed. That bounds the amplification of
  4 KiB writes to about 16, and leaves at most about one slice per 64 KiB.
- An extent is vacated only when more than half is unused, so each byte copied frees more than one.

## What the cluster tests changed

The first version refused a whole commit if one replaced slice had changed, and planned without regard to sharing
or free space. `tests/space` ran against both versions, on a heavily loaded machine with the array on a disk.

| Case | First version | Now | Change |
|---|---|---|---|
| A 32 MiB file gets 128 MiB of random 4 KiB overwrites; space at the last write, in three runs | 4.5, 4.9 and 5.3 times its size, which is also the peak | 3.0, 3.0 and 3.1 times, after peaks of 4.1 to 5.1 | The commit skips changed slices and applies the rest |
| Two copies of a 32 MiB file; 2 MiB of one is overwritten at random, and the other is truncated | 64 MiB | 34 MiB | Shared extents are never rewritten |
| 4 MiB are free, and an extent has 5 MiB of remains | The array became full | No space is lost | A plan takes at most half of the free space; below 5% free, only extents that it frees |
| A log of 200 records, one of them damaged | 800 KiB | At most 180 KiB | An unreadable part is omitted, and no longer ends the rewrite |
| A truncation leaves 6 bytes of a 4 MiB extent, 1 GiB before the new end | 4 MiB | 4 KiB | The store reports where a mostly unused extent is still mapped |

- Continuous overwrites still outrun the compactor for a while. The probable cause is that a 4 KiB slice costs a
  read of its 64 KiB checksum block. Reading in extent order was not tried.
- Committing a rewrite only when all of it is durable would also protect a nearly full array. It was rejected:
  the rewrite would hold its grants while it waits for more, and two of them could wait for each other.
- Examining the whole file after each overwrite would also find distant remains, but costs a query per 4,096
  slices every time.
- A file that shares its extents keeps one slice per overwrite. That is the price of never unsharing.

Filling needed no change. File data reached 99.9% of the capacity with 16 mounts on 8 GiB, and in each of ten
cycles on 2 GiB in which a third of the files survived.
