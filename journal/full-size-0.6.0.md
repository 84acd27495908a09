# Where the time goes at full size: 0.6.0 (2860cac) on separate machines

Measured by an independent test of the whole system, by a model.

**A. Where does the time go with 120 client machines?** Programs wait for the array, not for a CPU or a disk. Warm `farm` moves 13.3 GB/s, which is 42% of
plain TCP. Cold jobs wait for the two block servers that hold all packages, and for about 215 queries each. The last machines are the slowest ones.

**B. What breaks at and past the studio's peak?** No acknowledged data was lost, no byte was wrong, no call failed on a healthy machine, no live mount was
fenced and no process crashed. After a power loss of all machines the store needs 33 to 38 s, and the mounts give up after 30.
**25 GB/s was not reached**: the best 10 s had 15.8 GB/s.

## Layout

| Role | Machines | Cores, memory | Storage |
|---|--:|---|---|
| Metadata server | 3 | 8, 32 GiB | ext4. 9 million files, which share extents (`populate --extents shared`): 2.7 GiB of memory, snapshots of 1.3 GB |
| Block server | 96 | 2, 8 GiB | One buffered LUN file of 6.5 GiB on ext4, arenas of 64 MiB, no standby |
| Client | 120 | 2, 8 GiB | One mount, default settings |
| Library members, package publisher, scrubber | 2 | 8, 32 GiB | |

That is 221 virtual machines with Linux 7.3 and 472 cores. All runs took **263 core-hours**, of which 0.7 were a rehearsal on six machines.
The trash had its default, so the array was 90% full from the last `stream` run on. The scrubber ran only in the first fault run and at the end.

| Hardware, measured with all machines at once | |
|---|---|
| Plain TCP, 8 connections per client, 16 MiB in each direction in turn | **32 GB/s** in both directions together; 28 in a later run. A server: 0.09, 0.35 and 0.54 (least, median, most). A client: 0.11, 0.28 and 0.42 |
| Its CPU cost | 3.9 core-s/GB on a client and 3.7 on a server. The tunnel's process takes 45% of that |
| Round trip to the leader | 2.9 ms at best; a median of 3 to 12 ms under load |
| A block server's disk | 1.6 GB/s with `fdatasync` (median; the slowest 0.2); 0.4 ms for 4 KiB |
| CPU speed | Differs by a factor of 2.4 to 2.8 between machines |

**The hosts were shared.** The slowest quarter of the servers lost 30% of their CPU time to other guests (*steal*), the followers up to 55%, and the leader 1 to 56%, changing from run to run.
Each figure is one run. Plain runs came before those with the library, which therefore had warmer caches, except in the bursts.

## A. Where the time goes

- *Finished* is the time at which half, 90% and all of the 120 clients had finished. All start within 0.1 s of each other.
- A *limit* from bytes divides them by 32 GB/s. The disks allow five times as much.
- *Threads* gives the state of the programs' threads, sampled from `/proc/PID/task/TID/syscall` up to the 90% mark. Running includes waiting for a CPU.
- *CPU* is the busy share of all cores, and in parentheses the daemon's and the tunnel's part. *Link* is the share of that role's TCP rate. *Disk* is its busy time.
- Requests give the median and the 99th percentile in ms, from the mounts' histograms. *In the server* is the block servers' own time.

### Burst: all nodes start 4 cold jobs at once

The job processes of `studio-job-start`, on new mounts. All machines share one repository, in which another machine publishes two versions per second.

