# `cluster up` by an ordinary user gave a root-owned volume (part of N48)

Seen in an independent test, by a model.

**Cause.** A new root directory has uid 0, and the kernel lets no other user change that through a mount.

**Fix.** The first `cluster up` of such a user joins as a member before it starts the mounts, and sets the owner. A later test, by a model, found that
an interrupt after the format skipped that step for good. The file `.pending-owner` now records it until it is done, so any later `cluster up` completes it.

**Test.** `commands/cluster_up_of_ordinary_user`.

**Cost.** One more join in that call.
