# A mount ignored SIGTERM that reached a thread with its own descriptor table

**Found by** ThreadSanitizer, in the first complete run of the tests on real processes with it. The report showed the signal's handler on the thread that holds the mount's clone.

**How it showed.** Of 24 idle mounts that got SIGSTOP, SIGTERM and SIGCONT, 2 still ran 15 s later. The kernel prefers the main thread, but any thread can take the signal of a stopped process, or one that arrives while the main thread has another pending.

**Cause.** The handler wakes the event loop through an eventfd. In a thread that has called `clear_descriptor_table()`, that number is closed or names another file, so the wake-up was lost.

**Fix.** That function blocks SIGTERM and SIGINT in its thread. The eventfd is also no longer closed during `exit()`, which was the reported race.

**Test.** `test_sigterm_on_a_thread_with_its_own_descriptors_ends_the_process` times out without the fix.
