# N37: waiting writers block their mount's metadata calls

Found by an independent test of the cluster, by a model.

**Symptom.** While 500 writers waited for the array, `stat` on their mount waited too.

**Cause.** The kernel has one queue, and reading a WRITE from it copies its data. To stay within `memory_limit`, the mount stopped reading.

**Fix.** Once the mount has been behind for 250 ms, it reads on, and appends the WRITE requests to an unlinked file in `/var/tmp`
(`WriteSpool`). They are dispatched in order as memory becomes free. If that file cannot be written, the mount logs a warning and waits
as before.

| Alternative, compared by reasoning | Why not |
|---|---|
| Keep every waiting write in memory | It breaks `memory_limit` |
| Splice the request into a pipe | The kernel copies user pages into the pipe, so the memory only moves out of sight |
| Reply with a short count or an error | Programs that ignore a short count would lose data |

**Tests.** `writers_block_metadata`, and `test_many_writers_blocked_by_a_paused_array` for the data and the memory.

**Cost.** Under such overload, two more copies of each write, and up to 1 MiB of `/var/tmp` per blocked thread.
