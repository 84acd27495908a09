# Readers with `sendfile` starved a truncation

**Found by** an independent test of the client, by a model.

**How it showed.** Two mounts resized a file, and at least two programs on one of them read it with `sendfile`. With no fault, that mount's `ftruncate` waited for as long as they continued (76 s), and each `sendfile` gave EINTR.

**Causes and fixes.** During a truncation the kernel discards each lower size, so a load fails if the kernel's size is too large. Three loops followed from that.

| Cause | Fix |
|---|---|
| The SETATTR waited for all size updates. Loads pass a waiting change while an update runs, because it can wait for their page, and each load started another lowering | Loads start at most two lowerings per attribute change. Raises are not limited: they are never discarded, and a load can need one |
| After the reply, `truncate_inode_pages_range` (mm/truncate.c) repeats until it finds no page above the new size. Another mount's extension raised the kernel's size meanwhile, and the readers kept adding pages there | `pin_lease_for_truncation` keeps the shared lease from the store's answer until the caller has left that step, as the exclusive lease already did. The reply has the size under the lease |
| The notice of an extension that *preceded* the truncation raised the size after the reply, with the same effect. It had been acknowledged at once, because the kernel's size was still larger | `wait_for_earlier_raises` precedes the reply |

The last two fixes only delay a reply or a recall, and each wait has a timeout, after which the earlier order applies.

Measured with 8 readers, on a machine with a load of 100 to 250:

| Version | Longest `ftruncate` | EINTR |
|---|--:|--:|
| Before | No end | 978 of 1,083 |
| First fix | No end in 1 of 6 runs | 427 of 863 in that run |
| First two | No end in 4 of 12 runs | |
| All, 4 runs of 40 s | 0.51 s | 6 of 197,170 |

| Option | Why not |
|---|---|
| Delay the raise of a notice until the truncation has ended | The READ whose page it needs waits for the extension, which waits for the notice |
| Fail the READs sooner | Readers that retry still keep a page in the range |
| Take the exclusive lease | A pause of this mount would block all page loads of the file until its fence |

**Cost.** Only for an open file that has had a page load on the mount. Its truncation takes the shared lease and reads the attributes once more. It waits for that lease for 0.3 s, or for 3 s while a READ waits too,
and for 0.2 s if a raise waits for a page. Another mount's change waits until the kernel has dropped the pages.

**What remains.** A rare EINTR between the start of a truncation and its reply, which [POSIX behaviour](../docs/posix.md) describes.
The second loop is still possible if one of those timeouts passes, or if the file's first load follows the reply. Neither was seen.

The longer time before the reply exposed [another bug](bug-load-overtakes-truncation.md).

**Test.** `mappings/sendfile_starves_truncation`.
