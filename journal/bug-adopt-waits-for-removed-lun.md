# `backup adopt --all` waited for a removed LUN

Found by an independent test of the operator's tools, by a model.

**Symptom.** A LUN had been removed before the backup, and was still in the configuration. `restore` reported that it would count as empty, and `adopt --all` failed after 30 s.

**Cause.** Both took each configured LUN that the backup lacks for an added one. The store refuses a removed LUN until it is formatted again.

**Fix.** `restore` looks the LUN's uuid up among the removed ones. `adopt` reports a LUN that the store refuses as removed and does not list, and continues.

**Tests.** `tests/cases/backup/adopt_waits_for_removed_lun.py`. `restore_recovers_without_removed_lun.py` follows the manual's steps for a LUN that was removed after the backup, which were undocumented.
