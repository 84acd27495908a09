# A leader that block servers or mounts did not reach kept leading (N103, N134)

Found by an independent test of the store, by a model, and one of the core.

**Symptom.** Every write failed while the block servers had no path to the leader. With one mount and one scrubber, a mount
without that path was fenced.

**Cause.** The isolation detector ignored block servers, and counted scrubbers among the members that renew.

**Fix.** It counts only mounts, and applies the same rule to block servers that have been silent for 3 s.

**Test.** `store/leader_cut_off_from_block_servers`, `core/scrubber_keeps_isolated_leader`.

**Cost.** While a block server is down, the leader probes its followers five times a second.
