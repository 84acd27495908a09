# One sequence of losses per inode

**Problem.** Two counters, three copies per handle and three flags guessed whether a program had seen an error. A child's `close` could count (N310),
and an `fsync` that the kernel failed by itself did not, so truncations failed until a second one (N311).

**Design.** `LossState` numbers an inode's failures, and each handle has cursors into it, as with Linux's `errseq_t`. Each handle gets the error once at a truncation or
hole punch, whatever other programs have received. No `close` counts, so the daemon need not identify the closing process.

| Alternative, compared by reasoning | Why not |
|---|---|
| Refuse every `rename` until a rewrite | A program whose `write` has failed could not move the file aside on a full array. So `is_reported` remains |
| One cursor per handle | A failed handle must stay failed after its report, so it also keeps the position of its open |
| Fail `sendfile` of cached pages (N274) | `filemap_splice_read` sends no request. The bytes are the committed ones |

## Killed writers (N35)

An [earlier attempt](bug-sigkill-during-invalidation.md) ended only FSYNC. Now a write, `fsync` or `close` times out once it has waited for 2 s, no upload has advanced for as long,
and `/proc` shows a SIGKILL. That uses the paths of `operation_timeout`, so the commit and the unlock continue in the background. An exiting process has the signal only in `ShdPnd`.
