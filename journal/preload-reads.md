# Reads through the preload library

**Problem.** A `farm` frame reads about 34 MB. Through FUSE, each read costs a request, two wake-ups and the pinning of both buffers, also if the daemon has the data.
The default cache of 512 MiB held a small part of the 2 GiB of inputs.

| Question | Choice | Rejected |
|---|---|---|
| What is shared | Blocks of a file version, in one memfd per domain | A memfd per file would let the kernel decide who reads it, but each cold file would need new pages, which cost more than the copies. Extents are shared between files, and have bytes outside a file's slices |
| How blocks get there | A copy after the verification | Receiving into the shared memory would show unverified bytes, which can be another user's after the space was reused |
| Misses | An `ioctl` on the program's descriptor, for up to 4 MiB | A ring needs a futex round trip, which costs as much as a FUSE request, and its own proof of an open file |
| Invalidation | Only the file's entry, which has the version | Dropping blocks would make each recall visit them |
| Protection | A read-only descriptor of a memfd with mode 0 | `F_SEAL_FUTURE_WRITE` also forbids the daemon to punch holes, so no memory could move between domains |
| Replacement | A FIFO of 64 MiB for streams, and CLOCK for short reads and blocks that return | With one LRU, each frame that is read back evicts inputs, and takes new pages |
| Use counts | Processes write an epoch per slot, and the daemon copies them with `pread` | The first version cleared flags through a mapping. A process that punches holes could then delay the daemon's page faults (reasoned) |
| A reused device number | The entry's change time must equal the kernel's | A unique mount ID needs Linux 6.8 |
| stdio | Fill libc's own buffer, before each read of a block, line or character, and move it without a read in `fseek` | Replacing the stream's functions, which libc checks. `fscanf` and wide streams still use the kernel |

**Shared offsets.** `read` copies at the current offset, and then claims the range with a relative `lseek`. If that shows another caller, it reads the claimed range from the kernel instead.
No system call claims a range only up to the file's size, so a claim at the end is partly given back. That is wrong if the file grows in between. A process therefore stops serving `read` after its first race.

**Cache size.** A fixed share of the machine would not fit 1,000 mounts on one. Each mount therefore also takes at most an eighth of the available memory beyond a quarter of the total, and checks that each second.
Only the data cache grows, so the write budget and the timing of commits stay the same.

**Wrong guess.** `fread` after the end of a file was left to libc, which sends a READ for it. That was 7,312 requests in about 190 jobs of `studio-farm`.

## Gains

`farm` on 2 mounts of 4 threads, with the array and the log on tmpfs, for 4 s after a warm-up of 5 s. Three alternating rounds at a load average of 65 to 95 on 32 cores, so the rates are weak evidence.
An `RLIMIT_AS` turned the library's reads off.

| Each row adds to the previous | Frames | The mounts' CPU ms per frame | The program's | MB from the array per frame |
|---|--:|--:|--:|--:|
| `memory_limit = "512M"` | 156, 179, 152 | 44, 44, 46 | 11.7, 12.7, 12.3 | 28 |
| The cache sized by the machine | 158, 187, 161 | 39, 41, 42 | 11.1, 12.7, 12.3 | 21 to 22 |
| The library's metadata and writes | 222, 179, 192 | 32, 38, 34 | 11.4, 14.8, 12.7 | 21 to 22 |
| Its reads | 271, 272, 250 | 28, 29, 31 | 13.0, 13.9, 14.7 | 23 |

One stream read 2.7 GB/s without the library (one run), and 5.8 and 5.9 with it, on the same machine at a load average of about 35.

## Not built

- **Reads on the program's own socket.** In a profile of `farm` with the library on a busy machine, a frame took 75 CPU ms: mounts 34, block servers 20, the program 14, metadata 7.
  One of the two copies of cold data and the daemon's wake-ups would go, an estimated 11 ms. It needs capabilities and a second protocol on the block server, and readahead in the library.
- **Spliced READ replies.** A reply of 1 MiB needs a pipe above `pipe-max-size`. The development machine refuses that without `CAP_SYS_RESOURCE`, so the main case could not be tested.
- **Other copy loops.** From cold shared memory, `memcpy` gave 11.1 GB/s, and loops with prefetches or non-temporal stores 10.9. Into it: 9.1, 8.8 and 10.9.

A prefetch of 4 KiB ahead raised the keyed checksum of cold data from 7.9 to 13.6 GB/s in a loop of its own, and is in the code.
