# The commit rule with `may_lag`, and witnesses that are LUNs

**Problem.** Every mutation waited for a write on the array (N155, N205, N257, N269, N300), and the exception for an unwritable array lost a visible change (N8).
Witnesses were server names, so each move changed the Raft configuration (N281 to N283), and a reused name or a foreign LUN gave a false answer (N305, N139).

| Commit rule | Two replicas roll back, the third is down | Total power loss, one never returns | Array slow or silent |
|---|---|---|---|
| Always through the watermark (0.3.2) | Waits | Resumes | Mutations wait |
| All voters, no flag (`fbe121d`) | Loses 100 ms | Resumes | No effect |
| **All voters, with the flag** | Waits | Waits for an empty third | No effect for 5 minutes |

The speed of the rules was not measured here. `store/busy_array_delays_mutations` now passes.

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

**What remains.** A new leader inherits no epoch lease. A slot is reused by age, without a fence. A refused connection is a restore's only confirmation that a replica has stopped.
