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

## N451: another program at that address

Found by an independent test of that fix, by a model, with an HTTP server at the former address. After a restart of all replicas, no leader was elected.

**Cause.** A replica that starts while there is no leader has only its snapshot's state. If that precedes the move, it left the former address only if TCP connections to it failed.

**Fix.** A connection counts as established only after its handshake. So a listener that is silent, speaks another protocol or has another volume's key is a failure to connect,
and so is a process of this volume that is no block server.

**Cost.** A paused block server that has no open connection is called at its two addresses in turn, as one that is down already was. If one of them drops packets, the first call after the pause can take 1 s.

**Tests.** `consensus/occupied_former_block_address_blocks_start` and `ArrayWatermarkStoreTest.ForeignListenerSelectsTheAnnouncedAddress`.

**Its effect on the tests.** Eleven cases cut a replica off with a proxy at a block server's configured address. With the fix, the replica left that proxy for the announced address, so `partitioned_store_keeps_mapped_pages` failed,
and the others could have passed without their partition. `libport_redirect.so` now sends both addresses to the proxy.
