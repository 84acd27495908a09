# Writers that cannot upload hold the write lease of a shared file in turn

Found by an independent test of the core, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| With one block server paused, a third of 60 mounts got EIO from an append to one log. Eleven mounts that were cut off from the array failed a healthy one | Each mount found the fault only as the lease's holder, after 3 or 6 s, while the others' timeouts ran | A write that has waited 1 s for the lease probes the LUNs of its grants, and asks again only when it has reachable space. So all waiters find the fault at the same time |
| On a nearly full array, a holder lost its lease and its accepted data | A recall retired the grant before the accepted data had reserved its space, and the wait for the next grant did not extend the handover | The uploaders run before the grant is retired. A write whose grant was recalled during the acquisition waits without data. A wait for a grant extends the handover |
| A write gave ENOSPC after a deletion had returned | It shared the refusal of an acquisition that had begun before the deletion | A caller accepts only the refusal of a shortage that began after its call |

**Tests.** `paused_block_server_fails_shared_appends`, `cut_mounts_fail_healthy_append`, `nearly_full_array_drops_shared_appends` and
`enospc_after_acknowledged_delete`.

**Cost.** A probe per LUN for each long wait. ENOSPC can need two shortages instead of one.
