# Calls in one directory timed out in turn (N258)

**Problem.** The kernel holds a directory's lock from the lookup of a mutation to its reply. In an outage, the daemon sees the second call only when the first has
timed out, so the *n*th waited for *n* times `operation_timeout`. No request says how long its caller has waited.

| Option | Verdict |
|---|---|
| Fail every call while an abandoned mutation is unsettled | A call right after the recovery would fail, and so would each later call of a long outage, without any wait |
| A short timeout for the followers | Still a multiple |
| For 1 s after a request has used its whole timeout, fail lookups and permission checks of other threads at once | Chosen |

It applies only while the mutation is unsettled, when those requests would wait anyway, so it never fails a call that could be answered. They precede a call's mutation, so the
failed call has no effect. The thread that timed out is exempt, because its retry was not queued. The cost: a call that starts in that second, or shortly before it in the same
directory, gets EIO before it has waited for a whole timeout.
