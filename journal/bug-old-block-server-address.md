# Processes kept a block server's old address (N99)

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a move to the same name at a new address, followers could not elect a leader, and an idle mount gave EIO after 60 s.

**Cause.** An address in the configuration file that differs from the published one at their first comparison counts as an override, and that comparison is lazy.

**Fix.** The store publishes the last eight former addresses of each LUN and witness, and such an address is no override. Comparing at the start would not have
helped a process that restarts later with its old file.

**Tests.** `luns/followers_keep_old_block_server_address`, `luns/idle_mount_keeps_old_block_server_address` and `FormerAddressInTheFileIsNoOverride`.

**Cost.** A former address cannot serve as an override.
