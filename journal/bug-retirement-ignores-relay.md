# `member retire` never ended while a follower relayed for the leader

Found by an independent test of the core, by a model.

**Symptom.** The leader reached the block servers only through a follower. The cluster was healthy, but `member retire` waited for ever.

**Cause.** The leader sent the list of retired names only directly.

**Fix.** It uses the relay of a block server for as long as that server does, as for the watermark. A direct call that still hangs does not delay that.

**Cost.** None.

**Test.** `consensus/relayed_leader_cannot_retire_member`.
