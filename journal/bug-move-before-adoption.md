# A `lun move` between restore and adoption made the replicas diverge (N160)

Found by an independent test of the operator's tools, by a model.

**Cause.** A restore resets each LUN's incarnation to zero. The move then put its granted arenas into the index of withheld ones, but
stored zero in their rows, which means "not withheld". A replica that loaded a snapshot built another index, and the next move read it.

**Fix.** The row decides, and the index follows it. The change applies under all rules: the old effect depended on the replica, and
this is the one that a replica had after loading a snapshot. Nothing needs withholding there, because a restore requires the block
servers that it leaves out to be off.

**Test.** `MoveBeforeAdoptionKeepsTheIndexesConsistent`.
