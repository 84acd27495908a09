# No leader was elected around a `lun move` (N100)

Found by an independent test of the operator's tools, by a model.

**Symptoms.** After a power loss during the change of the witnesses, the replicas waited for ever. After `replica remove`, they elected no leader without a
block server, so the move was impossible.

**Causes.** A read of the watermark needed the leaving witness, which is dead. And the vote of every replica needed the removed ones, which the file had listed at the start.

**Fix.** A read uses a leaving witness only if it answers within 250 ms. Its watermark is on its LUNs, and the server that has attached them rereads it twice a
second until it owns them. A recovered replica forgets a listed member when it appends the settled configuration that removes it.

**Tests.** `consensus/power_loss_during_lun_move_blocks_elections`, `consensus/lun_move_blocked_after_replica_removal` and `ReadUsesALeavingServerOnlyIfItAnswers`.

**Cost.** Two more reads per second and copy of the watermark, for a LUN that is attached and foreign.
