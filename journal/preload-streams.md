# stdio with the preload library

**Problem.** 0.7.0 [stopped serving](bug-library-splits-calls.md) every call that uses the offset of an open file, and `studio-farm` with the library fell from 58 to 37 frames/s.
The counts show why: libc transfers 8 KiB at a time whatever `st_blksize` says, calls `fstat` to allocate that buffer, reads at each seek, and reads again to find the end of a file.

## Options (reasoned)

| Option | Outcome |
|---|---|
| Serve `fread` from shared blocks, and claim the range with one relative `lseek` | Rejected. Beside another user of the offset it passes the end of the file, and beside `dup2` it moves another file's offset |
| Keep the offset in the stream, and set the kernel's at `fflush` and `fclose` | Rejected. The same race, and a child would inherit a wrong offset |
| Pin the file with a duplicate of the descriptor | Rejected. Closing it releases the process's record locks |
| Read through the page cache | Rejected. Each `read` then needs a GETATTR to check the lease, and each file a page lease |
| A buffer of 256 KiB from `fopen` on | Rejected. libc fills the whole buffer at each seek, and logs would lag by that much |
| **Leave each transfer to the kernel, and change only the sizes** | Chosen. No call is split, so the bugs of the served calls cannot return |

A short `readv` counts as the end of the file only if the offset then equals the kernel's size of a regular file. That excludes an error in the second part of a call, and a pipe that `dup2` has put there.
libc reads again after the end of a file only for a call that exceeds its buffer, and programs that follow a file rely on either half of that rule. So the buffer returns to 8 KiB at the end, and libc gets those calls.

## Gain

Requests per operation, on 2 mounts. They include the publications.

| With the library | Before | After |
|---|--:|--:|
| `studio-job-start`: READ | 260 | 138 |
| `studio-job-start`: GETATTR | 478 | 395 |
| `studio-farm`: READ | 1,053 | 343 |
| `studio-farm`: WRITE | 1,970 | 181 |

With this change alone, on 32 cores with Linux 6.18 and the array on tmpfs, in two alternating runs of 2 s:

| With the library | 0.6.0 | This change |
|---|--:|--:|
| `studio-farm`, frames/s | 47.9; 49.8 | 46.3; 52.7 |
| `studio-job-start`, jobs/s | 170; 156 | 154; 111 |

The job start also needed [cheaper requests](reply-threads-for-all-callers.md).

## Cost

- A program that crashes loses up to 256 KiB of unflushed bulk output instead of 8 KiB, and a sequential reader sees bytes that were read up to 256 KiB earlier.
- A sequential reader copies most bytes once more.
- `getc`, `fgets` and iostreams gain nothing, nor do `read` and `write`.

**Wrong guess.** The first version sometimes left a stream to libc. The library skips the check of a descriptor number after failed checks, and only some opens reset that count. A stream's first transfer now always checks.
