# A mount exceeds a small `memory_limit`

Found by an independent test of the client, by a model: about 70 MB with a limit of 32 MiB and 32 threads.

**Cause.** 15 MiB of that are the program's file. Writers alone stayed within the limit, at 29 MiB of anonymous memory. But the transfer pool kept 32 MiB of free slots beyond its share, whatever the limit.

**Fix.** That slack is a sixteenth of the limit, and unchanged from the default of 512 MiB on.

| Threads that write and read, 16 block servers | Growth before | After |
|--:|--:|--:|
| 4 | 30 and 32 MiB | 21 and 21 MiB |
| 8 | 35 and 35 MiB | 22 and 24 MiB |
| 32 | 54 MiB | 35 to 42 MiB |

**Test.** `ChunkCacheTest.FreeSlotsOfASmallLimitAreReturnedToTheKernel`.

**Cost.** More page faults under a small limit. That was not measured.

## Open

N430: a read in progress holds its data outside every share. `reads/concurrent_reads_exceed_memory_limit` shows it. With a limit of 128 MiB, 128 threads stayed within it.
One budget for those reads was rejected on paper, because the reads of a dead server would take all of it.
