# A restore forgets the arenas that were withheld after the backup (N460)

Found by an independent test of the operator's tools, by a model. It is open.

**Symptom.** A block server is paused with an admitted write, and `lun move --attest-off` withholds its arenas. An earlier backup is restored without that server.
The arenas are granted again, the server resumes, and a file that was closed after the restore gives EIO. With a backup from after the move, no file is damaged.

**Cause.** The quarantine is only in the store, and a restore discards the entries after the backup. Adoption replaces it by a drain, which reaches only the servers that answer.
By the code, the same holds after a reboot whose earlier boot is a paused clone, after `agent` has found a suspended host "already off", for the rest of an extended quarantine,
and for a paused owner that is left out without any move.

**Why no fix exists with the stored formats.** `restore` can read the backup, the LUNs' records and the state of the servers that answer, which may all have restarted.

1. None of these names a grant that was issued after the backup. The owner record has one server and no arena, and each new owner overwrites it. So the pending write can lie in any arena that has had free space since.
2. They are equal whether the silent server is off or paused.
3. Nothing stops that write without a fence method, because it has passed every check of the server.

So a safe restore would have to withhold the whole LUN, or to refuse, until the silent server drains. A dead host never does, and a restore after the loss of a machine is the usual one.

| Option | Why it was not chosen |
|---|---|
| Withhold the arenas that have a grant in the backup | The write's grant is later. The backup of the case has none |
| Refuse if a server of the backup is left out, unless it is attested to be off | The trigger is that same false attestation. It also misses a server that came and went after the backup |
| Fence every unknown writer at the adoption | Only `scsi` and `nvme` could, and the LUN of the case has no method |
| Store the withheld arenas and their incarnations on the LUN before it opens, and merge them into the restored state | This would fix every variant in which the lost store had withheld the arenas, though not the owner that is left out without a move. It needs a new record, and new messages from the store to the block server and from there to `restore`. It was not built: a patch release changes no stored format |

**Meanwhile.** The manual says that such a server must be off, and to take a backup after arenas have been withheld.

**Test.** `tests/cases/backup/restore_forgets_withheld_arenas.py`, which is expected to fail.
