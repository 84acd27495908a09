# N149: readahead from a dead block server keeps an unrelated `flock`

**Found by** an independent test of mounts, by a model: another mount waited 58 s for a lock whose holder had exited.

**Cause.** RELEASE ends an `flock`, and is a background request. READs that waited for the server held all 128 background slots.

**Fix.** At most 96 READs of several pages run at once. A further one waits, and fails once none has begun for 1 s. The kernel
then reads the pages that a program needs one by one, in requests that take no slot.

**Test.** The case `readahead_delays_flock_release`.

**Cost.** On an array that completes none of 96 reads in 1 s, buffered reads lose their readahead.
