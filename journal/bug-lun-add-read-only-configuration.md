# `lun add` failed under the shipped units (part of N46)

Found by an independent test of suspected bugs, by a model.

**Symptom and cause.** The block server opened its configuration file for writing, which gives EROFS under `ProtectSystem=full`. `format` also failed if udev held the
lock of a device between its check and its write.

**Fix.** The file is opened read-only, and `format` waits 1 s for a lock, as a server does.

**Tests.** `luns/lun_add_needs_writable_configuration` and `StartWaitsForTheLockOfAnExitingServer`. The race with udev itself was not reproduced.

**Cost.** Locked storage is refused 1 s later.
