# The store of the applied state

## Problem

A replica must hold 9 million files, each with an extent, in at most 4 GiB, restart within 30 s, apply
a command in a few microseconds, and produce snapshots without stalling commands. The same code must
run in a deterministic, single-threaded simulation.

## Choice

The state is in memory, as plain structs in ordered tables (`src/metadata/state.h`). RocksDB was
[measured and rejected](#rocksdb).

- **A table is a B+ tree whose leaves are 4 KiB pages** (`paged_map.h`), in a pool of huge pages. An
  `absl::btree_map` of separator keys finds the page.
- **Snapshots are copy-on-write per row.** A cursor walks a table in key order. Before a key that it
  has not reached changes, the table saves the old row in that cursor. A cursor stops at the largest
  key that existed when it opened, so new inodes cost it nothing and cannot keep it from finishing.
- **Chunks are two Protobuf lists**, integers and strings, filled from each row's field list. A message
  per row would need a schema and two conversions per table. Each chunk carries the checksum of those
  before it, and the checksum of all chunks is the state digest.
- **The two large indexes are stored**: from an inode to its entries, and from an extent to its slices. They give
  the paths for a finding, and a directory's parent. A restore builds the small indexes row by row.
- **One table serves lookup and listing.** Its key is (directory, cookie): 60 bits of the name's SipHash
  and 3 bits for collisions. A ninth name with the same keyed hash gets ENOSPC.
- **An arena has no row until its first grant**, so a 4 PiB volume costs what a small one does.

## The first version: `absl::btree_map`

`build/release/metadata_benchmark --files N`: one thread, 120 members, 16 LUNs with 4 PiB in all, 1,000
files per directory, 28-byte names and one 12 MiB extent per file. It has no log, disk or network. The
32-core virtual machine was shared with compilers, so the times are noisy. Each column is one run.

| | 1 million files | 9 million files |
|---|---|---|
| Resident memory | 359 MiB | 3,181 MiB (370 bytes per file) |
| Create; commit | 3.7; 4.5 µs | 2.6; 3.1 µs |
| Acquire a grant | 8.5 µs | 6.5 µs |
| Uniformly random lookup, with attributes and extent map | 10.7 µs | 12.3 µs |
| Snapshot: size; time to encode; longest chunk | 140 MiB; 0.4 s; 5.6 ms | 1,296 MiB; 2.7 s; 5.1 ms |
| Restore: chunks; indexes | 1.1; 0.5 s | 3.9; 2.8 s |
| `check_invariants()` | 2.0 s | 16.7 s |

The load average reached 108 during these runs. An earlier run of 1 million files, at a lower load,
took 2.4 µs per create and 2.9 µs per commit.

### Node size

`absl::btree_map` aims for 256-byte nodes, which hold four inodes or entries. Three builds ran at
overlapping times, once each, with 9 million files:

| Node size | Memory | Random lookup | Encode | Restore | `check_invariants()` |
|---|---|---|---|---|---|
| 256 bytes | 3,467 MiB | 19.4 µs | 7.8 s | 17.5 s | 25.7 s |
| 1,024 bytes | 3,238 MiB | 16.2 µs | 4.6 s | 10.7 s | 17.9 s |
| 2,048 bytes (chosen) | 3,183 MiB | 14.1 µs | 2.9 s | 7.3 s | 15.8 s |

Create and commit stayed between 2.7 and 3.5 µs. Abseil has no public parameter for the node size, so
this needed its internal template.

### A wrong guess

I expected the depth of the trees to dominate a random lookup, but wider nodes saved only a quarter. The
same lookup takes 0.8 µs with 1,000 files, so the cost is memory latency in five tree searches (parent,
entry, inode, slices, extent). Asking glibc for huge pages (`glibc.malloc.hugetlb=1`) gave 8.3 µs against
9.6 µs at 1 million files in one pair of runs, and slower mutations, so it is not used. Indexing inodes
directly by id and keeping a file's first extent in its inode would remove three or four of the searches.

## Pages instead of `absl::btree_map`

A dependent load from 2 GiB takes 600 ns on these virtual machines, and 350 ns with huge pages, so the number of
memory pages that a lookup touches decides its time. Abseil keeps rows in inner nodes too: 9 million inodes made a
tree of five or six levels, most of them outside the cache. With rows only in the leaves, a search touches one node of
separators and one page. A lookup that finds its name also no longer reads the parent's inode.

One 8-core virtual machine, 9 million files, old and new alternately, three runs each. Median (range):

| | `absl::btree_map` | Pages |
|---|---|---|
| Resident memory | 3,263 MiB | 3,245 MiB |
| Uniformly random lookup | 11.8 µs (11.6 to 13.1) | 6.4 µs (6.3 to 7.0) |
| Lookup of an absent name | | 2.4 µs (2.2 to 2.6) |
| Lookup among 10,000 files | | 1.4 µs (1.2 to 1.6) |
| Create | 3.2 µs (3.1 to 4.4) | 2.9 µs (2.7 to 3.1) |
| Commit | 3.8 µs (3.5 to 4.8) | 3.0 µs (2.8 to 3.2) |
| Snapshot | 1,365 MiB | 1,615 MiB |
| Restore, into memory that was never touched | 23.6 s (22.2 to 27.0) | 13.8 s (13.0 to 14.8) |
| Longest blocking step of a restore | 6.6 s (6.5 to 7.8) | 19 ms (14 to 20) |

- The new benchmark also links jemalloc, as the server does, which may explain the faster create and commit.
- By itself, at 3 million files and with glibc's allocator, the container took a lookup from 9.6 to 6.3 µs in one pair
  of runs, and changed create and commit by less than the noise. The gain of the huge pages alone was not measured.
  Skipping the parent showed no gain above the noise.
- Huge pages have a cost under a hypervisor that backs memory on first touch: one fault takes 10 to 20 ms, once in
  about 5,000 new files.
- The aim of 1 µs per cold lookup is missed. It would allow three cache misses, and a lookup still searches four
  tables. Instead, the leader runs batches of lookups on several threads.
- A full page gives rows to a neighbour before it splits. By calculation, splits alone would need 3.6 GiB.
- Storing the indexes adds 18% to a snapshot. Sorting them was the blocking step. Inserting them as the rows arrive was
  not built: it is a random insertion for each row.

## RocksDB

Commit `996463c` has a benchmark that runs the row operations of create, commit and lookup on both stores, and `249071b`
removes it. RocksDB 7.8 had a column family per table, no write-ahead log, no compression, Bloom filters, a 2 GiB block
cache and one write batch per command. Every search was a `Get`, although two of them would need the slower `Seek`. Same
machine, 9 million files, alternately, three runs each:

| | In memory | RocksDB |
|---|---|---|
| Create and commit | 3.2 µs (2.3 to 3.7) | 36 µs (32 to 42) |
| Uniformly random lookup | 6.6 µs (6.4 to 6.9) | 76 µs (50 to 88) |
| Lookup among 10,000 files | 1.3 µs (1.3 to 1.6) | 20 µs (19 to 23) |
| CPU time of the run | 34 s | 434 s |
| Resident memory | 3,236 MiB | 2,443 MiB, and 2.9 GiB of files, which were in the page cache |
| Snapshot | 3 s of encoding, in steps | 1.2 s for a checkpoint |

The row operations alone would limit RocksDB to 55,000 mutations/s on the applying thread, below the design target's
66,000. A row cache in front of it, which was not built, would help repeated lookups but not mutations. It would also not
run in the simulation. Its advantages are a restart without loading, and a state larger than memory; 100 million files
take 35 GiB, which an ordinary server has.

## Snapshots on running servers

- **One state at a time.** A replica used to load a leader's snapshot beside its old state, which is 6.4 GiB at 9 million
  files. It now stores the file, frees its state, and loads the file while its log already accepts entries. The load no
  longer overlaps the transfer, and a snapshot that cannot be loaded stops the replica instead of being refused.
- **More frequent.** A snapshot used to wait for as many bytes of log as its own size. That is 10 million commands, or
  30 s of replay by calculation. It now waits for a quarter.
- **Paced.** At full speed, a snapshot under 14,000 mutations/s cut their rate to 6,200/s, and the backlog reached 3.5 s.
  It now pauses for twice the time that each chunk took, and syncs every 1 MiB instead of 4. See [Sizing](../docs/sizing.md).
- **A wrong guess: smaller chunks.** Chunks of 128 KiB cut the longest encoding step from 5 to 2 ms, but each chunk
  costs a round trip. With 3 ms round trips a transfer took 95 s and `fsck` 261 s, so they are 512 KiB again.

## Margins at 9 million files

The leader had peaked at 4.1 GiB, a restart took 29 to 35 s, and one mutation took 266 ms. The limits are 4 GiB, 30 s and
100 ms. [Sizing](sizing-of-0.1.0-and-0.7.0.md#replicas-at-9-million-files) has the results; the old ones are from other machines of that type.

**Restart.** A profile had no single cause. Page faults were its largest item, at 8%, and the tree searches of the replay most
of the rest. A command costs about 6 µs and can take less than 100 bytes of log, so a quarter of the snapshot's size was
up to 4 million commands.

| Change | Its own effect |
|---|---|
| Eight threads decode chunks into finished pages, which one thread links in order | 11 s until the replica listens became 2.8 to 3.7 s |
| A snapshot is also due after one entry per 2 KiB of the last, which is 750,000 | 18 s of replay became 3 to 7 s. Under 14,000 mutations/s a replica writes 1.5 GB a minute |
| A snapshot stops pausing when it falls behind the log | A saturated leader's took 43 s. Under the old pacing, one on a busy shared machine was unfinished after 2 minutes |

One thread per table would have gained a factor of three at most, because inodes and entries are a third of the work each.
Each thread takes its pages from its own run of 2 MiB, so that the threads do not all fault on one huge page; the
alternative was not measured. More frequent snapshots would have shortened the log that a lagging follower needs, so that
length is now set apart. After a power loss under a saturated leader, catching up still took 19 s after 3.4 s of loading. It
was not profiled; a leader sends entries from its disk one batch at a time.

**Memory.** An entry's name is a pointer instead of a `std::string`. The state alone went from 3,245 to 2,988 MiB. The leader's
sessions add 0.3 to 0.5 GiB.

**Stalls.** A probe printed the time of every mutation above 40 ms, under 14,000 mutations/s.

| When | Longest | Cause and change |
|---|--:|---|
| 0.5 s before the leader's snapshot ended | 155 ms | The cursor of the retry records kept a key for each one added since the snapshot began, about 800,000, and skipped them in one step. It now forgets a key when its row is erased |
| 2 s after each of four snapshots of the leader | 49 to 113 ms | Replacing the old file freed 1.5 GB of page cache. Linux reports free pages to the hypervisor after 2 s, which fits but was not traced. Snapshots now leave the page cache as they are written and read, and the stall is gone. Loading then took 3.1 to 4.5 s |

I had expected the `rename` itself to delay the log's syncs. No stall coincided with it.

## Options that were not built

- **`fork()` for snapshots.** It cannot run in the simulation.
- **A digest updated by every command.** It would be available at any index, but it taxes every mutation
  and misses a row that is damaged in memory.
- **`check_invariants()` during a restore.** It would double the restart time, and a defect that reached
  every replica's snapshot would keep all of them from starting. A restore checks the version, the
  checksum chain, the key order and the range of each field.
- **A file's first extent in its inode.** It would save two of the four searches of a lookup, but gives every
  operation on slices a second case.
