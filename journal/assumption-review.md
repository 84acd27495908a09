# Review of assumptions about the kernel and the libraries

A model that had written none of the code compared it with these sources:

- Debian's Linux 5.10.223, 6.1.197 and 6.12.124: functions of `fs/fuse/{file,inode,dir,dev}.c`, `mm/filemap.c`, `fs/splice.c`,
  `block/fops.c` and `block/ioctl.c`. Debian has no 5.14, so 5.10 and 6.1 bracket it.
- `linux/fuse.h` of Enterprise Linux 9.5.
- `lib/fuse_lowlevel.c` of libfuse 3.14.0 and 3.18.3, and `http.c` of Debian 12's libevent.
- The headers of Debian 12's ISA-L, libsodium, Protobuf, libevent and toml++.

## Mismatches

| Assumption | Fact | Fix and test |
|---|---|---|
| Shared mappings can wait for Linux 6.6 | Enterprise Linux 9.5 and Debian 12 lack the flag | `buffered-reads.md`; the `baseline` cases of `test_data_coherence.py` |
| A direct handle never reads pages, except for a mapping | `sendfile` did on Linux 7.3, and returned zeros during appends | The same; `test_read_during_resize.py` |
| A direct write updates local mappings | Not before 6.6 | `test_mapping_is_coherent_with_a_write_only_descriptor` |
| An invalidation waits for the writeback of its pages | 5.10 and 6.1 write back a copy, and regard the page as clean. On a real 6.1, two mounts that incremented a mapped counter under a lock reached 74, not 80. The restricted mode on 7.3 did not show it | An unlock opens and closes the file, which waits; `test_locks_order_stores_to_shared_mappings` on 6.1 |
| `munmap` waits for its page writes | Not on those kernels: on 5.10, another mount missed one page of 256, and had all 0.3 s later | No request reports `munmap`, so it is documented |
| `flock` keeps others off a block device | It covers one device node. `format --force` overwrote a device that was claimed as a mount claims it | `O_EXCL`; `test_format_refuses_a_device_that_the_kernel_has_claimed` |

## Confirmed in a source

| Subject | Assumption |
|---|---|
| INIT, libfuse 3.14 | It echoes `FUSE_INIT_EXT`, so the amended reply enables shared mappings on a new kernel. It never sends `PARALLEL_DIROPS`. 1 MiB requests are negotiated |
| INIT, libfuse 3.18 | It converts the 32-bit `want`. io_uring stays off without its option |
| Opcodes | libfuse answers an unknown one with ENOSYS |
| Permissions, 5.10 | With a zero timeout, each check sends GETATTR and forgets the ACLs |
| Close, 5.10 | `fuse_flush` writes dirty pages before FLUSH, and the kernel leaves record locks to FLUSH. Unmapping writes dirty pages |
| Locks, 5.10 | EINTR becomes a restart. A direct read names a lock owner |
| Writes | The flags include `O_DSYNC` of `RWF_DSYNC`, but not `RWF_APPEND` |
| `fdatasync` | An error is reported once per open file description, so a second descriptor cannot consume it |
| `BLKDISCARD` | Needs 512-byte alignment, drops the cached range, and gives EOPNOTSUPP without support |
| `vmsplice` | The pipe references the pages, so a reused buffer changes bytes in flight. The block server's checksum rejects them |
| ISA-L, libsodium | The CRC takes a 64-bit length and an initial value. 32 bytes are a valid key and hash length |
| Protobuf | `SerializeWithCachedSizesToArray` needs the size that `ByteSizeLong` returns. Map order is unspecified |
| libevent | A body limit of zero is a limit, not its absence. The callback's bufferevent must have no descriptor |

## Checked in the code only

These were compared with the documented behaviour from memory, with no source open.

- A failed sync is final for its descriptor. After a restart, the log's last record and the watermark are written again,
  because clean pages can hide a failed writeback. Creations, renames and removals of replica and LUN files sync their directory.
- `O_DIRECT` buffers are aligned, and the scrubber and the owner record fall back where tmpfs lacks it. Spliced pages can change
  in flight, and the reader verifies them. A full tmpfs shortens `process_vm_writev` and raises no signal.
- Edge-triggered reads treat a short read as drained, except after a hang-up. SIGPIPE is ignored, because `splice` has no flag
  against it. Keepalive does not cover unacknowledged data, but a call that times out in silence closes its connection.
- A proto3 `string` must be UTF-8. Names and paths are `bytes`, and error messages escape them. Proofs use `sodium_memcmp`.

## Runs

| Platform | Result |
|---|---|
| libfuse 3.14 with `ARENAFS_BASELINE_KERNEL=1`, commit `2038502` | `tests/{cluster,posix,faults,scrub,history}`: 432 passed, and the 6 of `O_TMPFILE` were skipped. One test fails intermittently: `buffered-reads.md` |
| libfuse 3.14 on Linux 7.3 | The 56 tests of data coherence and resizes passed, shared mappings included |
| Linux 5.10.223 under QEMU | 30 tests of mappings, resizes and the kernel cache passed, on several commits. `test_holes_and_range_copies` failed, probably because 5.10 lacks `FALLOC_FL_ZERO_RANGE` |
| Linux 6.1.197 under QEMU | 29 tests of mappings, resizes and stale attributes passed, on several commits |

Emulation on a loaded machine took 20 s or more per test, so neither real kernel ran the whole suite. A first run on 5.10, at a
load average of 130, had five failures whose output was lost. Three of those tests passed later; the two cases of
`test_next_call_sees_each_change` were not repeated. `test_late_reply_to_a_mutation_does_not_restore_the_old_mode`, with 15,000 calls
beside busy loops, did not finish within about 10 minutes on 6.1. Whether it was slow or blocked is unknown.
