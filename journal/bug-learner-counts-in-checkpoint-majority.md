# N142: a learner that is down fails `backup create` and `fsck`

**Found by** an independent test of the operator's tools, by a model.
With one voter dead and its replacement down, both failed although the store committed.

**Cause.** Both majorities were computed over voters and learners.

**Fix.** One function counts over the voters of the latest configuration that a replica reports.

**Tests.** `backup/learner_blocks_backup`.

**Cost.** None.
