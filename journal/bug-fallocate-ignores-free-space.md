# N20: `fallocate` succeeds beyond the free space, and the mount reports `relatime`

Found by an independent test of the mounts, by a model.

**Symptom.** `fallocate` succeeded far beyond the free space or a quota. The mount advertised `relatime` and kept no access times, so a
purge by access time would select files in use.

**Cause.** `fallocate` only set the size, and the mount had the kernel's default flags.

**Fix.** `Client::check_space` compares the holes of the range with the free space and the quotas, and waits up to 3 s for the reclaim of
deleted files. It still reserves nothing, because every write goes to new space. Mounts have `noatime`.

**Tests.** `tests/space/test_fallocate.py` and `relatime_without_access_time`.

**Cost.** One query per `fallocate`, and 3 s before most ENOSPC results.

## Independent test of the fix

A test by a model, with one run, used nested quotas, and `fallocate` directly after a local or remote unlink or a replacing rename. The fix
held.
