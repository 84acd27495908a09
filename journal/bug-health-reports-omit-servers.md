# N111: `wait-healthy`, `status` and `fsck` report health that is not there

**Found by** an independent test of the operator's tools, by a model. `wait-healthy` passed with no block server and with a
read-only LUN. The status page omitted added servers, and `fsck` printed a negative count of replicas.

**Cause.** Each command used one of two lists: the store's or the file's. `wait-healthy` asked only whether a LUN was open.

**Fix.** `wait-healthy` checks the LUNs of both lists, by the health that the block server also exports as a metric. `status` and
the page add the leader's servers to the file's. `fsck` counts the digests that it compared.

**Tests.** `commands/wait_healthy_ignores_unregistered_luns`, `commands/wait_healthy_accepts_failed_lun`,
`commands/status_omits_added_servers` and `commands/fsck_miscounts_replicas`.

**Cost.** One more request to the leader per `status` or poll.

## Writes that fail or hang

An independent test of the tools, by a model, found that `wait-healthy` passed while a server's writes of the watermark hung, so a rolling restart stopped the
only working one. It also passed right after every LUN had failed a write of data. A LUN's health knew only of syncs and of the queue for data.

**Fix.** A write of the watermark that has run for 2 s is a stall. A failed write of data is a problem until the next one succeeds, or for 30 s, because a repaired
LUN may get none. **Test.** `commands/wait_healthy_accepts_unwritable_luns`. **Cost.** `wait-healthy` can wait 30 s after a full host has been cleared.
