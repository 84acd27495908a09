# The leader's work was the product of two counts

**Found by** independent tests of the limits and of suspected bugs, by models. None of the three needs a fault or a privilege.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| 9,600 shared `flock` holders, and 400 threads that try `LOCK_EX` | 50 to 200 elections, and EIO | Each attempt listed every conflicting owner, again at each confirmation, and each waiter kept such a list | Its callers need only the members, so the search skips to the next member after a conflict. Only the detection of deadlocks lists owners |
| A job closes 48,000 files that another mount has deleted | 1,486 MiB more on the leader, and an election | Each close sent a poll that the leader held for 2 s, and each reply had the notice with all remaining inodes | A mount has one report in flight, and the leader does not hold it |
| A rename into a quota, beside a written file with 16,000 links at a depth of 12,000 | An election at each rename | `renew_allowances` walked to the root from each link | It remembers the result for each directory |

A flag in `Poll` was the first plan for the reports. A poll that lists closed inodes already identifies them, so the protocol is unchanged.

Afterwards, in one run each on a busy machine: 6,000 attempts gave EAGAIN with no election, and another mount's longest write took 0.1 s. The leader's peak memory did not grow. Each rename took under 0.1 s.

**What remains.** A blocking `fcntl` lock still lists every conflicting owner at each wakeup, to detect deadlocks. The rename still visits every write lease and its links.

**Tests.** The cases `shared_lock_holders_depose_leader`, `closing_deleted_files_deposes_leader` and `rename_into_quota_stops_leader`.
