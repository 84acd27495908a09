# The members of commands evicted a stopped node

**Found by** an independent test of the client, by a model, in the unreleased code of 0.7.0. After 4,096 clones, a node that was off left `status`, and `member retire` refused its name.

**Cause.** Each command joins under a new random name, and the store keeps the latest 4,096 ended members.

**Fix.** From rules version 6, the store evicts the members of commands first. Erasing one as it leaves would lose the answer to a repeated request.

**Cost.** With 4,096 ended nodes and no command among them, each further end visits all of their rows.

**Test.** The end of `MembershipTest.FencedMembersAndEventsAreBounded`. The script that showed it takes up to two minutes, so CI does not run it.
