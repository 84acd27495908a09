# Contradictions between the documents

An independent reading of the documents of `fbe121d`, by a model, listed 17 contradictions. Each was compared with the current pages again.

| | Subject | Resolution |
|--:|---|---|
| 1 | The README had four promises, docs/promises.md five | The README has all five, and the refusal of I/O without a lease |
| 2 | Every change is visible in the next call, but FUSE has exceptions | The rule stands. Most exceptions were fixed, and the rest are known issues (N17, N18), to which both pages point |
| 3 | "Any pause" against a stopped clock | Both pages need a clock that advances. The difference is the known issue N21 |
| 4 | The stale windows of `kernel_cache = "all"` | docs/promises.md names all three, and N21 lists them as a bug |
| 5 | ENOSPC with free blocks | docs/space.md names the full file system under sparse LUNs |
| 6 | Overwrites always work | docs/quotas.md speaks only of EDQUOT. Truncation on a full array was [fixed](bug-no-space-blocks-deallocation.md) |
| 7 | A process reads its file once | docs/configuration.md says when a block server reads it again |
| 8 | The bounds of `operation_timeout` and `commit_interval` | Their rows say which waits they bound. A writer [waits for a slow array](bug-saturated-array-resends.md) instead of failing |
| 9 | Three replicas tolerate the loss of one | docs/configuration.md names the block servers. [Elections on a saturated array](bug-election-on-saturated-array.md) were fixed |
| 10 | Loss of the last 100 ms after a rollback | [Fixed in the system](bug-majority-rollback.md) |
| 11 | Which mounts of a retired member exit | One that starts exits, and one that runs gives EIO |
| 12 | Exit code 2 | docs/commands.md and the manual page name `scrub run --wait`. The manual page has the codes of `mount.arenafs` |
| 13 | A reader refuses other versions, and reads old snapshots | docs/formats.md lists the readable versions of each format |
| 14 | A pass takes a week, or 31 days | The week is for 400 TB |
| 15 | A fence of a mount whose link to the leader had failed | That mount was cut off from the leader. docs/promises.md speaks of its own runs. A leader that [few mounts reach](bug-unreachable-leader.md) hands over |
| 16 | The units cannot write under `/home` | docs/configuration.md points to that restriction |
| 17 | The SIGKILL test failed in baseline kernel mode | [Fixed in the system](bug-short-buffered-read.md) |
