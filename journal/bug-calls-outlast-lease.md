# N154: system calls wait for 60 s without a lease

**Found by** a reading of the first fix of the page cache, and by an independent test of histories, both by models.

**How it showed.** `sendfile` from outside the daemon's PID namespace, `read` before Linux 6.6, and `fsync` of more dirty pages than 3/16 of `memory_limit` blocked
through an outage. With faults waiting in over 24 files, a fenced mount kept serving other files' pages.

**Cause.** A page READ waited for the lease unless its caller was known to be in a splice. So did a WRITE for which the mount had no memory. An invalidation that
waited behind a held page kept one of 24 permits.

**Fix.**

- Only a certain page fault waits 60 s: its thread is outside any call, or its handle was opened for execution. A call that reads the file fails at once. Any other
  caller waits until one lease period after the lapse. A READ that is in flight at the lapse follows the same rule.
- Dirty pages above the budget go to an unlinked file in `/var/tmp`. If that fails, they wait for one lease period.
- An invalidation that finds no free permit gets a thread of its own.

**Tests.** The cases `calls_outlast_lease_period`, `buffered_read_outlasts_lease` and `blocked_faults_keep_stale_pages`.

**Cost.** With a daemon that cannot inspect it, a program gets SIGBUS for a library or a data file in a lapse of over 6 s. A call whose buffer is an unloaded page gives EFAULT in such a lapse.

## What remains (open)

A `sendfile` or `splice` of the very page for which a fault waits sleeps on its lock, without a request (`filemap_update_page` in `mm/filemap.c` of Linux 6.12). `call_waits_behind_page_fault` shows it.
Only a reply to the fault's READ releases that lock, and `filemap_fault` raises SIGBUS at its second failure. So the daemon can end the call's wait only by ending the faulting program.

A prototype failed page faults after one lease period. The `sendfile` then gave EIO in time, and the faulting process died of SIGBUS, as every program would that runs from the mount through an outage
of 12 s. That is worse than the wait, so it was not adopted.
