# The brake withheld space, and counted scrubbers (N105)

Found by an independent history test, by a model, and one of the store.

**Symptom.** On a nearly full array, a healthy writer got EIO while three dead mounts kept their grants. Three silent mounts of
30 did not engage the brake.

**Cause.** The hold outlasted the writer's timeout, and only a lock wait ended it. The 10% included the scrubber.

**Fix.** A shortage that has lasted a third of `operation_timeout` fences the expired holders of grants, one every 100 ms, until
it ends. Only mounts count towards the brake.

**Test.** `history/held_fences_fail_other_writers`, `store/brake_threshold_counts_scrubber`.

**Cost.** On a nearly full array, a silent mount can lose its hold after 20 s.
