# N123: a process of low priority blocks a file that it once read

**Found by** an independent test of mounts, by a model: an append and a `stat` took up to 52 s.

**Cause.** Before a file with cached pages grows, `CallerSet` waits until each runnable thread that has read a page has gained a
tick of user time. A thread that gets no CPU never does.

**Fix.** A thread that is not running has a kernel stack in `/proc`. If that is complete, and has no function of FUSE, the page
cache or `splice`, the thread is outside the steps that matter.

A deadline was rejected on paper, because it would return zeros to a thread that was preempted inside such a step.

**Test.** The case `low_priority_reader_blocks_appends`.

**Cost.** One more read of `/proc` per sample. It needs `CAP_SYS_ADMIN`. A thread that was preempted inside a call on the mount
still delays the file until it runs.
