# N151: a read of overwritten data fails if the replaced data is damaged

Found by an independent test of the mounts, by a model.

**Symptom.** `pread` gave EIO for a damaged range that the same descriptor had just overwritten completely.

**Cause.** A read fetches the whole committed range, and then overlays the pending writes.

**Fix.** If that fetch meets damage and pending writes overlap the range, the read commits them and starts again.

**Limit.** The read still waits for a block server that is down and holds only the replaced data.

**Test.** `read_of_pending_overwrite_fails`.

**Cost.** One commit, only after damage.
