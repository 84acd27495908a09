# A follower that reached no block server prevented elections (N373)

Found by an independent test of the store, by a model.

**Symptom.** One follower was cut off from the block servers, and `wait-healthy` succeeded. The leader died while the other follower restarted. The two survivors
reached each other, and one of them the whole array, but no leader was elected until the partition ended.

**Cause.** Only the longest log can win, and its replica must read the watermark and claim its term. The relay through a follower began only with a block server's
request to a serving leader. Such a leader cannot serve before its first raise, so that relay could not have helped it either.

**Fix.** While a replica's last listing of a block server has failed, it also asks that server through each other replica. A path that has answered is used like
a direct one. Until then no call waits for it, so a dead replica delays nothing. The rules for elections and commits are unchanged, because a relay is only
another network path. `wait-healthy` makes each replica call each block server, and names those that do not answer.

**Rejected.** Sending the longest log to the replica that reaches the array: only a leader may overwrite a log, so that needs a new rule.

**Test.** `consensus/follower_without_array_blocks_election`, which now also requires the report and an intact file.

**Cost.** While a block server is down, each follower relays up to 11 small requests per second for it. Behind a partition that drops packets, the election
first waits for two timeouts of 1 s.
