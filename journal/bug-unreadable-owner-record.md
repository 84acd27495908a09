# An old server with an unreadable owner record admitted writes (part of N10)

Found by an independent test of suspected bugs, by a model.

**Symptom.** A block server was paused, its LUNs were moved, and it resumed without a connection to the store. If it could not read the owner
record, it performed the queued writes of a fenced mount, and closed files gave EIO.

**Cause.** A failed read counted as the check after a pause.

**Fix.** Only a valid record, or a linearizable read of the LUN's incarnation from the store, confirms the owner. The server asks the store
after each read that finds no valid record, and then rewrites the record. It refuses requests without a confirmation since its last pause, or
2 s after the last one while the record is invalid. The watermark is exempt, because the election that the confirmation needs can need it.

**Tests.** `luns/unreadable_owner_record_admits_writes` and `InvalidRecordNeedsTheConfirmationOfTheStore`.

**Cost.** A LUN whose owner record is unreadable serves no request while the store has no leader.
