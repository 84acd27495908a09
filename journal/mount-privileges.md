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
