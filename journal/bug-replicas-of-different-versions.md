# N14: replicas of different versions diverge silently

**Found by** a model's reading of docs/formats.md.

**Cause.** Protocol Buffers skip unknown fields. An old replica would apply a newer leader's command without its new
preconditions, and nothing in a command said which rules it was written under. A new program would likewise replay an old log
with new validations, and reject commands that had been acknowledged.

**Fix.**
- Each command has `rules_version`. Changed rules apply only to commands that name them, so old logs replay unchanged.
- The applier asks the application before each command, and a replica stops at a later version than its own.
- 0.1.0 has no such check. Wire version 2 keeps it out of a running group, and replica record version 2 makes it refuse the
  directories and backups of this version. Snapshot version 4 adds fields to rows, and version 3 stays readable.

**Not chosen:** a rolling upgrade from 0.1.0, with the leader holding back new fields until all replicas have reported their version.
Old mounts would also have to be served under the old rules, with the bugs that the new rules fix.

**Tests.** `RulesVersionTest`, `ReplicaTest.ReplicaStopsBeforeAnUnsupportedCommand` and `tests/compatibility`.

**Cost.** The upgrade from 0.1.0 stops the whole cluster. Each command is 2 bytes longer, and its header is parsed once more.

**The message.** Beside the servers of 0.1.0 or 0.2.0, a command said that they "refused the credentials", before the `wire version mismatch` of each. It now says that the handshake failed.
