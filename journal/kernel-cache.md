# Kernel caching of names and attributes

## Problem

With zero timeouts and `default_permissions`, `stat` of a path with four components takes nine FUSE round
trips: a GETATTR for each directory's permission check, a LOOKUP per component, and the final GETATTR.

## Options

This is an analysis against `fs/fuse/dir.c`. Three unsafe variants were built and are measured below.

The kernel computes an expiry as `jiffies + timeout` in the calling task, after it wakes
(`fuse_change_entry_timeout`). If the whole node pauses between the reply and that wake-up, the entry is
valid for a full timeout after the pause. The daemon can invalidate it, but nothing makes the daemon run
before the caller's next system call. So every call needs one step that reaches the daemon.

| Variant | Round trips | What stays stale after a pause |
|---|---|---|
| Everything cached | 0 | Any name or attribute |
| Only the root's attributes uncached | 1 | Paths relative to a working directory or a descriptor |
| Directories cached; files and absent names uncached, with ESTALE after a lapse | 2 | `stat`, `access` and `chdir` of a directory |
| Entries uncached, attributes cached, so that each LOOKUP refreshes what the walk uses next | 4 | `stat(".")` and `fstat` of an `O_PATH` descriptor. The daemon is not told about either reference |
| Entries cached, attributes uncached | 5 | Nothing, but recalls need entry invalidation, which takes the parent's lock, or a new epoch, which drops every entry and detaches bind mounts |
| No `default_permissions`; the daemon checks in LOOKUP | 5 | Nothing, but the daemon must read groups and capabilities from `/proc` and evaluate ACLs itself |
| Nothing cached (chosen) | 9 | Nothing |

P2 rules out the first four as a default. The next two are safe and save less than half, at a high cost in
mechanism. Making a round trip cheap was tried instead, and gained little (`threading.md`).

## What path walks cost

Commit `8737799` selects an unsafe variant with `ARENAFS_UNSAFE_CACHE`, and `b64f698` removes them. They neither
check permissions in the daemon nor invalidate entries, so their gains are upper bounds for a safe design.
The machine and method are those of `baseline.md`: array on tmpfs, median (worst) of three alternating runs of 6 s.

| Variant | `farm` frames/s | p99 ms | CPU s/GB | `job-start` jobs/s | p99 ms | Stale results |
|---|--:|--:|--:|--:|--:|--:|
| Default | 75.0 (71.6) | 614 (672) | 4.52 (4.67) | 48.0 (45.9) | 853 (861) | 0 |
| `no-permissions`: no `default_permissions`, no ACL capability | 89.9 (84.9) | 534 (556) | 4.05 (4.18) | 87.9 (84.6) | 479 (498) | 0 |
| `directories`: the same, with 1 s entries for directories | 104 (99.2) | 460 (469) | 3.67 (3.88) | 338 (325) | 190 (206) | 0 |
| `everything`: `default_permissions`, with 1 s entries, absent names and attributes | 105 (99.6) | 465 (488) | 3.69 (3.95) | 1,006 (962) | 98 (106) | 95,486 |

- Cached directory entries give `farm` as much as caching everything does, 1.4 times, and give `job-start` 7 times.
- Path walks are therefore not the only limit of `farm`. With everything cached it has 1.4 times the frames/s of
  the best peer, against a goal of 5.
- `job-start` never renames or removes a directory that a reader has looked up, so the absence of stale results in
  `directories` does not show that the variant is safe.

## The most promising safe design

Without `default_permissions`, passing through a directory needs no request, while `stat`, `access`, `chdir`,
`open` and every mutation of it still send one. So directory entries can be cached, with attributes, files and
absent names uncached, and each call ends in a request that checks the lease: one or two round trips at any depth.
It needs:

- The whole permission model in the daemon, and caching only under directories that everyone may search.
- Entry invalidation before a recall is acknowledged, and ESTALE for the first request after a lapse, so that the
  kernel repeats the walk. `fstat` is not repeated, and `open(O_PATH)` sends no request: both need an answer.
- A replacement for `LookupTracker`, which assumes that a directory is looked up just before its removal.
