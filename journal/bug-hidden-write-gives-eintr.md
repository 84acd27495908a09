# A hidden caller's write gives EINTR (N185)

**Found by** the history recorder, run by a model against a daemon in its own PID namespace: 6 of 13,883 operations. The manual described the error, but no known issue did.

**Cause.** A WRITE has no flag for `RWF_APPEND`, so one at a stale end of the file can be an append or an overwrite. `is_append_call` refuses to guess if it cannot inspect the caller.

**Open.** No fix was attempted. Several of the following `close` calls took about 2 s, whose cause was not examined. The test is `mounts/container_write_gives_eintr`.
