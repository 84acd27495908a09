# `sendfile` returns zeros under load (N341)

`writes/sendfile_zeros_after_log_rotation` failed one CI run: 1 of 676 calls returned 3,312 zeros. It is not fixed, and the case is unchanged.

**Wrong guess:** the size notices of 0.6.0 (`raise_size`) had caused it. With 40 to 80 copies of the case at once on 32 cores and Linux 7.3, 0.5.0 fails too:

| Version | Runs | With zeros | Most zeros in a call |
|---|--:|--:|--:|
| 0.5.0 | 80 | 1 | 1,000 |
| 0.6.0 | 120 | 2 | 2,400 |

No count exceeded a page. That fits N214, in which the thread gets no CPU between taking the last page and reading the size, but no run checked whether its
bound of 1 s had expired. That is the next step.
