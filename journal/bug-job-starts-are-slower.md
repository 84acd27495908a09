# Job starts without the library seemed 15% to 25% slower

**Found by** a comparison of e7dff18f with db874ab6 on an idle 32-core virtual machine: 241, 231 and 266 against 166, 193 and 230 jobs/s in `job-start`.

**Most of it follows the host's load.** Five more alternating pairs, before the fix below. In brackets are the seconds for which the virtual CPUs waited for the host in that run of 27 s.

| Pair | `job-start`, e7dff18f | New | `studio-job-start`, e7dff18f | New |
|---|---|---|---|---|
| 1 | 158 (26.5) | 125 (38.0) | 33.0 | 28.9 |
| 2 | 205 (7.5) | 207 (2.7) | 30.8 | 36.9 |
| 3 | 232 (0.6) | 200 (5.2) | 35.3 | 34.4 |
| 4 | 229 (1.2) | 220 (1.0) | 34.6 | 33.8 |
| 5 | 232 (7.9) | 139 (66.5) | 27.8 | 23.8 |

The medians are 229 against 200, and 33.0 against 33.8. The only undisturbed pair, the fourth, differs by 4% and 2%, with 78 against 81 µs of CPU per request.
On a busy machine, three pairs of `job-start` took 62 to 76 ms of CPU per job against 63 to 71 ms, with the same requests.

**Cause of a part.** Each GETATTR called `is_own_thread` once more, which makes two system calls. In `perf`, `getpid` and `tgkill` rose from 1.4% to 2.2% of the daemon's CPU time.

**Fix.** That call is made only while the file is being resized. The result was not timed on the idle machine, whose noise exceeds the difference. No test asserts speed.
