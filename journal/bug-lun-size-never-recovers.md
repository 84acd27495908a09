# A LUN that was briefly short stayed unreadable (part of N109)

Found by an independent test of the array, by a model.

**Symptom.** After one read of a truncated LUN, its files gave EIO until the block server restarted, although the LUN was whole
again and the scrubber found nothing.

**Cause.** A failed read lowered the cached size, and the bounds check then refused every access that could have raised it.

**Fix.** The bounds check queries the size again before it refuses.

**Test.** `luns/lun_size_never_recovers`.

**Cost.** One `lseek` per refused access.

## Independent test of the fix

A test by a model, with one run, truncated all LUNs, wrote while they were short, and repaired them. Old and new files were readable, except
the one from during the fault, which the test's repair had overwritten (EIO); bad sectors were not tested.
