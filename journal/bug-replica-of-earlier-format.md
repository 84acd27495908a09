# A replica of an earlier format joined with another history

**Found by** an independent test of the core, by a model.

**Symptom.** After `format --force`, one replica started with its old directory. It became a healthy follower, and while it led, 50 of 50 closed files were missing.
If the old directory has a later store epoch, the other replicas take its first request for a restore instead, and the store stops.

**Cause.** A directory was identified by the volume id and the name. Every format starts with the same terms, so equal terms and indexes did not mean equal entries.

| Option | Verdict |
|---|---|
| A random id that `format` writes | Each machine runs `format` by itself, so the replicas would not agree |
| A random first term | Entries no longer match, but the old replica wins every election if its term is higher |
| An id in the group's configuration | This was the first design. Directories of released versions have none, and a restore founds a new group, so it needs an exception for later store epochs. That exception admits the old replica of a trial with a restore |
| **The random key of the first command** | Chosen. Every released state, snapshot and backup has it, so no stored format changes |

**Fix.** Each Raft request carries a checksum of that key, and a replica with another refuses it. A replica without a snapshot reads the key from its log at its start, but only if that command is committed:
a first leader can die with a command that its successor replaces. Two later configurations prove the commit, and the choice of the witnesses appends them before any mount is served.
A replica of a format that was never used learns the difference when it applies its first command, and is refused from then on.

A store that was formatted again without its LUNs has no witnesses and has never served, so a restore may still overwrite it.

An independent test of the fix, by a model, found a way through a replica with an empty directory, which has no id. It voted for the old one, and its responses then told the intact replica that a restore had ended its epoch.
Responses now carry the id too, and one without an id cannot announce a later epoch. That replica must be emptied again, and the status says so.

**Cost.** 10 bytes per request, and one read of the log at a start without a snapshot. The refused replica stays out until an operator empties its directory, because it cannot know which history is the wanted one.

**Tests.** The cases `replica_of_earlier_format_loses_files`, `replica_of_earlier_format_stops_store` and `earlier_format_reaches_store_through_empty_replica`. Without the fix, the second got no read through in 400 s.
