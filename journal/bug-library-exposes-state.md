# The preload library exposed what permissions deny, and let a user stall the daemon

**Found by** an independent test of the client, by a model. The rows marked as leads came from its reading of the code.

| How it showed | Cause | Fix |
|---|---|---|
| After `setuid`, a process read a file behind a directory with mode 0700, and saw root's later names | The wrappers dropped only the block caches | One function drops all state, for every change of credentials, also through `syscall` |
| Lead: a cancelled `open` kept its state for ever | No destructor runs in a library without exceptions | A cleanup handler, which glibc also runs for `longjmp` |
| From the review of that lead: a child of `fork` kept the tables of other threads' calls | Their states stayed locked | A state names its thread, and the child releases the others |
| After the first fix, a second tester's child of `clone` or `_Fork` kept everything across `setuid` | Without the handlers of `fork`, it was taken for a child of `vfork` | A page with `MADV_WIPEONFORK` shows that it has its own memory |
| A masked directory's names were readable in the table | Only the library checked for submounts | The daemon reads the caller's `mountinfo` at each attachment |
| Lead: SELinux's `sandbox_t` counted as unconfined | The test was a prefix of the label, which is the SELinux user | The daemon compares the type |
| `access(R_OK \| X_OK)` combined two entries of an ACL | The table has the bits separately | The kernel gets that call |
| 60,000 mappings in each of 32 processes got the mount fenced | Each hole punch visits every mapping, and ran under the runtime's lock | Each domain frees its blocks on its own thread, with at most 4 MiB outstanding |
| Lead: a user's punches delay the daemon's `pread` of the mailbox | Both need the page's lock | That memory is never mapped, and is read without the runtime's lock |
| Lead: a removed cache kept its index, and no limit counted it | The destructor punched only the blocks | It punches all, and the cache counts until then |

With 16 processes of 60,000 mappings that punched the mailbox, root's slowest `statvfs` took 0.31 s before the fix and under 0.01 s after it (one run each). That is too little for a reliable test.

## Options (reasoned)

| Option | Outcome |
|---|---|
| Check for submounts at each request for records | Rejected. It would read `mountinfo` for each miss, and a process that has attached could already have opened the directory |
| Refuse only the mount that has the submount | Impossible: a FUSE request does not show its mount |
| Give no shared memory to a process that can change its IDs | Rejected. It is the only way to cover a system call in inline assembly at once, but turns the library off for root, and so in most containers. Such a change is detected at the next call instead |

## Cost

A submount on any mount of a volume turns the tables off for all its mounts in that namespace. An attachment reads `mountinfo`, and each attachment and miss hands the daemon's loop to another thread.
A process attaches again after `seteuid` or `setfsuid`. None of these was measured.

## Tests

`tests/cases/preload`: `setuid_keeps_root_table_and_directories`, `clone_child_keeps_root_table`, `preload_table_shows_masked_directory`, `access_combines_acl_groups` and `cache_mappings_stall_daemon`.
In `tests/posix/test_preload.py`: `test_credential_change_leaves_no_descriptor_or_mapping`, `test_daemon_does_not_map_the_mailbox` and `test_calls_are_right_in_handlers_and_children`.
`TableAccessTest` and `BlockStoreTest`. The label was not tested on a machine with SELinux.

## A jump out of the library's own steps

`test_calls_are_right_in_handlers_and_children[longjmp]` failed once under load. Its timer of 50 ms had fired before the blocked `open`, while the library had a state locked. That state then stays locked, and `setuid` cannot release it.
Releasing the calling thread's states would crash a program whose handler calls `setuid` and returns, and blocking signals costs two system calls per call. So the test now sends its signal once the `open` blocks. The jump was [fixed later](bug-library-keeps-state-after-jump.md).
