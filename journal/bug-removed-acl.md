# A check combined the old mode with the absence of an ACL

**Problem.** `acl_permission_check` reads the mode, and then asks for the ACL. On FUSE those are a GETATTR and a GETXATTR. If another mount removes the ACL between them, as
`setfacl -b` does, the old mode decides alone, although its group bits were the ACL's mask and the ACL could deny a user. The answer then fits neither state.

It was found by alternating two states that both deny a user (mode 0755 with an ACL against that user; 0700 without one), and two that both permit one.

| Two readers, 6 s, a busy machine | Changes of each inode | Wrongly permitted | Wrongly refused |
|---|--:|--:|--:|
| A local file system | 208,180; 70,632 | 5,489 | 1,034 |
| arenafs 0.6.0 | 284; 287 | 38 | 36 |

So Linux has the same race, for nanoseconds. Here the window is a round trip.

| Option | Verdict |
|---|---|
| ESTALE from the GETXATTR | A call on a descriptor does not repeat, and a call by path only once |
| Pair each thread's GETATTR with its GETXATTR | The kernel's mode can come from another thread's reply, or from its cache |
| **Reply with the three entries that equal the current mode** | Chosen. An ACL decides without the mode, so the answer is that of the current state |

The substitute is sent only while the kernel can have another mode that came with extended attributes, and for 5 s afterwards. It is never cached, and the `getxattr` calls still get ENODATA.
A reader of ACLs that the daemon cannot recognize, such as the NFS server, can see it, and it grants what the mode grants.

**What remains, as on a local file system.** A caller that gets no CPU for 5 s between the two steps, and a check that overlaps both a `chown` and a change of the ACL.

Test: `permissions/removed_acl_permits_by_old_mode`. Without the fix, 38 of its 1,251 answers were wrong.
