# A read that waited for a standby made the owner count as slow

Found by an independent test of the core, by a model.

**Symptom.** Four mounts did not reach a standby. After a latency of 200 ms had sent one read of each there, the leader moved every LUN to that standby, and their reads gave EIO.

**Cause.** A mount tracked all requests of a LUN together, and reported any overdue one to the owner. A server that counts as slow also refused every read, even as the only path that a mount reaches.

**Fix.** Each standby has its own progress monitor, whose probes go to it, so the mounts also report it as unreachable. A slow server serves a read that every path has already failed.

**Cost.** One flag in `ReadBlocks`.

**Test.** `failover/hedged_read_marks_healthy_server_slow`.
