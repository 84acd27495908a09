# Block server: draining, and the watermark's descriptor

These choices come from reasoning and simulation tests. None of the alternatives was benchmarked.

## Draining

A confirmation must wait for the admitted requests of what it fences, while grants turn over many times per
second.

| Option | Objection |
|---|---|
| Stop admission until the LUN is idle | Every released grant stalls every node |
| Wait for all requests admitted before the change | One slow write of a healthy node delays every fence |
| Count requests per generation and per grant | Two increments per write |

The last one is used. A removed entry that still has requests is filed under the last log index at which it was
valid, so the lowest such index is exactly what can be confirmed. The watcher never waits for the confirmer.

Admission comes after the queue for a disk call. Admission on arrival would make a fence wait for the whole
queue of the fenced node, and would execute writes that can still be rejected.

## A superseded incarnation

Closing for good looked right at first. But RegisterLun is retried, and a delayed copy, or one from the killed
predecessor, supersedes the only live server. Registering again unconditionally would let two servers with
copies of one LUN take turns. So a repeated registration succeeds only while the stored address is the sender's.

## Watermark

The watermark is on the commit path whenever a replica lags. `fdatasync` on the data descriptor would make each
commit wait for all dirty frames. A separate file would not exist on a raw device. A second descriptor with
`O_DSYNC` syncs only its own block. On ext4 it can still wait for a journal commit.

The first format synced only the directory of the LUN file. A simulated power loss then removed that
directory itself, so `format` now syncs the parent of each directory that it creates.
