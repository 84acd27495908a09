# A LUN of an earlier format left the store without a leader (N139)

Found by an independent test of the operator's tools, by a model.

**Symptom.** `lun add` accepted a LUN that had served an earlier format of the volume. After their next restart, the replicas waited for a log that had reached its watermark.

**Cause.** Nothing tied a LUN to its store, and a server merges the watermarks of all its LUNs.

**Fix.** A LUN has seen a log index only after it was registered. So the leader refuses an unknown LUN that has seen one, unless a restore explains it. A server asks before it attaches
a LUN, and at its start for up to 0.3 s, and leaves such a LUN out. If no leader answers then, its watermark is still served, and elections can wait until the LUN is
taken out of the file and the block server and the replicas are restarted.

**Test.** `consensus/old_lun_poisons_watermark`.

**Cost.** Without a leader, a block server listens 0.3 s later.

**Without a leader.** `consensus/old_lun_without_leader` reproduced the remainder. An open LUN now records the uuids of its server's other LUNs, and a format records the uuids that it overwrites. If a LUN that
is in use has replaced a recorded peer, it belongs to a later store, because no store accepts a second uuid for one id. The server then leaves the earlier LUN out by itself. The label and the progress record each have one more field.

It stays open where that proof is missing: the LUN was last used by version 0.2.0 or earlier or by another server, or the new volume has never had a leader (`consensus/old_lun_blocks_first_election`). The last
case looks the same as erased replicas beside partly erased LUNs, which the watermark must block. Choosing by time stamps or by the majority of LUNs was rejected by reasoning, because a wrong choice drops the protection against rollback.

A block server cannot settle the last case by trusting an unused LUN's list of replaced uuids: after `format --lun` of one LUN of a live volume, it would leave out all the good ones.
