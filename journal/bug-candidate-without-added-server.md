# A follower that did not know an added block server prevented elections

Found by an independent test of [the fix for N373](bug-candidate-without-array.md), by a model.

**Symptom.** A block server was added as documented, became a witness, and could not reach one follower. `wait-healthy` succeeded. The leader died while the other follower
restarted, and no leader was elected until the partition ended.

**Cause.** A follower knew only the servers in its configuration file and those that had called it. So it neither probed the new one nor called it through a relay.

**Fix.** A replica asks the others for the addresses that they know at first hand: before the probe of `wait-healthy`, and at most once per second while a call misses a quorum of the
witnesses. It sends `GetTopology`, which any replica answers for another one with only those addresses. They have the lowest priority and are not passed on. A witness is still
identified by its uuid and storage, so a wrong address changes no answer.

**Rejected.** Reading the addresses from the follower's own state: after a restart it applies nothing until there is a leader.

**Tests.** `consensus/follower_without_added_server_blocks_election` and `ArrayWatermarkStoreTest.ServerKnownOnlyToAnotherReplicaAnswersByRelay`.