| | Plain | `arenafs run` |
|---|---|---|
| Took; limit (92 files in sequence, one round trip each) | **10.4 s**; 0.3 s | **10.2 s**; 0.3 s |
| Finished; tail | 7.4, 9.2, 10.4 s; 1.2 s | 8.8, 9.4, 10.2 s; 0.8 s |
| A job | 7,300; 10,200 | 8,400; 10,100 |
| Query; array read; in the server | 6.8; 47 — 29; 351 — under 0.1; 7 | 4.6; 24 — 42; 503 — under 0.1; 7 |
| Requests per job | 215 queries, 69 reads | 249 queries, 85 reads |
| Threads | Running 10%, file reads 48%, `open`, `stat` and listings 42% | Running 3%, file reads 77%, lookups 19% |
| Clients | CPU 28% (16, 3), link under 1% | CPU 15% (6, 2), link under 1% |
| Block servers | **Two serve every read**, and are 20% idle. Over all 96: CPU 7%, disk 1% | The same two, 14 and 23% idle |
| Leader | CPU 33% (17, 6), disk 2%, 11,000 queries/s | CPU 34% (17, 6), disk 1%, 12,600 queries/s |
| The last 12 | Slower machines: 34% steal against 3%, with equal work | 38% against 2% |
| Repeated with warm caches | 2.6, 3.7, 5.4 s | 1.2, 1.4, 2.0 s |
| Repeated cold, while the leader had 55% steal and a query took 36 ms | 20.5, 22.2, 23.9 s | 20.1, 20.7, 21.4 s |

### Burst: all nodes start cold render jobs at once

The job processes of `studio-farm` on that repository and on new mounts: 4 at a time, 8 frames per machine.

