# Copies and timers in the data path

## Problem

`stream` wrote 5.2 GB/s and read 11.7, where a relay with no metadata reached 18 and 26. In a profile of the write
and read phases, 25% of the samples were copies and checksums, 37% other work, and 37% idle time.

All figures are for 8 mounts of 4 threads on a 32-core EPYC virtual machine, with the array on a tmpfs unless stated.

## Each change by itself

One binary had a run-time switch for each change, and the switches alternated on one cluster. Each cell is the
`stream` write rate in GB/s of one run of 3 s. The machine ran nothing else, but its host was busy: the unchanged
configuration moved between 6.4 and 8.5, so only differences of more than 10% between neighbouring runs mean much.

| Configuration | Series 1 | Series 2 | Kept |
|---|--:|--:|---|
| All changes (first and last run of the series) | 7.3, 8.0 | 8.5, 6.4 | |
| Payloads copied into the socket, without `vmsplice` | 6.3 | 7.1 | `vmsplice` |
| Write requests of 512 KiB, as before | 6.9 | 7.6 | 1 MiB |
| Write requests of 256 KiB | 5.2 | 5.6 | |
| `pwrite` instead of the mapping | 7.5 | 7.9 | The mapping |
| A yield after every large frame, as before | 7.9 | 8.6 | No measurable gain; it saves a system call per frame |

None of these switches moved `farm` by more than its noise. Its time went to wake-ups and to tile reads; see
`threading.md` and `data-cache.md`.

**Pacing.** The largest surprise. Sockets switched from BBR to Reno after they had connected, and `ss` showed Reno.
Yet 2.4% of all samples were in `tcp_write_xmit` programming a timer, and in that timer's interrupt: a socket that
has started with BBR keeps its pacing. Reno is now selected before `connect` and `listen`. In single runs on a shared
machine, the write rate rose from 8.3 to between 10.0 and 11.1 GB/s.

**The write log adopts the request's buffer** if the write fills half of it, which covers about half of the bytes of
`farm` and all of `stream`. The removed copy had 1.7% of the samples.

**A pool of 1 MiB slots on huge pages** replaced jemalloc for those buffers. Page faults and `madvise` in the mounts
fell from 3.2% of the samples to less than 0.1%, though clearing huge pages takes 1 to 2% while the pool grows.
Adoption and the pool together cut the mounts' CPU time in `stream` from 1.54 to 1.08 s/GB, in one run each. An attempt
to measure them apart was lost in the noise of a shared machine. The pool returns a slot's memory after 4 to 8 idle seconds, and at once when small buffers
need the room, since jemalloc cannot reuse it.

**Writes to a tmpfs go through a mapping.** `pwrite` holds the inode's lock while the kernel allocates and clears
pages, and 7% of the samples of a first `farm` run spun on it. One file, 512 KiB writes, GB/s:

| | 1 thread | 4 threads | 4 threads, new pages |
|---|--:|--:|--:|
| `pwrite` | 12.3 | 17.0 | 10.3 |
| `process_vm_writev` into a mapping (kept) | 14.1 | 38.3 | 33.4 |
| `memcpy` into a mapping | 13.0 | 45.2 | 19.5 |
| Non-temporal stores | 11.3 | 38.8 | 25.6 |

`memcpy` would need a SIGBUS handler for a full or truncated file. `process_vm_writev` returns EFAULT, and `pwrite`
then names the cause.

**`vmsplice`** lends pages to the socket, which can still hold them after a call has timed out and its buffer has been
reused. That is safe only because the server verifies a write's checksums, so it is a mode that the caller selects.

**The last write of an extent also flushes**, if the others are acknowledged. A small file then takes one request to
the block server instead of two. This was not measured by itself.

## What failed

| Attempt | Result |
|---|---|
| `sync_file_range` after each write to a disk (`405f191`, removed by `f49427e`) | 2.8 and 3.4 GB/s with it, 3.3 and 3.6 without. One extent's flush already overlaps the next one's writes |
| Reading a reply's bytes into the CPU cache before the FUSE copy | No gain. The misses are on the caller's buffer, which another core owns |
| `SO_RCVLOWAT`, for one wake-up per payload | No gain |
| At most 2 to 4 MiB unacknowledged per file, to stay in the L3 cache | No gain |
| Two bulk connections per server instead of four | No difference |

The last four were a few lines each, and are not in the history.

**Wrong guess.** The inode lock was expected to explain the write rate. A local cluster has eight LUNs, not two, and
the lock matters mainly while pages are new.

**Not built.** Preferring freed arenas to new ones on other LUNs would save under 1% of the CPU time (clearing pages),
and would keep an added LUN idle. Receiving straight into the mapping would save one copy, but would write bytes before
they are verified. Readahead into the next frame of a sequence is not needed for `playback`, which drops no frame.

## What limits it now

In one comparison on a busy host, two runs each, before the reader threads of `threading.md`:

| GB/s | arenafs | Relay | Ratio |
|---|--:|--:|--:|
| Write | 5.9 | 8.9 | 67% |
| Read | 10.8 | 15.3 | 71% |
| One stream, write | 1.62 | 1.79 | 91% |
| One stream, read | 1.99 | 1.91 | 104% |

A written byte is copied three times and a read byte twice, which is one copy fewer than the relay for writes and the
same for reads. CPU seconds per GB while writing at 10.5 GB/s:

| Caller generates | FUSE copy | Checksum | Receive | Checksum | Copy to the LUN |
|--:|--:|--:|--:|--:|--:|
| 0.19 | 0.41 | 0.09 | 0.22 | 0.11 | 0.17 |

A checksum of data in the L2 cache costs 0.025, so these passes wait for memory and for other cores. Two causes are
likely. The relay reuses one buffer per stream, while a mount must keep every byte until it is committed, which is far
more than the caches hold. And the relay has a thread per stream, which tends to stay near its caller.

## Short extents under memory pressure

When the write budget was exhausted, every write sealed every open file. With an array that is slower than its
writers, that is the steady state: eight streams to a disk were cut into extents of 4 MB, with four times the
metadata. Now only the largest logs are sealed, until the unsealed ones hold half of the budget, which is enough for
progress. The same streams have extents of 14 MB.
