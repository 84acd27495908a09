# `Cluster.pause()` of the test harness could hang

Found in a test run, by a model.

**Symptom.** It waited for its whole timeout if the main thread of the process was in state D.

**Cause.** It waited for state T of the main thread. The kernel gives SIGSTOP to that thread, which handles it only when its call returns, and the call can be waiting for a stopped process.

**Fix.** It signals every thread, and waits until none is running or in an interruptible sleep.

**Test.** `test_pause_with_uninterruptible_main_thread`.

**Cost.** None. A system call that is in progress can still complete during the pause.
