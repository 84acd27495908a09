# Reply threads for every busy caller

**Problem.** With [fewer stdio calls](preload-streams.md), a `studio-job-start` job with the library still sends about 1,540 requests, against 1,420 in 0.6.0, and the rate stayed below
that version's. An open by a non-owner costs eight requests, and [none of them can be removed](preload-job-starts.md). So they had to become cheaper.

## Where a request's time goes

In a profile of one mount on a crowded machine (Linux 7.3, `studio-job-start`, plain), the wake-up of the caller took 47% of the daemon's CPU time, `epoll_wait` 7%, reading the request 4%, the inspection
of callers 3%, and the invalidation before each ACL 2%. A lookup in the daemon's cache took 1%. Faster handlers would therefore gain little.
A reply thread avoids that wake-up, but on a busy machine only [walks through origins](plain-mount-walks.md#built-reply-threads-that-share-cpus) got one, because the poller waited until the reply of a task was taken.
With the library, 8% of the replies were forwarded.

## Options

32 cores, Linux 6.18, array on tmpfs, 8 mounts of 4 threads, runs of 2 s. An environment variable selected the variant in one build. Each cell has two alternating runs, in jobs/s.

| First series, log on disk | `studio-job-start` | With the library | `job-start` | With the library |
|---|--:|--:|--:|--:|
| 0.6.0 | 18.2; 13.2 | 170; 156 | 111; 82 | 827; 729 |
| Unchanged | 25.5; 27.7 | 154; 111 | 111; 124 | 661; 738 |
| A: the poller posts the replies of tasks without a wait | 27.7; 27.8 | 138; 157 | 107; 119 | 715; 708 |
| A, and B: every caller with a burst gets a thread | 27.9; 26.7 | 169; 175 | 140; 129 | 740; 713 |

| Second series, log on tmpfs | `studio-job-start` | With the library | `job-start` |
|---|--:|--:|--:|
| B alone | 24.4; 28.0 | 177; 184 | 124; 125 |
| A and B | 24.0; 29.6 | 164; 191 | 120; 129 |
| **A, B, and C: a short reply is not queued for a helper** | 27.4; 35.7 | 177; 198 | 120; 152 |

B gives the library its gain, and raises the forwarded share from 8% to 62%. **Wrong guess:** that A alone would help. A spinning helper took most replies of tasks from the poller, and waited in its place,
so A pays only with C. The code applies C only to a caller that has a reply thread, because helpers still write the replies of all others in parallel.
It applies A on an idle machine too, where one mount made 3.7 jobs/s with it and C against 3.3 without (one run each).

`EventLoop::set_poll_hook` replaces the reader's spin loop, so sockets and timers are also served while a reply waits for its thread.

**Cost.** Reply threads spin at `SCHED_IDLE` for more callers: they had 8% of the machine's samples in a run of `studio-job-start` with the library, instead of 1%. They still start only while a CPU is spare, and stop when half of the replies miss them.

## What did not help

| Variant, on one mount | Result |
|---|---|
| All processes on two cores, plain: unchanged; A; no reply threads; reply threads without a spare CPU | 3.6; 3.3; 2.4; 3.6 jobs/s, one run each. 0.6.0 made 3.5 |
| Reply threads that yield at any load, with and without the backoff | No order in two rounds. The host withheld much CPU time in one of them |

## What limits the plain mount

A job sends 15,800 requests, of which 14,000 are the GETATTR and the ACL of an origin. A third search for a sound rule that removes them found none:

| Option | Why it fails |
|---|---|
| A timeout that the daemon invalidates right after the walk | The machine can be paused between the two |
| A mode without group bits and an unused group, in the reply to a permission check | It skips the ACL and permits the same calls. But the GETATTR of `stat` looks the same, and all callers share the inode |
| A timeout for a file between the LOOKUP and the OPEN of the library | Another process can hold that file with `O_PATH` |

With four callers the poller is saturated at 17 µs per request, and each caller waits about 70 µs per request. A job on a two-core client therefore still takes about a second, and needs the library to take less.
