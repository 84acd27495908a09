# Fault tests on real processes

## Problem

Each promise needs a test on real mounts that passes on two busy cores and fails when its defence is missing.

## Choices

| Need | Chosen | Rejected |
|---|---|---|
| Network faults | A TCP proxy in the test process, named in one mount's configuration | Firewall rules and namespaces need privileges, and cannot deliver a write after its sender has closed the connection |
| Disk stalls | An `LD_PRELOAD` library with a size threshold | `fsfreeze` needs a loop device, and cannot stall writes while flushes complete |
| Open files on a faulty mount | A separate process | In the test process, each subprocess closes an inherited copy, and that FLUSH blocks on a paused mount |
| Deadlines | The same test twice; only the `long` variant enforces limits | Separate timed tests would repeat each scenario |

## Removing defences

A scratch build switched off the generation check, the drain, the brake, the watermark rule, checksum
verification, the sequence barrier, the cache lease's expiry and the page writeback check. Each now fails a test.
Two tests were too weak at first:

- The drain test stalled every disk call, so the flush alone would have held back the confirmation. It now
  stalls only writes of 256 KiB and more.
- The dirty page test passed without its defence. The kernel writes pages back through the handle that was
  *mapped* last, not opened last, and `open` had already discarded the dirty pages. The test now maps a new
  handle and then dirties the pages through the old mapping.

## A read blocked for two timeouts

Without the array, `fsync` failed after 60.00 s and `read` after 120.00 s. The kernel repeats a failed readahead
with a synchronous read of the page. The daemon cannot tell that request from an application's retry, so failing
it at once could refuse a read after the array is back. Instead, for 500 ms after a read of a file has timed out,
reads of that file get a timeout of 50 ms. `read` now fails after 60.05 s.
