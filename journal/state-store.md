# The store of the applied state

## Problem

A replica must hold 9 million files, each with an extent, in at most 4 GiB, restart within 30 s, apply
a command in a few microseconds, and produce snapshots without stalling commands. The same code must
run in a deterministic, single-threaded simulation.

## Choice

The state is in memory, as plain structs in 17 ordered tables (`src/metadata/state.h`).

- **Snapshots are copy-on-write per row.** A cursor walks a table in key order. Before a key that it
  has not reached changes, the table saves the old row in that cursor. A cursor stops at the largest
  key that existed when it opened, so new inodes cost it nothing and cannot keep it from finishing.
- **Chunks are two Protobuf lists**, integers and strings, filled from each row's field list. A message
  per row would need a schema and two conversions per table. Each chunk carries the checksum of those
  before it, and the checksum of all chunks is the state digest.
- **Indexes are not stored.** The two large ones map an inode to its entries and an extent to its slices
  (24 bytes per element). They give the paths for a finding, and a directory's parent. A restore sorts
  and appends them.
- **One table serves lookup and listing.** Its key is (directory, cookie): 60 bits of the name's SipHash
  and 3 bits for collisions. A ninth name with the same keyed hash gets ENOSPC.
- **An arena has no row until its first grant**, so a 4 PiB volume costs what a small one does.

## Measurements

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
`table.h` names its internal template in one alias.

### A wrong guess

I expected the depth of the trees to dominate a random lookup, but wider nodes saved only a quarter. The
same lookup takes 0.8 µs with 1,000 files, so the cost is memory latency in five tree searches (parent,
entry, inode, slices, extent). Asking glibc for huge pages (`glibc.malloc.hugetlb=1`) gave 8.3 µs against
9.6 µs at 1 million files in one pair of runs, and slower mutations, so it is not used. Indexing inodes
directly by id and keeping a file's first extent in its inode would remove three or four of the searches.

## Options that were not built

- **RocksDB.** The comparison is still open. By extrapolation, 100 million files take 35 GiB in memory.
- **`fork()` for snapshots.** It cannot run in the simulation.
- **A digest updated by every command.** It would be available at any index, but it taxes every mutation
  and misses a row that is damaged in memory.
- **`check_invariants()` during a restore.** It would triple the restart time, and a defect that reached
  every replica's snapshot would keep all of them from starting. A restore checks the version, the
  checksum chain, the key order and the range of each field.

## Known costs

- Truncating a file or punching a hole erases all affected slices in one command. Only reclaim is split.
- Rebuilding the indexes is one blocking call, and a replica that restores while it still holds its old
  state needs memory for both.
