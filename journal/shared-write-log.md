# Writes through shared memory

**Problem.** A WRITE request costs about 21 us for 4 KiB, nearly all in hand-offs between threads, and the kernel pins each page of a large one.
A stream has one request in flight, so its copy into the daemon never overlaps the program's own work.

## Options

| Option | Outcome |
|---|---|
| Join writes in the library's private memory | Rejected unbuilt: a killed program would lose completed writes, and other processes would not see them |
| Send to the array straight from the shared memory | Rejected unbuilt: a process could change bytes between their checksum and their transfer. That makes block servers refuse writes, retires grants, or stores an extent that the scrubber reports as damaged. The copy that prevents it is 2.5% of the CPU time of `farm` (perf, with reads still through FUSE) |
| A ring with a header per write | Replaced on paper by two buffers with a table of segments. Sequential writes then need no header, and the daemon copies whole MiBs |
| One memfd per file | Rejected unbuilt: 1,024 page faults per file in each of two processes. A log belongs to a process and moves between its files |
| Logs pooled per user | Rejected: an earlier process keeps its mapping, and could write to a file that it cannot open |

## Decisions

- **The writer delegates.** `FileWriter` checks lease, memory, space and quota for both buffers in advance, and revokes before any use of its state.
  Taking the writes therefore cannot fail or wait, and no request handler knows about logs.
- **The `ioctl` never waits for resources.** A refusal sends the write to the kernel, whose path has the timeouts, the errors and the kill detection.
- **A grant lasts 100 ms.** A daemon's death closes no buffer. After a remount with the same device number, a program could reopen the file and write
  into the dead log, and its `close` would succeed. A new mount therefore delays writable opens for its first 100 ms.
- **`write` takes its range with `lseek` before it publishes.** The other order lets two users of one open file overwrite each other. The price is a hole
  if the program is killed between the two steps. It is now [limited to private files](bug-library-shares-offset.md).
- **The kernel's size stays behind,** as after another mount's writes, which the mount already handles. The offset after an append does depend on it, so the
  library refreshes it when a program sets `O_APPEND`. `O_RDWR` is not served, because a page fault above that size would raise SIGBUS.
- **The process allocates and seals the memory.** The first version let the daemon fault pages in, and punch them out at the end. But a fault waits for a
  process's hole punching, and `fallocate` for the inode lock, which a process can hold during a `write` from a stalled page. This came from review, not from a test.
- **stdio.** libc calls `write` internally, so the wrappers of `fwrite`, `fflush` and `fseek` pass the stream's buffer themselves when libc would write it.

## Figures

Two mounts, tmpfs array and metadata log, one run each, on a machine with a load of about 30.

| | Plain | Library |
|---|--:|--:|
| 4 KiB `write` from Python, us | 21.3 | 3.3 |
| One stream, GB/s | 2.3 | 5.0 |
| `studio-farm`, frames/s (the library also serves its metadata calls) | 9.3 | 26.2 |

On 32 quiet cores (EPYC, Linux 6.18), with 8 mounts of 4 threads, and the array and the metadata log on tmpfs. Reads still went through FUSE. Each cell is the range of
three alternating runs of 3 s on one build, with temporary switches.

| | Plain | Library without the log | Library | Plain, 2 MiB block writes | Library, 2 MiB block writes |
|---|--:|--:|--:|--:|--:|
| `farm`, frames/s | 110 to 116 | 134 to 150 | 150 to 170 | 106 to 119 | 150 to 159 |
| `studio-farm`, frames/s | | 33 to 38 | 43 to 49 | | |
| One stream of 1 GiB, GB/s | 1.7 to 1.8 | | 2.7 to 3.0 | 1.8 to 2.1 | 2.8 to 3.3 |
| 32 streams, GB/s | 7.4 to 7.7 | | 5.8 to 6.8 | 7.5 to 7.9 | 6.5 to 6.7 |

By itself, the log gains 6 to 13% on `farm`, 22 to 40% on `studio-farm` and about 60% on one stream. The 5 GB/s above was for files of 171 MiB, and did not recur here.

## What did not work

- **32 saturating streams of 1 MiB writes lose 12 to 25%,** and the cause is not established. The guess was the second copy, which a WRITE of that size avoids. But
  sending 64 large writes to the kernel after each refused grant made eight `dd` processes slower on the busy machine (2.7 to 3.8 GB/s against 3.0 to 4.5), and raised the mounts'
  CPU time from 0.52 to 0.59 s/GB. It was not kept. The next suspect is that a refusal copies up to 2 MiB under the runtime's lock.
- **Block writes of 2 MiB** leave `farm` within its noise, so they stay at 1 MiB.
- **Small WRITE requests on the plain mount** have little to save in their handler. In a profile of 60,000 sequential writes of 4 KiB, the largest entries were all scheduling, polling and
  spinning. No handler function reached 1%, and the copies and checksums were about 5%.
