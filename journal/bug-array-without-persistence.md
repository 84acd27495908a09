# The restart of an array without persistence undid a fence (J3)

**Found by** a review of the documented limits, by a model.

**How it showed.** With a mock array that rejects APTPL, a fenced server overwrote a block of the new owner once the array had lost its reservations.

**Cause.** A server whose registration with APTPL or PTPL was rejected repeated it without that flag.

**Fix.** The registration fails, and the error names the requirement.

**Cost.** Such an array needs `fence = "agent"`, also if it served an earlier version.

**Test.** `fences/array_without_aptpl_undoes_fence`. NVMe has the same change, and no mock of its commands.

## A late write overwrote new data

**How it showed.** In the simulation, a block server is paused with a write on its way, and is fenced. The file is deleted, another takes its space, the array loses the reservation, and the write changes the new file.

**Cause.** The fence ended the quarantine of the old server's arenas, although only the array stood between its write and them.

**Fix.** The [extended quarantine](../docs/fencing.md#extended-quarantine). The server that has fenced a writer by `scsi` or `nvme` says so in `ReleaseLun`. The leader then commits
an attestation instead of the release. That confirms the members' fences and keeps the arenas, and 0.9.0 applies both commands alike. The release follows from the old server itself, or from the leader.
An old server can write only inside the grants that it had admitted, and each range of a grant has one content (I2), so the write is harmless until then.

| Choice | Reason |
|---|---|
| 120 s | Twice the longest usual command timeout of a SCSI or NVMe host. It covers the writes of a dead host that an array still completes |
| No limit while the old server reports a request | That is the likeliest case: its writes wait in dm-multipath, and are sent when the array has restarted without its reservations |
| A shortage ends it | On a small volume the old server's arenas can be all the free space, and an ordinary failover must fail no call |
| The trash and `statfs` count those arenas as free | Otherwise a failover of a small volume would purge the trash, and `fallocate` would give ENOSPC |
| The fence is recorded only in the leader's memory | A flag in the state needs new rules, with which 0.9.0 could not take part |

**The reserved area** needs no quarantine. The new owner serves before the fence, so its records already had to tolerate a late write. From the code:

| A late write of | Effect |
|---|---|
| The owner record | The new owner closes the LUN, registers again and rewrites the record |
| A label | It has the same content |
| A witness slot | Each server has its own. Only a successor of the same name and machine shares it, and loses at most the newer of its two copies, until its next write |

**Cost.** After the death of a server, `status` shows its granted arenas as withheld for 120 s, and `lun remove` cannot use them. On a volume whose other arenas are all granted, one writer waits up to 500 ms longer.
If the leader and the LUN's owner both change within the extension, the repeated fence has no proof: `scsi` resets the logical unit once more, and `nvme` keeps the arenas until the old server runs again (J46).
A leader or an owner of 0.9.0 extends nothing.

**Tests.** `FailoverTest.HeldWriteIsHarmlessAfterTheLossOfTheReservation` and `QuarantineLastsWhileTheFencedServerReportsARequest`, which report a changed extent without the fix,
`QuarantineOfADeadServerEndsByItself`, `ShortageEndsTheQuarantineOfAFencedServer`, `ExtendedQuarantineCountsAsFreeForMounts`, `TrashTest.ReleasableQuarantineCausesNoPurge` and `QuarantineExtensionsTest`.

**What the first version broke.** An independent test, by a model, found three regressions, all because a new leader does not know of the fence.

| Regression | Fix |
|---|---|
| With `agent`, the repeated fence powered off a host that had restarted, or failed for good because the host was off | `agent` gets no extension, so its part of J3 is open as before. It needs the fence in the state, and so new rules (`fences/election_powers_off_rebooted_host`, `fences/restart_forgets_completed_fence`) |
| Until the fence was repeated, the trash was purged for the withheld arenas, and `fallocate` gave ENOSPC | For its first 20 s, a leader counts the arenas of each attested writer with a reservation as free (`ExtendedQuarantineCountsAsFreeForMounts`) |

## Open (J3)

`fences/cleared_reservation_undoes_fence` and `J3ReplacedNvmeKeyKeepsItsWrites` show that the write itself still lands. With a reservation, it overwrites new data only after 120 s of silence, or after a shortage.

**No fix exists for that rest.** Take two runs: in one the old host is dead, and in the other it is paused with a write in its kernel. The other machines see the same in both, for any length of time. In the first, the arenas must
return without an administrator, and before a write fails for lack of space. So they return in the second too. If the array then accepts the write, no program of ours is on its path, and it lands in reused space.

| Option | Verdict |
|---|---|
| Check the reservation before each confirmation | No effect. The harmful write replaces data that was confirmed earlier, while the reservation still existed |
| Check it before each write | No effect. That write has passed the old server's checks already, and waits in its kernel or in the network |
| Require PTPLS in the NVMe report | Not chosen. Linux's target ignores the request (`nvmet_execute_pr_register`) and always reports 0 (`nvmet_execute_pr_report`), so the only tested NVMe target would be refused |
| Never reuse the old server's arenas until it has drained them itself | Not chosen. Each dead server would withhold its granted arenas until it runs again, as in N165, which is what a reservation exists to avoid |
