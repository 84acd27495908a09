# An overlay on a mount lost privileges, and gave ESTALE, EPERM and EACCES

**Found by** an independent test of the client, by a model.

**Cause.** The daemon infers what a FUSE request omits from the system call that usually sends it. An overlay sends the same requests from inside the kernel, in other sequences,
and with its mounter's capabilities, which `/proc` does not show. The caller's stack does show an overlay, and the daemon now reads it only where the answer depends on that.

| How it showed | The wrong inference | Fix |
|---|---|---|
| A copy-up lost set-user-ID, set-group-ID and `security.capability` | A new owner or size always clears them | A copy-up keeps them |
| A copy-up by root without `CAP_SYS_ADMIN` lost `trusted.` attributes | The thread's capabilities apply | In an overlay, uid 0 has all, as it already had for other callers |
| `mkdir` over a whiteout gave EACCES under a default ACL | The same | The kernel's check stands if it has used the current permissions |
| A creation over a whiteout gave EPERM in a sticky directory | The same | The kernel's check stands for a whiteout |
| A renamed directory left a name that could not be removed | An `unlink` follows a lookup of its name | A rename ends the thread's lookups of both names |
| After `ln a b; rm a`, each call on `b` gave ESTALE | A LOOKUP is for the name in a path | The overlay's revalidation of a name that it has removed gets the file that had it |
| `RENAME_WHITEOUT` exceeded an inode quota | An overlay needs it to delete a file | From rules version 6, it is checked. An overlay deletes with `mknod` or `link` |

**Wrong guess.** The change of owner seemed to be the only step that removed `security.capability`. The copy-up also sets the size after the attributes, so the daemon sets the capability again.

## Still open

The overlay keeps the first name of a file for all its links. If another file takes that name, or several linked files lose the same name, the same LOOKUP stands for each of them,
and only the newest gets the right answer. The others give ESTALE until the kernel drops their entries (`overlay_hard_link_of_replaced_name_gives_estale`).

| Option (reasoned) | Outcome |
|---|---|
| An entry timeout | The kernel resets it at the removal, and plain callers would share it |
| Guess again when the kernel repeats the call | A repetition looks like a second call, and a wrong guess fails the file that works today |
| Read the call's path | A symbolic link or a descriptor hides the name |

`ovl_dentry_revalidate_common` (`fs/overlayfs/super.c`) revalidates the one upper entry of the inode, and `fuse_dentry_revalidate` sends only its parent and name. No request has the overlay's own path.

## Later fixes (G14)

| How it showed | Cause | Fix |
|---|---|---|
| Another user's write kept set-group-ID on a file without group execution | The overlay asks for its removal with `ATTR_KILL_SGID`, which `fuse_setattr` (`fs/fuse/dir.c`) honours only beside `S_IXGRP`. The WRITE then has the mounter's IDs | If the stack shows an overlay, and no copy-up, the daemon decides by the thread's own credentials |
| The copy-up of an empty file lost `security.capability` | A check for the size zero would have slowed every `O_TRUNC` | It is made only if the kernel can have had that size already |

Each costs one read of the stack: for a write to a file with that mode, and for a truncation of an empty file. Tests: `overlay_write_keeps_set_group_id` and `overlay_copy_up_clears_privileges`.

## Cost

One read of the caller's stack for a `chown` of both IDs, a `truncate` by path to a positive size, and the removal of one of several links. It was not measured.

## Tests

`tests/cases/overlays`, `tests/cases/quotas/whiteout_exceeds_inode_quota.py` and `test_overlay_keeps_links_and_still_clears_privileges`.
