# N115: `mount.arenafs` accepts a name in use

**Found by** an independent test of the operator's tools, by a model. A second mount through a copy of the configuration fenced
the first.

**Cause.** The helper's lock was keyed by the path of the configuration.

**Fix.** It is keyed by the volume id, which the daemon checks against the file.

**Tests.** `operator/mount_helper_accepts_name_in_use`.

**Cost.** None.
