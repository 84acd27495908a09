# Fence methods for a LUN

A new owner may reuse the old owner's arenas only once no write of it can land. These decisions are reasoned; nothing was timed.

| Problem | Rejected | Chosen |
|---|---|---|
| Which process to signal | The process id and start time alone: a copy of a cluster would end the original's server | Also a lock on a random byte of the LUN, which shows an exit in another PID namespace too |
| The old key is absent | Success: a key disappears at the start of an abort, while its writes are pending | A later key of that server proves the drain. Otherwise SCSI resets the logical unit (untested), and NVMe fails |
| A path is down during registration | Ignoring it: it keeps the earlier key, and could write after a fence | Preempt the server's earlier keys, and probe each path with a write of zero blocks |
| A second process starts beside a paused one | Letting it register: the paused one could write again | One lock per host and device |
| Many LUNs fence one host | One agent run per LUN | One per boot of that host |
