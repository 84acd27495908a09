# A LUN that was briefly short stayed unreadable (part of N109)

Found by an independent test of the array, by a model.

**Symptom.** After one read of a truncated LUN, its files gave EIO until the block server restarted, although the LUN was whole
again and the scrubber found nothing.

**Cause.** A failed read lowered the cached size, and the bounds check then refused every access that could have raised it.

**Fix.** The bounds check queries the size again before it refuses.

**Test.** `array/lun_size_never_recovers`.

**Cost.** One `lseek` per refused access.
