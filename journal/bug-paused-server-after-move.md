# A paused block server wrote into a later file after `lun move` (part of N10)

Found by an independent test of suspected bugs, by a model. The docs stated the limit.

**Symptom.** A server was only paused during `lun move --attest-off`. It then performed a write that it had admitted before, and a file that was
closed later gave EIO.

**Cause.** The new server confirmed revocations for which only the old one could have drained.

**Fix.** Every admitted write or discard lies in an arena that still has a grant, because closing a grant needs that server's confirmation. A move without
a release marks these arenas, and they get no new grant. The old server reports when it has drained and flushed, which returns them.

Without a reservation at the array, a dead host and a paused one look the same, so the space of a dead one returns only by the administrator's
`--reuse-space`. No timer does it, because a pause has no bound. A false `--reuse-space` can still destroy data. A late write of the watermark can
also lower one of its copies until the next raise.

**Tests.** `luns/paused_server_writes_after_lun_move`, `GrantedArenaIsWithheldUntilTheOldServerHasDrained`,
`YieldingServerReportsOnlyAfterItsLastWrite` and `test_space_of_a_dead_server_returns_on_request`.

**Cost.** Up to one arena per grant is unavailable until then, and an arena's row has 8 more bytes.

**A false `--reuse-space`.** The command now probes the LUN's former addresses. It refuses if a server there has the LUN attached, or if the kernel accepts a connection for a process that does
not answer (`test_space_of_a_paused_server_is_not_reused`). That costs up to 6 s per silent address. A paused or cut-off *host* gives no evidence on the network or on the LUN. Only a
reservation at the array could exclude it, so that case stays open (`space/reuse_space_beside_unreachable_host`).

**Why no fix is left.** Take two runs. In one the old host is off. In the other it is paused with a write in its kernel, behind every check that a process can make. The network
and the LUN show the same in both, so `--reuse-space` must do the same in both. If it returns the space, the second run writes into it, and a file or a plain device refuses no write.
If it does not, the space of a dead host never returns, which is what the administrator gets by leaving the flag out. The late write gives EIO, never wrong bytes. Probing the former IP address
as well as the former name would pass the reproducer, whose process alone is paused, and would not help with a paused host, so it was not built.
