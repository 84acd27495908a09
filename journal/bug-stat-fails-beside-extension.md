# G25: `stat` gives EIO while a local call extends the file

Found by an independent test of suspected bugs, by a model.

**Symptom.** A `truncate` waited for another mount's write lease, and its mount was paused for 3 s. A later `stat` gave EIO after 13 s.

**Cause.** During that call the kernel [takes no size from a reply](bug-stat-beside-truncation.md). Only the leader's notice raised it, with `FUSE_NOTIFY_STORE`, and the pause had lost the notice. The refresh then tried 10,000 times.

**Fix.** While a truncation or `fallocate` waits in the daemon, a refresh raises the size in the same way. The call waits for that raise before its reply, which can lower the size.

**Test.** `attributes/stat_fails_beside_extending_truncation`, whose `stat` now takes under 0.1 s.

**Cost.** One notification per refresh beside such a call.
