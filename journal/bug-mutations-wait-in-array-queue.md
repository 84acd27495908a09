# Each mutation waits in the queue of a busy array (N155, open)

Found by an independent test of the upgrade, by a model.

**Cause.** A commit waits up to 100 ms for the watermark, which protects it against the rollback of a majority. That write already bypasses the block server's own queue. It waits in the device, behind
data writes that have started: 20 ms for each MiB on a device of 50 MB/s that serves calls in order.

**Failed attempt.** The block server wrote data in pieces of 128 KiB, one at a time. Two alternating runs each, at a load average near 140, with simulated devices over files on a disk:

| | Unchanged | In pieces |
|---|--:|--:|
| Median `mkdir`, idle array | 4.0 and 4.8 ms | 4.3 and 4.6 ms |
| Median `mkdir`, beside four writers on the device of 50 MB/s | 28.5 and 29.1 ms | 8.2 and 8.4 ms |
| Four writers on a parallel device with 5 ms per write | 121 and 86 MiB/s | 12 and 13 MiB/s |

So it costs a parallel device most of its throughput, and was not kept. A limit that adapts to the device was not tried. A shorter wait for the watermark would give up the protection against rollback.

**Test.** `consensus/busy_array_delays_mutations`, which is expected to fail.
