# A server with a very slow disk raised no alert, and its LUNs alternated (N374)

Found by CI, when `test_slow_disk_activates_the_load_alerts` failed after [the fix of failover](bug-failover-trusts-heartbeat.md).

**How it showed.** With a disk of 0.5 MiB/s and a faster standby, `status` showed the server as normal, and its LUNs returned for 2 s about every 80 s.

**Cause.** The leader moved the LUNs after a stall of 1.5 s, before any mount had needed its 2 s to find the server slow, and only mounts reported that.
The idle disk then answered its 4 KiB probes at once, so it was due for a failback.

**Fix.** A server that loses a LUN during a stall reads 2 MiB of it, and repeats that every 5 s while it takes over 1.5 s. That is the burst which a new owner
passes to its device. Until a test passes, `status`, a gauge and `ArenafsBlockServerSlow` name the server, and it takes the LUN only from a failed owner.
A longer delay of the failback was rejected: it would still alternate, and an alert could not tell when the disk had recovered.

**Tests.** `test_slow_disk_activates_the_load_alerts` has its default paths again. Also `slow_disk_with_standby_is_not_reported`
and `StandbyWithSlowStorageReplacesOnlyAFailedOwner`.

**Cost.** One field in the heartbeat and one in the status. The test only reads, so it does not see a disk whose reads are fast or cached while its writes are slow. Mounts find that one.
