# Refusing to mount without privileges

**Problem.** Ten known issues, and parts of five more, needed a daemon outside the initial PID namespace or without
`CAP_DAC_READ_SEARCH`. There every request has the thread ID 0, and the daemon cannot open the kernel's inodes. Each patch inferred
the missing fact from the order of requests, and each inference had its own counterexample.

**Options.** More inference did not converge: the list grew while the patches were added. A warning leaves the wrong answers. So the
daemon refuses, before it joins, because a join fences the previous holder of the name.

**What it checks.** The inode numbers of `/proc/self/ns/pid` and `/proc/self/ns/user`, which are constants for the initial
namespaces, and three capabilities. The user namespace is needed because `capget` reports all capabilities inside one, although
`open_by_handle_at` and `/proc/PID/stack` test them in the initial one.

**Result.** The reproducers now run their *callers* in a PID namespace, under an ordinary daemon. All of them passed without another
change, including the 16 that were expected to fail: the kernel translates a caller's ID into the daemon's namespace.

**Wrong guess.** `hidden_caller` looked deletable. But `/proc` also shows the wrong credentials for a thread that borrows them, as the
kernel's NFS server and overlayfs do, so the rule that the kernel's own check implies the permission stays for those.

**Deleted with it.** The sticky check's record of what the kernel can have seen, the refresh of an inode by its last name, the retry
of a call by its hash, and each branch for thread ID 0 in the name and permission code.

## `kernel_cache = "all"` (N21)

The mode gave files a timeout, which the kernel honours after a suspend without any request. No variant on plain FUSE closes that.

| Design | Result |
|---|---|
| Long timeouts, with permissions and the whole path checked by the daemon | A prototype let another user open a FIFO of mode 0600, and `unlink("../x")` removed the old parent's file during a SIGSTOP, in 3 of 3 runs |
| Long timeouts, with a BPF hook that refuses cached attributes after the lease | Right in the prototype, with 4,477 requests per Python import instead of 16,572. But the hook applies to every file system of the machine, and a machine can refuse to load it |
| Make `"all"` mean the default | Chosen. It costs that mode's speed: 429 jobs/s against 183 in `job-start`, at `8ef16c5` |

The timer that zeroed a delayed reply's timeout went with it. In the default mode every walk first asks the daemon about its origin, so a
late timeout is harmless, and the pause tests pass without the timer.

A hypervisor that stops the guest's clock still defeats any lease, that of NFS too. `leases/stopped_clock_extends_cache_lease` shows it.
