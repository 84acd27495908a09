# A write gives EIO while several block servers are paused

Found by an independent test of the core, by a model.

**Symptom.** With 5 of 12 servers paused, the `close` of a small file gave EIO after 60 s. Two, three and four cost 9, 21 and 45 s.

**Cause.** A mount found one silent server per attempt, and each attempt doubled the timeout. The store prefers servers without recent grants, so it offered the silent ones.

**Fix.** If a write times out while another LUN is suspended, the mount probes all other servers at once, and suspends the silent ones, before it tries again. That case now takes 12.1 s.
Probing after the first timeout would save 6 s. It was rejected on paper: one timeout is common in an overload, where a late probe would suspend healthy servers.

**Tests.** `writes/paused_servers_double_write_timeout`, and `dropped_data/two_paused_servers_drop_contended_write`, in which those timeouts outlasted a handover.

**Cost.** One probe per server, and up to 3 s more before that attempt.

## `lun remove`

The same test found that `lun remove` moved nothing beside a paused server. A pass ended at its first timeout, after 30 s, and the next one joined as a new member, which had forgotten that server.
A move now repeats its upload elsewhere, after 3 s at first. The case is `luns/lun_remove_repeats_paused_target`.

## Stalled disks

Servers whose disks have stalled still answer the probe. See [that bug](bug-stalled-disks-fail-close.md).
