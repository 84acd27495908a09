# After a restore, `agent` powered off a healthy host

Found by an independent test of the operator's tools, by a model.

**Symptom.** A backup was taken while a crashed host was an unfenced writer. The host booted, and fenced its predecessor. About 2 s after the restored leader's start, the agent powered it off.

**Cause.** A restore erases each LUN's paths, and keeps its unfenced writers. The leader ignored the heartbeats of a server without a path, so the writer's server counted as silent until it had registered again.
The restore's fences of members made the fence urgent.

**Fix.** The leader selects no destructive fence for a LUN before its adoption, when nothing writes to it. Afterwards, it defers that of a writer from an earlier store epoch while its server sends heartbeats without a path.
Once that server has registered, it fences its predecessor as after any reboot. A silent one is fenced as before. Nothing changes without a restore.

Dropping the writers at the restore would return the arenas of one that is only paused. Accepting the unregistered server as the fencer would trust a server that the store can still refuse.

**Cost.** While the store refuses that server, the fence waits, and so does the confirmation of members' fences. A host whose server is stopped, or no longer has a path to the LUN, is still powered off.

**Tests.** `tests/cases/backup/restore_powers_off_healthy_host.py` and `MoveControllerTest.RestoredWriterIsFencedOnlyAfterAdoptionAndSilence`.
