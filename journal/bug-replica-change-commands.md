# Changes of the replicas failed or left two voters (N117, N141, N146)

Found by an independent test of the store, by a model, and one of the operator's tools.

**Symptom.** The documented replacement of an only replica found no leader. After any change, each request caused a probe.
`replica remove` and `wait-healthy` took a learner for a voter. A replica could not move to a new address under its name.

**Cause.** The command searched only the replicas of the edited file. The fast paths left the group's version out of their
replies. The count included learners. Equal names were always refused.

**Fix.** A command that finds no leader also searches the replicas that the block servers know. Every reply carries the version.
Only voters count, and a learner is a problem for `wait-healthy`. `replica replace NAME NAME` removes and adds a replica whose
address differs.

**Test.** `consensus/replace_single_replica_finds_no_leader`, `permissions/probe_per_request_after_group_change`,
`consensus/replica_remove_counts_learner`, `consensus/replica_address_cannot_change`.

**Cost.** The replacement of an only replica starts after 4 s.

## Repeating a change of address

An independent test of the operator's tools, by a model, saw a repeated `replica replace NAME NAME` exit with 1. The command refused a replica that already had
the configured address, which is also the state after its own success. It now says that nothing is moved, waits for a stable group and exits with 0. Test: `consensus/replica_address_cannot_change`.

## A block server missed the replacement of every replica

Found by an independent test of the tools, by a model, with a script that stopped the old replica as soon as the command had returned. Writes gave EIO, and no fence was confirmed.

**Cause.** A block server learned of replicas only from those that it knew.

**Fix.** Each raise of the watermark carries the leader's address. A wait in the command would not have helped a server that is paused or cut off. A block server of 0.3.0 ignores the field.

**Test.** `consensus/block_servers_miss_replacement_of_only_replica`. **Cost.** One address per raise.
