# Concurrent recalls livelock a mount

**Found by** an independent test of the limits, by a model. With no fault, 2,000 page loads on other mounts of files that one mount had mapped saturated its CPUs. The readers got SIGBUS after 60 s, and in some runs the mount was fenced.

**Cause.** Beyond 16, each drop and each pass of an inode's lock started a thread. That thread polled for its isolated child every 100 µs. Each also had a polling task, which woke the waiters of all threads.

| Option | Verdict |
|---|---|
| A fixed pool | Its threads can all wait for pages whose READs need a later drop. Not built |
| 16 more threads, each of which stops counting after 0.1 s | Chosen. Blocked threads cost no CPU, and at most 160 are added per second |

**Fix.** That limit. An isolated thread is joined without polling. One task polls all other threads, and wakes only the waiters of those that have advanced. The wait for a pass backs off to 0.1 s.
The 2,000 loads now take 1.7 s on 8 CPUs of a shared machine.

**Cost.** While 32 threads are blocked, each further notification waits for up to 0.1 s per 16 that precede it.

**Tests.** The cases `concurrent_recalls_fence_mount` and `outage_fences_mount_with_mapped_files`, in which a lapse recalls all files at once.
