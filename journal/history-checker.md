# History checker

## Problem

A path walk is several reads, so an operation is a small program and not one step. Paused and failed calls stay
pending across thousands of others.

## Search

| Option | Assessment |
|---|---|
| Every read as a step of an ordinary linearizability search | Not built: about 5 positions for each concurrent call multiply |
| Breadth first, with the set of all states | Not built: each ambiguous order during a pause can double the set |
| Depth first on mutations, with a set of cursors per call for reads | Built |

On a local ext4 directory with 12 threads, 216,386 operations needed 303,090 states and 2.7 s of CPU time. On
tmpfs, 434,773 operations needed 276,750 states and 3.0 s.

## A wrong guess

The first version reduced a call's cursors to "done" as soon as a read could finish it. That is right for
read-only calls. But a `chmod` of a replaced inode and a `rename` between two links of one inode also finish
without an effect, and lost the option to change the tree. Validation on local file systems showed false
violations in 1 of 9 groups on tmpfs and 6 of 9 on ext4, and none after the fix.

## A workload that missed the cache

The first workload changed every name many times per second, and the leader stops leasing such names. A client
that ignored one recall in 500 passed a 5 s run. Every second group is now mostly read, and a client
that ignored one recall in 200 then failed two 5 s runs out of two.

## What the Spin model found

With every defence and two simultaneous rollbacks, `recovery.pml` loses an entry that was acknowledged because
all replicas held it. The watermark is behind such an entry by up to one refresh interval, so two rolled-back
replicas pass the watermark check. Raising the watermark before every acknowledgement would close this, at one
more round trip and disk write per commit. The model states the assumption instead, and a test keeps the
counterexample.

## What the harness found

One of six 10-minute runs (3.1 million operations together) listed a directory with two files as empty. A
`rename("d1", "d1")` had looked up its source before, and its target after, another node replaced `d1`. The store
saw one name and did nothing, and the kernel marked the new, live directory as dead. `rmdir` and any `rename` over
a directory have the same race, and a test with concurrent exchanges reproduced it within a second.

FUSE does not say which inode the kernel is about to mark. The mount now remembers each thread's last lookup and
sends that directory with the mutation, and the store answers ESTALE if it would remove another. The kernel then
looks up again, once, so a call that loses the race twice returns ESTALE. This relies on zero entry timeouts.

## Large chunks and unexplained errors (N53)

A reading of the code, by a model, found that no write crossed a page, and that any call with a path could give ESTALE or EINTR.
A quarter of the groups now use chunks of 32 KiB, which must be whole unless the reader's own mount is writing or truncating.
EINTR is a violation, and so is ESTALE without a concurrent mutation. ENOMEM from a lookup stands for EIO, but must have no effect.
The stricter checks found no violation in five runs of the fault tests in each kernel mode.

The model test still calls `fstat` before `copy_file_range`. Without it, a copy of another mount's new 100 bytes returns 0, which is the open N17.
