# Damage to a running replica's files went unnoticed (N126)

Found by an independent test of the core, by a model.

**Symptom.** A bit flipped in each replica's snapshot. Scrubbing, `fsck` and `wait-healthy` passed, and after the next restart
no leader was elected.

**Cause.** A replica read its files only at its start.

**Fix.** Each scrub pass, `fsck` and backup makes every replica read its snapshot and its log back, at a third of its full
speed. Damage appears in its status, which `wait-healthy` refuses. The replica keeps running, because its state in memory may be
the last intact copy.

**Test.** `consensus/replica_damage_is_never_found`, `ReplicaTest.VerificationReportsDamageOfEachFile`.

**Cost.** One read of each replica's files per pass. The repair is a restart with an empty directory, not automatic.

**`fsck` and the pass still reported clean.** They started the verification and did not wait for it, so only `wait-healthy` and `status` showed the damage. A replica's
status now has the earliest checkpoint whose verification has not ended. The check waits for its own, and lists damage as a violation, which is a finding of kind
`metadata`. A replica that takes over 60 s longer than the check is named as skipped. The script now requires all three commands to fail.
