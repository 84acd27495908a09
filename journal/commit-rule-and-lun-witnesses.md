# The commit rule with `may_lag`, and witnesses that are LUNs

**Problem.** Every mutation waited for a write on the array (N155, N205, N257, N269, N300), and the exception for an unwritable array lost a visible change (N8).
Witnesses were server names, so each move changed the Raft configuration (N281 to N283), and a reused name or a foreign LUN gave a false answer (N305, N139).

| Commit rule | Two replicas roll back, the third is down | Total power loss, one never returns | Array slow or silent |
|---|---|---|---|
| Always through the watermark (0.3.2) | Waits | Resumes | Mutations wait |
| All voters, no flag (`fbe121d`) | Loses 100 ms | Resumes | No effect |
| **All voters, with the flag** | Waits | Waits for an empty third | No effect for 5 minutes |

The speed of the rules was not measured here. `consensus/busy_array_delays_mutations` now passes.

**Model.** Spin searched two terms with two rollbacks completely, and found no error: 36.8 million states with a change of the flag, 35.7 of the witnesses,
8.3 for an added voter and 22.2 for a removed one.

| Option | Why not |
|---|---|
| One witness unless three fit, with majorities | With two servers and no shared paths, one dead server would stop elections. Half for a raise and more than half for a read also intersect |
| Copies never count | A copied cluster directory or a migrated array would not start. A copy counts together with every voter |
| The storage identity in the label | The configuration holds it, so no label changes |
| Change the voters while the flag is set | By reasoning: two replicas that roll back to an uncommitted removal are "every voter" |
| Choose a slot by a hash alone | Two servers get their first raise together. Lamport's splitter costs two more blocks per slot |
| Build the rule before the witnesses | With the flag clear, `lun move` needs a raise, which only the dead owner could store |

**Wrong guesses.** A mount that joined before the first witnesses got no cache lease until its second renewal, so joins now wait for them.
The simulation reached a mass expiry only by chance, and no longer did, so it now has a fault for that, and one that isolates the array.

One seed failed with a stale write lease, and I suspected the deleted `has_overdue_wait`. The revocation was right: the holder was partitioned. Its upload hung for 15 s on a connection
that a power loss had dropped, and the final checks began meanwhile. They now wait until every client has committed or dropped its writes.
A renamed server at its predecessor's address was listed under the old name, so the witnesses never counted as current. An announcement now replaces that name.

**The epoch lease.** The first draft gave a new leader no lease, so a handover during an outage of the array stopped the metadata.

| Option | Result |
|---|---|
| Heartbeats carry the remaining duration | Unsafe: a delayed message extends the lease |
| Each follower asks the witnesses | A follower that restarts during the outage has no lease |
| **Heartbeats carry an expiry on the follower's clock**, from its last response | No delay extends it. Each inheritance costs 1/32 of the remainder, for the drift |

**The restore's wait.** The first draft took a refused connection as proof that a replica had stopped. A rejecting firewall gives the same answer, and so does a new machine
with the old address. Counting from the last raise that a server saw fails if the restore leaves a server out. So a restore waits or needs an attestation,
except where every address is a loopback literal: it then shares the replicas' kernel, and binds their addresses.

**A copied LUN while a replica is down.** 0.4.0 went on committing. The original can return and validate a log without those commits, which is N305, so commits
now wait for that replica, and `status` says so.

**What remains.** A slot is reused by age, without a fence. A device without a WWID cannot be told from its copy.
A former witness keeps its last lease, so a restore can wait for a longer one than the store now uses. If the array fails during a transition, commits wait for it.

**Tests that proved too little.** The slot test passed without the splitter, because its servers' names never selected the same slot. The random test of Raft required the fallback
election, but reached it only through the counters of other tests in its process. It now lets empty copies answer for the witnesses.

**Not built.** N162 needs followers that forward a block server's requests, and then another trigger for a handover. Refusing logs of rules version 1 would close N301, but they must still open.
