# An unadopted LUN blocked every change of the witnesses (N281)

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a restore without one block server, a `lun move` of the other's LUNs succeeded, and every call then gave EIO.

**Cause.** The leader planned no change of the witnesses while any LUN awaited its adoption, and reported them as current.

**Fix.** It plans from the adopted LUNs. Until all are adopted, it also keeps each witness that an unadopted row names, or that has never
served an adopted LUN, because a LUN can have moved to it after the backup.

**Test.** `operator/unadopted_lun_freezes_witnesses`.

**Cost.** None is known.
