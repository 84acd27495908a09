# The order of a disk's queue

One FIFO per LUN made a short read wait behind every queued write, and gave each member a share in proportion to its backlog.

| Option | Result, reasoned and not timed |
|---|---|
| Strict read priority | Reads can starve writes, so `close` fails |
| One fair queue of (member, class) | A read waits for a whole round: 1 MiB per writing member |
| **Classes 4:2:1 by bytes, then members** | An occasional read is dispatched after at most one write and one scrub |

`FairQueueTest` checks the shares. Calls already in the device, and writeback, still delay a read.
