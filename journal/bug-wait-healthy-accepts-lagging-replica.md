# `wait-healthy` accepted a replica that was 100 s behind (N286)

Found by an independent test of the tools, by a model.

**Symptom.** A follower on a link of 1 MiB/s had applied 179 of 1,825 entries. The command succeeded, the other follower was stopped, and `mkdir` gave EIO.

**Cause.** The leader bounds the lag only by 16,384 entries, whatever their size.

**Fix.** The command takes the highest applied index as a target, which every replica must reach within 10 s. Otherwise it starts again with a new target.
The target is fixed during a round, so continuous mutations do not keep the command waiting.

**Test.** `commands/wait_healthy_accepts_lagging_replica`.

**Cost.** The command polls until the followers have learned the commit index. The promotion of a new replica still uses the entry count.
