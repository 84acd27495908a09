# What a majority cannot serve (G24, J1, N208, N299, N324)

The brief allows refused I/O only while the store has no majority. These rows break that, or lose data in a rollback of every replica. This file shows
which of them no rule can close. The replicas are A, B and C.

| | Property | Source |
|---|---|---|
| R | After a total power loss, a majority and the array serve | The brief |
| S | If a majority returns with old directories, nothing acknowledged is lost: the store waits | P1, `consensus/two_replicas_roll_back` |
| W | While all replicas run, mutations do not wait for a silent array | The brief, `consensus/array_outage_fails_metadata_calls` |

A replica cannot detect its own rollback: a snapshot of its disk or virtual machine restores every bit, including inode numbers and times.

## G24: R, S and W cannot all hold

Take any time t at which all replicas run, and any protocol.

1. At t, the block servers lose power. By W, a mutation m is acknowledged. Then all other machines lose power. B and C return with their disks as of t, and so does the array. A stays down.
2. At t, all machines lose power. B, C and the array return at the same time as in 1. A stays down.

Every running machine has the same state and clock in both executions. R requires B and C to serve in 2, so they serve in 1, without m. That breaks S.

The argument uses no latency, and holds for each t. So no rule for when to set `may_lag` helps: whenever it is clear, a sudden outage of the array stops mutations,
because setting it takes a write on the array. That includes the proposal to keep it clear while the witnesses are prompt, or while the store is idle.

**The attempt.** A prototype never set the flag, which is that proposal on a prompt array and in the first moment of an outage.

| | Now | Flag clear |
|---|---|---|
| `total_power_loss_needs_every_replica` (R) | Fails | Passes |
| `two_replicas_roll_back` (S) | Passes | Passes |
| `array_outage_fails_metadata_calls` (W) | Passes | Fails: `mkdir` and `stat` give EIO |
| Simulated round trips of a mutation beside 10,000 others per second | 2.26, [as measured earlier](mutation-round-trips.md) | 3.40 |

The other two ways out give up S, and the Spin model has a lost entry for each: electing without the absent replica (`FLAG_CHECK`), and committing before the flag has reached
the array (`FLAG_BEFORE_COMMIT`).

**Decision.** R stays broken. It is the only one of the three that an operator can repair at once, by starting the absent replica with an empty directory. That start
tells the store what it cannot observe: that no better copy will return.

## J1

Let A roll back too in execution 1, and return in both. The store must serve in 2, so it serves without m in 1. Only giving up W closes J1, at the cost in the table.
A mount that survives the rollback could report it, which is not built. `consensus/rollback_of_all_replicas_is_unreported` shows the loss.

## N299 and N324: a replica is down, and the array does not take writes

**Mutations.** Let A and B acknowledge m while C is down and the array takes no write. Then B rolls back and A goes down. B, C and the array cannot tell that from an
execution in which the array was healthy, A and B committed nothing, and A died while B restarted. There they must serve, or a single crash during a restart would stop
the store. So they lose m after one rollback. A group of one is the same with A alone.

**One of three witnesses.** If a raise on one witness sufficed, an election would have to read all three, and one dead block server would prevent it. Either rule has an outage with
one replica and some block servers down. The present one needs two dead block servers, and the other only one. A copied LUN cannot count either, because its original can return and
answer a read without the raise. `consensus/majority_with_one_witness_fails_mutations` shows the wait.

If the two block servers die at least 10 s apart, dropping the first one's witness would avoid that wait: of two witnesses, a raise needs one. An independent test of the store,
by a model, showed that. It is possible and not built. A busy witness also counts as failed, so a saturated array would change the set back and forth. A set of two has no reload,
and an election that must read it needs both, even if the third has just returned.

**Reads after the leader's death.** The survivors can hold an entry of which they do not know whether it was acknowledged. Hiding it could break P2. Showing it commits it without C or the
array, which is the first case. So the keys of such entries must wait. All other reads, and the leases, could be served by a leader that appends nothing until its claim is stored.
That is possible and not built: a term's service begins with its first applied entry, and each query would need a check against the unapplied ones.

**A change of the witnesses** held all commits, which was not necessary. [It no longer does](bug-witness-change-holds-commits.md) while all replicas run.

## N208: the array is silent for longer than `store_epoch_lease`

1. The block servers are paused.
2. The replicas and a mount are cut off from the block servers. On the other side, an operator restores a backup, and its mounts change files.

The replicas see the same in both. Serving in 2 acknowledges mutations that no other node will see. So either the old store stops after a bounded time, or a restore can never
start without an operator's attestation that it has stopped, and a wrong one then splits the volume for ever. [The lease](bug-store-commits-after-restore.md) is the first choice.
`consensus/long_array_outage_fails_metadata_calls` shows the wait.
