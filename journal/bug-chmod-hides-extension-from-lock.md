# A `chmod` hides another mount's extension from a lock (N170)

**Found by** an independent test of the client, by a model, once: a mapped read under an exclusive lock got SIGBUS below the size
that another mount had set. Other processes ran `chmod` and `stat`.

**Cause.** The reply to a SETATTR carries all attributes. `InodeOverwrite` took every difference in the reply to a `chmod`, `chown`
or truncation for the caller's own change, and recorded it as known to the kernel. If that reply was the first with another mount's
size, a lock needed no refresh, although the kernel applies the reply only when the `chmod` caller runs again.

**Fix.** Differences outside the fields that the request sets count as observed changes. A lock then waits for the caller and for a
refresh. The same holds for another mount's mode or owner in the reply to a truncation, for which there is no separate test.

**Test.** `locks/chmod_hides_extension_from_lock` delays the `fchmod` caller with `SCHED_IDLE` beside a busy process. Its reader got
SIGBUS before the fix.

**Cost** (not measured). One attribute query and one refresh after a SETATTR that reveals another change.
