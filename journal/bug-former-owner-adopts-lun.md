# After a move, the former owner adopted the LUN

Found by an independent test of the operator's tools, by a model.

**Symptom.** After `lun move` and a later restore, the former owner opened the LUN while the real owner still had writes of the lost store epoch. They overwrote up to 7 of 24 files that were closed after the restore.
Without held writes, `backup adopt --all` stopped at that LUN. It also stopped at a LUN whose standby had never attached it after `lun add`.

**Cause.** A server decided at the attachment whether it is the preferred one, and `lun move` changed that only in the store, which a restore discards. The adoption asks the standbys first, so a stale flag let one of them finish it.

**Fix.** Each request of a restore names the LUNs that its file assigns to the server, and that now sets the flag. The adoption drains every server that has attached the LUN, whether or not the file lists it as a standby.
`lun add` and `lun move` make the standbys attach the LUN. Following the flag of the committed route instead would not cover a file that the administrator changes for the restore.

**Cost.** The adoption of a LUN with a fence method asks each block server for its status.

**Tests.** In `tests/cases/backup`: `former_owner_opens_undrained_lun`, `former_owner_opens_lun_without_restart`, `adopt_fails_after_move_to_standby`, `adopt_fails_on_former_owner` and `added_lun_with_standby_blocks_adoption`.