| | Plain | `arenafs run` |
|---|---|---|
| Took; limit (the programs' 64 GB, and the 0.3 s above) | **27.2 s**; 2.3 s | **25.8 s**; 2.3 s |
| Finished; tail | 17.1, 21.0, 27.2 s; 6.1 s | 17.0, 19.5, 25.8 s; 6.2 s |
| A job | 7,800; 16,200 | 7,700; 15,900 |
| Query; mutation | 4.9; 25 — 25; 86 | 5.3; 25 — 21; 51 |
| Array read; write | 13; 340 — 34; 712 | 16; 376 — 65; 865 |
| Threads | Running 10%, package reads 29%, lookups 19%, inputs 22%, frames 16% | Running 4%, package reads 47%, lookups 14%, inputs 17%, frames 17% |
| Clients | CPU 37% (19, 6), link 13% | CPU 27% (11, 6), link 13% |
| Block servers | CPU 16% (4, 5), link 11%, disk 2% | CPU 17% (4, 5), link 11%, disk 2% |
| Leader | CPU 34% (16, 6), disk 12% | CPU 33% (15, 6), disk 13% |
| The last 12 | Slower machines: 39% steal against 5%, with no more work. In the tail they read frames back (34%) and close them (18%) | 39% against 3%; 37% and 22% |

### `farm`, 4 threads per machine

The columns are in the order of the runs, on the same mounts. A frame is read back through the mount that wrote it.

| | Cold, closed loop of 20 s | 24 frames per machine | The same, `arenafs run` | Warm, closed loop of 12 s |
|---|---|---|---|---|
| Frames; array bytes | 1,843 (83/s); 106 GB | 2,880; 148 GB | 2,880; 137 GB | 3,894 (288/s); 194 GB |
| Took; limit (those bytes) | **27.2 s**; 3.3 s | **20.3 s**; 4.6 s | **17.2 s**; 4.3 s | **16.2 s**; 6.1 s |
| GB/s at the servers | 4.2 | 9.4 | 10.6 | 13.3 |
| `frames` finished; tail | 23.4, 25.7, 27.1 s; 1.4 s | 11.1, 15.9, 20.1 s; 4.2 s | 8.9, 13.0, 17.0 s; 4.0 s | 13.5, 14.8, 16.1 s; 1.3 s |
| `cleanup` took | 0.1, 0.1, 0.2 s | 0.1, 0.3, 0.4 s | 0.2, 0.3, 0.3 s | 0.3, 0.4, 0.4 s |
| A frame, on the median machine | 7,400; 18,500 | | | 1,430; 3,900 |
| Query; mutation | 7.2; 25 — 13; 46 | 5.0; 40 — 21; 84 | 7.1; 47 — 29; 93 | 5.0; 46 — 41; 102 |
| Array read; in the server | 16; 1,559 — under 0.1; 3 | 25; 805 — under 0.1; 6 | 44; 851 — under 0.1; 10 | 38; 740 — under 0.1; 9 |
| Array write; in the server | 68; 799 — 3; 115 | 103; 1,076 — 5; 307 | 125; 1,188 — 5; 357 | 114; 1,084 — 7; 335 |
| Threads: running | 1% | 4% | 4% | 4% |
| Textures; plate | **76%**; 5% | 14%; 16% | 4%; 11% | 5%; 16% |
| `write` and `fsync`; reading back | 7%; 6% | 29%; 27% | 72% together | 35%; 28% |
| Names and lookups | 4% | 8% | 8% | 11% |
| Clients | CPU 20% (6, 6), link 14% | CPU 41% (13, 13), link 41% | CPU 43% (13, 14), link 44% | CPU 42% (12, 13), link 44% |
| Block servers | CPU 18% (4, 6), link 13%, disk 2% | CPU 31% (8, 11), link 29%, disk 4% | CPU 35% (9, 12), link 33%, disk 4% | CPU 41% (11, 14), link 41%, disk 5% |
| Link of the server with the most read bytes | 43%, with 11% of all read requests | 66% | 55% | **99%** |
| Leader | CPU 24% (12, 4), disk 8% | CPU 28% (12, 5), disk 20% | CPU 28% (11, 5), disk 22% | CPU 28% (12, 5), disk 19% |
| The last 12: steal against the others | 16% against 5% | 40% against 7%, with 4% more bytes | 34% against 9%, with 2% more bytes | 32% against 8% |

With inputs of 256 MiB and the library's run first, 24 frames took 12.1, 15.6, 26.3 s plain and 11.5, 16.0, 22.6 s with the library. So the library shows no gain in `farm` here.
A warm client spends 7.0 core-s/GB and a server 5.9, against 3.9 and 3.7 for TCP.

### `studio-farm`, unchanged: 4 threads, closed loop of 15 s

Each machine's instance creates, republishes and removes its own packages. Times count from the common start.

| | Plain | `arenafs run` |
|---|---|---|
| `setup` finished; limit (107,000 mutations at the 42,000/s of `populate`) | 14.5, 17.1, 19.3 s; 2.5 s | 10.4, 12.3, 16.4 s; 2.5 s |
| `frames` finished | 32.4, 35.3, 39.4 s | 27.3, 30.8, 35.7 s |
| Its frames and bytes; median time; limit | 1,772 (100/s), 115 GB; 17.7 s; 3.6 s | 2,809 (165/s), 183 GB; 17.0 s; 5.7 s |
| `cleanup` finished; tail | 55.8, 59.7, 70.7 s; 11.0 s | 56.7, 61.5, 70.9 s; 9.4 s |
| Its median time; limit (about 750 removals in sequence, two round trips each) | 23.1 s; 4.4 s | 29.2 s; 4.4 s |
| A frame, on the median machine | 4,100; 7,500 | 2,500; 4,500 |
| Query; mutation | 4.9; 25 — 33; 99 | 4.8; 33 — 33; 96 |
| Array read; write | 5.5; 279 — 12; 500 | 5.8; 234 — 25; 619 |
| Threads in `setup`, and in `cleanup` | Mutations and `fsync` 96%; `unlink` and `rmdir` 83% | 96%; 83% |
| Threads in `frames`, the largest shares | Running 12%, textures 14%, `close` 10%, opening packages 9%, reading back 9%, the publisher's `fsync` 8%, plate 7% | Running 8%, `close` 20%, frames 13%, package reads 13%, the publisher's `fsync` 9% |
| Clients in `frames` | CPU 49% (24, 8) | CPU 46% (17, 11) |
| Block servers in `frames` | CPU 26% (7, 8), link 19%, disk 4% | CPU 33% (9, 11), link 27%, disk 6% |
| Leader in `frames` | CPU 52% (32, 7), disk 21% | CPU 47% (27, 7), disk 21% |
| The last 12 | Slower machines: 36% steal against 3%, with a third fewer bytes. They wait for removals | 35% against 3% |

### `stream`, 8 threads, rounds of 512 MiB per machine

| | Alone | With about 36,000 store operations/s for the first 16 s |
|---|---|---|
| The programs' bytes; took; limit | 273 GB; **27.1 s**; 8.5 s | 248 GB; **31.0 s**; 7.8 s |
| GB/s at the servers | 13.9 | 12.3 |
| Finished; tail | 17.2, 21.1, 27.1 s; 6.0 s | 19.2, 23.7, 31.0 s; 7.4 s |
| `write` took; `read` took | 9.9, 12.3, 16.0 s; 6.6, 9.3, 14.5 s | 12.7, 15.5, 17.7 s; 5.4, 7.4, 10.3 s |
| Mutation; array read; write | 53; 184 — 79; 1,007 — 166; 1,405 | 96; 366 — 74; 864 — 145; 1,485 |
| Threads | Running 2%, `write` and `fsync` 50%, `read` 36%, names 11% | 2%, 60%, 27%, 11% |
| Clients | CPU 37% (9, 14), link 52% | CPU 34% (8, 12), link 46% |
| Block servers | CPU 45% (12, 15), link 44%, disk 6% | CPU 40% (10, 13), link 38%, disk 6% |
| Leader | CPU 23% (9, 4), disk 23%, steal 37% | CPU 31% (18, 5), disk 18%, steal 25% |
| **Written again, without a fault** | 9%: mounts left a server 278 times | **25%**: 959 times |
| The last 12 | 29% steal against 9%. They wait for reads (87%) | 25% against 7% (93%) |

The earlier 19 GB/s had the array on tmpfs, other hosts and older builds. The difference was not isolated.

## B. What breaks

### Past the peak

No run had a failed call, a wrong byte, a stale result, an election or the fence of a live member.

| Load on 120 machines | Result |
|---|---|
| `farm` on partly cold mounts, with 36,500 store operations/s | 142 frames/s and 7.8 GB/s. A mount's mutation: 86; 201 ms. The library members' open loop queued, to a p99 of 2.4 s |
| `farm` with 32 threads, and for 25 s 89,000 store operations/s from 8,192 calls in flight | 15.8, 13.4 and 11.5 GB/s in the first three 10 s; 201 frames/s. **The slowest frame took 51 s**, and reads had a p99 of 3.9 s. Threads waited for plates (47%) and textures (26%). The busiest server's link was at 92%, the median at 26%. 9% was written again |
| `hot-directory`, 16 threads | 1,335 creates/s at a median of 1.4 s; a listing took 3 s. Threads were in `open(O_CREAT)` or `unlink` for 90% of the time. One mutation at a time per machine and directory explains it: 120 / (2 × 43 ms) = 1,390. That would also explain the 905/s of `journal/scale.md` |
| 3,840 cold jobs at once | 17.1, 22.2, 31.2 s. Two servers got all 128,000 reads, with a p99 of 2.9 s |
| All 120 mounts unmount and mount together, 7 times | At most 0.94 s in the one that was examined |

### Faults

Every client ran open-loop `farm --manifest`, `arenafs-history record` and a ledger program, which creates, replaces, appends to and deletes files and records each outcome. Half ran them under `arenafs run`.
The first run had about 7 GB/s and 26,000 to 33,000 store operations/s: 70% of the studio's operations and 28% of its bytes, which is 90% of what `farm` reached here beside such a store load.
A power loss drops the unsynced writes to LUNs and replica directories. The times are those of its operations on 80 machines that stayed up: 0.1 to 0.3 s each without a fault, and up to 2.5 s.

| Fault | Slowest operation | Otherwise |
|---|--:|---|
| The leader is partitioned for 12 s | 2.8 s | |
| One block server's disk: 20 operations/s and 5 MiB/s for 20 s | 3.7 s | 6.1 s on another client. The total rate did not change |
| One block server's link: 80 Mbit/s for 20 s | 2.2 s | The total rate did not change |
| One follower's link: 10 Mbit/s and 50 ms for 12 s | 1.5 s | |
| The leader is partitioned and loses power | 3.5 s | The partition itself took up to 2.4 s to apply. The median was 0.43 s without that replica, and 0.25 s afterwards. It caught up 22 s after its start |
| A block server with a witness is partitioned and loses power, for 15 s | 3.3 s | The witness was replaced |
| Eight block servers lose power for 6 s | 2.3 s | The total rate fell to 3.2 GB/s, and the backlog was gone 10 s after their start |
| 40 clients lose power for 15 s | 1.4 s; 4.6 s while they rejoin | Only those 40 were fenced, when they restarted |
| All 221 machines lose power, at 9.4 GB/s and 17,000 operations/s | | **A leader served 33 s after the restart. The mounts had exited at 30 s**, and the driver started them again |
| The same 17 s after that recovery, at 8.4 GB/s and 29,000 operations/s | | **38 s** |

| Checked from another machine afterwards | Count | Violations |
|---|--:|--:|
| The ledger: acknowledged operations; paths | 156,166; 87,307 | 0 |
| Its deleted files, restored from the trash and compared | 23,011 | 0 |
| Frames and deletions of the manifests | 9,262; 43,490 | 0 |
| Calls in 30 histories of 8 machines, with a clock uncertainty of 50 ms | 800,995 | 0 |
| `fsck` of 9.2 million inodes and three replicas (103 s); a scrub pass (122 s) | 597 GB | 0 |

110 further deleted files were not compared, because the driver's timeout of 40 s ended 10 of the `trash restore` commands.
Of the 445 fences, 284 were of restarted mounts, and 161 of library members and a scrubber whose processes had been killed.

## The three changes that would gain most

The gains are estimates from the shares above. None was built.

1. **Spread popular data over servers, and merge a mount's concurrent misses.** Two of 96 servers hold all packages, because one mount wrote them into its two grants.
   They serve all 33,000 reads of a cold burst, for which jobs wait 48 to 77% of the time. Both had 40 to 58% steal, which made it worse. Cold `farm` waits 76% of the time for texture tiles, and makes 83 frames/s instead of 288.
   In warm `farm` the server with the most read bytes is at 99% of its link, and the median at 37%. `ExtentReader::read` has no table of pending reads: on one machine, 16 concurrent readers of one cold file caused 16 array reads (3 of 3).
   Rotate small extents over more servers, stripe large ones, and use every path of a LUN for a hot extent. Expect up to half of a cold job start, and up to 3 times on cold frames.
2. **Give slow servers fewer writes, and do not send an extent twice.** In `stream`, the quarter of the servers with 32% steal got 70 MB/s each, and the quarter with 3% got 72.
   With the store loaded, and the array 90% full of trash, they got 79 and 63, and the slow quarter had 52% of the writes' service time. `choose_arena` ranks by open grants and used space, not by rate.
   A write takes 114 to 166 ms at the mount and 7 to 10 ms in the server, while the links are 41 to 44% used. Mounts then leave such servers, which resends 9 to 25% of the bytes.
   Writing and reading back are 63% of a warm frame. The limit is 2.3 times the present rate.
3. **Use fewer round trips to the store in sequence.** A cold job sends 215 to 249 queries. When a query's median rose from 7 to 36 ms, the burst's went from 7.4 to 20.5 s. A listing could bring the attributes,
   extent maps and small contents of its entries. A mutation takes 21 to 53 ms at about 1,000 per second, although a round trip takes 5 to 11 ms and the log write under 2. The followers' steal is the probable cause; it was not isolated.
   With one mutation at a time per directory and machine, that sets `setup`, `cleanup` and `hot-directory`.

## Not tested

- **The machines share no disk.** So there were no standbys, LUN failover, SCSI or NVMe fences, reads through a second path, or `direct_io`. The block servers' memory held most of their LUNs, so nearly no read reached a disk.
- A power loss did not change the boot id or tear a sector, so the rules for an earlier boot (K17, withheld arenas) did not run. Machines lost power within up to 7 s of each other, not at one instant.
- 25 GB/s, links without tunnels, 400 TB, and faults that overlap. Each fault ran once, and the total power loss twice.
- The `farm` reports of machines that lost power. Their manifests, histories and error counters were checked.
