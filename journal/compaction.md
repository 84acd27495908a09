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
