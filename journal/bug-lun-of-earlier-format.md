# A LUN of an earlier format left the store without a leader (N139)

Found by an independent test of the operator's tools, by a model.

**Symptom.** `lun add` accepted a LUN that had served an earlier format of the volume. After their next restart, the replicas waited for a log that had reached its watermark.

**Cause.** Nothing tied a LUN to its store, and a server merges the watermarks of all its LUNs.

**Fix.** A LUN has seen a log index only after it was registered. So the leader refuses an unknown LUN that has seen one, unless a restore explains it. A server asks before it attaches
a LUN, and at its start for up to 0.3 s, and leaves such a LUN out. If no leader answers then, its watermark is still served, and elections can wait until the LUN is
taken out of the file and the block server and the replicas are restarted.

**Test.** `tools/old_lun_poisons_watermark`.

**Cost.** Without a leader, a block server listens 0.3 s later.
