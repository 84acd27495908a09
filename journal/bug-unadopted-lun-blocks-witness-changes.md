# An unadopted LUN blocked every change of the witnesses (N281)

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a restore without one block server, a `lun move` of the other's LUNs succeeded, and every call then gave EIO.

**Cause.** The leader planned no change of the witnesses while any LUN awaited its adoption, and reported them as current.

**Failed attempt.** The leader planned from the adopted LUNs, and kept each witness that an unadopted row named or that had never
served an adopted LUN. An independent test of the store, by a model, lost acknowledged files with it: a row names the server at the time of the backup,
so a running witness with unadopted LUNs was replaced without storing the change, and later validated an outdated log. A row could also keep a stopped
server as the only witness. The attempt was undone, and N281 is open.

**Mitigation.** `lun move` refuses beforehand if the LUNs' incarnations are in different store epochs, and the configuration file gives no witness a LUN.
It compares names only, so it accepts a witness at a new address, which the replicas reach only after a restart with that file.
It also misses an unadopted LUN that has itself been moved since the restore.

**Tests.** `consensus/unadopted_witness_is_removed` (the loss), `consensus/unadopted_row_keeps_stopped_witness` (the refusal and its remedy), and
`consensus/unadopted_lun_freezes_witnesses` (expected to fail).
