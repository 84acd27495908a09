# A starved `stat` could truncate the pages of a later open (N213)

**Found by** a model's reading of the kernel's source. It has never shown in a run.

**Cause.** `fuse_change_attributes` (`fs/fuse/inode.c`) sets a new size under a spin lock, and then calls `truncate_pagecache` under none. For an open file, only the daemon's threads get such a reply.
For a closed one, any `stat` or lookup does. If that thread lost its CPU in between, it zeroed the last page after another had opened the file and loaded it, and a writeback then committed the zeros.

**Wrong guess.** It was listed as unfixable, because no request shows the end of that step. But the daemon already reads the stacks of threads for the same steps of `write` and `truncate`.

**Fix.** `ResizingThreads` has each thread whose last reply can have resized a closed file. An open of that file makes the kernel discard the replies that it has not begun to apply, and waits while such a thread can be in `fuse_change_attributes`.
After `operation_timeout` it gives EIO.

**Cost.** No request. Only an open after another mount's resize and another thread's `stat` waits: for one sample of `/proc`, or for a clock tick if that thread is running.

**Test.** `test_open_waits_only_for_other_threads_that_resize` counts the waits. No test can stop a thread in that step.

FUSE requests per operation, with this fix and those of the library, in two alternating runs of 4 s on two mounts at a load average near 88. No open waited in them.

| | Before | After |
|---|---|---|
| `job-start` | 1,786, 1,791 | 1,801, 1,806 |
| The same with the library | 208, 211 | 208, 213 |
| `farm`, about 60 frames of random sizes | 852, 807 | 859, 946 |
| The same with the library | 265, 268 | 261, 262 |
