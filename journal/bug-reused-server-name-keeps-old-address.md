# A server that returned under its old name was called at its old address

Found twice by an independent test of histories under administration, by a model.

**Symptom.** After `replica replace` with the same name, or after LUNs had moved to a spare and back, one more failure left the store without a leader.

**Cause.** A process takes an address in its file that differs from the published one for a route through another network, unless it is a former
address of that server. Replicas had no former addresses, and a witness lost its own when it left the group.

**Fix.** The group's configuration keeps the last 32 addresses of removed servers. A server that is added under such a name gets them as its former
addresses. That also covers a process that starts with an outdated file. The leader's probes for a better successor ignored the file's addresses, and now use them.

**Tests.** `consensus/new_replica_keeps_old_peer_address`, `luns/returned_block_server_keeps_old_address`. The probes have no test of their own.

**Cost.** None measured.
