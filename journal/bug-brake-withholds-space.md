# The brake withheld space, and counted scrubbers (N105)

Found by an independent history test, by a model, and one of the store.

**Symptom.** On a nearly full array, a healthy writer got EIO while three dead mounts kept their grants. Three silent mounts of
30 did not engage the brake.

**Cause.** The hold outlasted the writer's timeout, and only a lock wait ended it. The 10% included the scrubber.

**Fix.** A shortage that has lasted a third of `operation_timeout` fences the expired holders of grants, one every 100 ms, until
it ends. Only mounts count towards the brake.

**Test.** `leases/held_fences_fail_other_writers`, `leases/brake_threshold_counts_scrubber`.

**Cost.** On a nearly full array, a silent mount can lose its hold after 20 s.

## Mounts that had only read

Found by an independent history test, by a model. Three dead mounts that had only called `stat` on a file kept it from its reclaim,
and a write after its deletion gave EIO after 60.9 s. After a leader change, a member without a session stops every reclaim.

The hold now also ends for the expired members that a reclaim waits for, and a write that waits for room in a quota counts as a
shortage. Test: `test_dead_readers_release_a_deleted_file`.

## The strength of the first test

The default `brake_hold` equals `operation_timeout`, so `held_fences_fail_other_writers` passed on 0.1.0, in its one run of an audit by a model.
It now sets a hold of 120 s, and then failed there.
