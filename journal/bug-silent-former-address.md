# A block server's former address that dropped packets prevented elections

Found by an independent test of the store, by a model. 0.8.0 has it too.

**Symptom.** A block server moved, the replicas kept their configuration files, and the followers restarted. After the leader's crash, no leader was elected. With a former address
that refused connections, one was.

**Cause.** A replica leaves a configured address when it cannot connect to it. A call to a witness times out after 1 s and closes the connection, before the attempt to connect
fails after 5 s. So that error never occurred. Only a leader read the former addresses from the state.

**Fix.** The timeout of a call whose connection was never established says so, and counts as a failure to connect. A timeout on an established connection does not, because
a busy server would then be called on the wrong network. Each announcement also makes a follower read that server's former addresses from its state, which covers
another program at the former address.

**Tests.** `consensus/silent_former_block_address_blocks_election` and `ArrayWatermarkStoreTest.ConnectTimeoutSelectsTheAnnouncedAddress`.

**Limit.** A replica that starts while there is no leader has only its snapshot's state. If that precedes the move, it leaves the former address only if connections to it fail.
An independent test, by a model, showed that with an HTTP server at that address: `consensus/occupied_former_block_address_blocks_start` (N451). Leaving an address after a failed handshake too was not tried.
