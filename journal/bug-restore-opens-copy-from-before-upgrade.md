# A restore opened an outdated LUN copy of version 0.2.0 (N285)

Found by an independent test of the tools, by a model.

**Symptom.** The adoption succeeded, and a file of the backup gave EIO. After one write to the copy, the real LUN was refused as outdated.

**Cause.** An adoption overwrites the seen index. Such a LUN has no [served index](bug-move-to-outdated-copy.md), so no extent was verified.

**Fix.** If there is no served index, the record that stores the adoption keeps the previous seen index in that field. The format is unchanged.

**Test.** `test_restore_refuses_lun_copy_without_served_index`, on the image of 0.2.0.

**Cost.** The seen index lags by up to 3 s. A current LUN of 0.2.0 therefore needs `--accept-data-loss` if an extent was committed, backed up and overwritten within the last 3 s of its store.
