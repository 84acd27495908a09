# Cache leases on the leader

## Problem

No reply may reveal a mutation while any member can still serve the old value from its cache, and
the wait must be per object. The code is `cache_coherence`, `session_table` and `barrier` in
`src/metadata_server`.

## When to recall

| Option | Result |
|---|---|
| Recall before proposing | The keys of a rename or a remove are known only at apply, and a lease granted between the recall and the apply needs a second recall. Rejected without a prototype |
| Apply, recall, and hold only the mutator's reply | A third member reads the new value while the holder still serves the old one. Not linearizable |
| Apply, recall, and hold every reply that touches a changed key | Chosen |

A command's barrier counts its own recalls and the barriers of the keys that it read or changed. Its
changed keys carry that barrier, so a dependent mutation passes the wait on. A command without
recalls of its own shares its one dependency and allocates nothing. Every recall ends with the
holder's lease as it stood at the apply, so a chain of any length ends within one cache lease. A
chain has one barrier per mutation, so settling and destroying it iterate instead of recursing.

A lookup does not touch its parent's key. Otherwise one silent holder of a directory's attributes
would delay every lookup in it after each create.

## What proves that a cache is gone

| Event | Treatment |
|---|---|
| Acknowledged recall | Settled |
| A higher `session_id` in the same term; `Leave` | Every recall of the old session is settled |
| Overflow, fence | The member may not know yet. Its keys stay tracked until its lease ends |
| New term | Replies wait one lease plus 1/32, or until every inherited member has an active session |

Inherited members include fenced ones that are not yet released: an operator's fence can precede
the end of a cache lease.

The first design counted a session from `StartSession`. That is wrong if the request was delayed
from an earlier term of the same replica: the member has since cached keys and opened files under
another leader. The session now becomes active with the first request that names it, which the
member sends only after this leader's reply.

## Tracking state

This section describes the first version. `leader-throughput.md` has the present tables and limits, and the
recalls that are sent before the commit.

Holders are an inverted index (key to members) with a set of keys per member. Probing each session
for each changed key needs no second structure, but costs 1,000 hash lookups per key at 1,000
members. Hashing names to 64 bits would save memory, but a collision would lose a holder. The index
has 128 shards, so that no rehash moves millions of entries at once.

The same index records which inodes each session has seen, for reclaim. Directory listings are left
out: an open needs attributes, and one listing of a large directory would overflow the session. The
attributes in the result of a remove were counted at first. A simulation test showed that reclaim then
waited for a report from the remover, which cannot have opened the inode through them.

Members do not report evictions, so a long session eventually overflows (262,144 keys, or an equal
share once all sessions hold 4 million) and its member drops its cache once. These limits are
estimates from the entry sizes, not measurements.

## Hot keys

A key is not leased from its fourth recall within 2 s until it has been unchanged for 1 s. Counting
changes instead of recalls would mark every freshly written file. Four is the lowest count that a
create, a commit and a rename cannot reach.
