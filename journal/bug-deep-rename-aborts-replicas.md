# A rename into a very deep tree aborted every replica (N34)

Found by an independent test of limits, by a model. After any user's rename into a directory 720,000 levels deep, every replica
aborted at its next snapshot, and again after a restart.

## Cause

The check against cycles records each ancestor of the target as a cache key that the reply depends on. The retry record holds
those keys, and exceeded the 4 MiB of a snapshot chunk.

## Fix

From 1,024 keys on, a rename records one wildcard key, for which the leader waits for every pending recall. This does not depend
on `rules_version`: it changes no result, and a log that contains such a rename must replay without the abort.

A limit on depth was rejected. A rename moves a subtree of unknown height, so the store would have to maintain heights, and
existing volumes could exceed the limit.

## Tests and cost

`RenameIntoDeepTreeHasBoundedKeys` and `WildcardKeyWaitsForEveryRecall`. `names/deep_rename_aborts_replicas` passed 5 of 5 runs,
in 205 to 339 s at load averages of 90 and more. Its depth is near the least that overflows a chunk, so it cannot be smaller.
Each mutation still walks its directory's ancestors to update their totals, so its time grows with the depth.

## Independent test of the fix

A test by a model, with one run, built 18,000 levels of 255-byte names, a path of over 4 MiB. The fix held for a rename, a cycle, a fence
event, a finding, `fsck` and a backup.
