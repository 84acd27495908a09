# `lun move --accept-data-loss` returned before the acceptance was durable

Found by an independent history test, by a model.

**Symptom.** After a SIGKILL of the block server right after the command, the LUNs were closed again.

**Cause.** The acceptance is a flag in memory. It lasts only once the LUN has stored a later log index, which took up to 1 s.

**Fix.** After an acceptance, the server stores the index of the registration before it opens the LUN. If that write fails, the LUN still opens, so that its data can be read.

**Test.** `luns/accepted_data_loss_is_not_durable` failed 6 of 6 runs before, and passes 20 of 20.

**Cost.** One synchronous write per registration of such a LUN.
