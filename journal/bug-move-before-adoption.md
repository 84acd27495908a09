# A `lun move` between restore and adoption made the replicas diverge (N160)

Found by an independent test of the operator's tools, by a model.

**Cause.** A restore resets each LUN's incarnation to zero. The move then put its granted arenas into the index of withheld ones, but
stored zero in their rows, which means "not withheld". A replica that loaded a snapshot built another index, and the next move read it.

**Fix.** The row decides, and the index follows it. The change applies under all rules: the old effect depended on the replica, and
this is the one that a replica had after loading a snapshot. Nothing needs withholding there, because a restore requires the block
servers that it leaves out to be off.

**Test.** `MoveBeforeAdoptionKeepsTheIndexesConsistent`.

## The replay of earlier logs

That fix had no guard. Logs of 0.1.0 are unaffected, because rules version 0 withholds nothing. One of 0.2.0 could replay differently. This comes from reading both versions, by a model:

1. A LUN moves before its adoption, so 0.2.0 has a granted arena in its index only.
2. It moves again without a release, while that arena and another have a grant. 0.2.0 withheld the first until `--reuse-space`, and 0.3.0 both only until a drain.
3. The server that was attested off reports its drain.
4. The replay of a later `AcquireGrant` can then choose the first arena, and refuses the commits into the one that 0.2.0 granted.

**Fix.** Under rules version 1, the state machine tracks those arenas outside its tables, and grants skip them. Rows and later rules are as in 0.3.0, so both versions reach the same state
from every log whose grants 0.3.0 replays correctly.

A snapshot between the first move and the grant hides the arenas, as it did in 0.2.0.

**Test.** `MovesAroundAdoptionTest.ReplayGivesTheOriginalGrants`.

## A log that 0.3.0 has continued (N234)

Found by a reading of that fix, by a model.

**Symptom.** If 0.3.0 has replayed such a log wrongly and has continued it, its commits name addresses that the corrected replay has not granted. 0.3.1 omitted them without a report.

**Cause.** The log holds the request for a grant, and not its result. No replay can honor both versions, because both can have committed the same addresses. At the grant, the log does not tell
which version has continued it: 0.3.0 and 0.3.1 write equal commands.

**Fix.** A later commit tells, because a member commits only addresses of its grants. In a log with those two moves, the state machine records every range that a live member has been granted.
At a refused commit of another address, the replica stops, and logs the remedy: a backup with the version that last served the volume, and a restore. A commit that arrives after the release of its grant does not stop it.
No command changes its effect.

**Tests.** `MovesAroundAdoptionTest`, whose log is composed by the test.

**Cost.** Such a volume is down until that restore. The commits of 0.2.0 that 0.3.0 omitted stay lost.

## The replay also stops after 0.3.1 (N301)

Found by an independent test of that fix, by a model.

**Symptom.** If 0.3.1 has continued the log after 0.3.0, the replicas stop at a commit that 0.3.1 has already omitted, although 0.3.1 serves the volume.

**Why it stays open.** No record names the version of its writer. A log that 0.3.1 has continued with only a `mkdir` can equal one that 0.3.0 has continued so, while the two serve different files.
No replay can open both as they were served. Later commits of data can distinguish some logs, but only with a second state under the grants of 0.3.0, which was not built.
The changelog and the error message give the upgrade step instead.

**Test of that step.** The released programs wrote two such logs, one ending with 0.3.0 and one with 0.3.1. After this version had stopped, the last version started again and took the backup.
After the restore, exactly the same files were intact as under that version (one run each). The repository has no such test, because it needs the released programs.
