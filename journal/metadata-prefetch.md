# Queries of a cold job

## Problem

At full size a cold job of `studio-job-start` sent 215 to 249 queries in sequence, of 5 to 36 ms each. A temporary trace in
`Session::fetch` gave each query's kind and key, on a local cluster with a publisher of two versions per second.

| 0.7.0, one mount | Present name | Absent name | Listing | Hot key | No lease | Repeated key | Sum |
|---|--:|--:|--:|--:|--:|--:|--:|
| One cold job | 233 | 144 | 66 | 0 | 1 | 2 | 446 |
| The next job | 42 | 89 | 9 | 0 | 0 | 0 | 140 |
| Four cold jobs with the library | 298 | 221 | 71 | 24 | 1 | 165 | 780 |

A warm job was not warm: it tries names that no earlier job has tried. Ten cold `farm` frames sent 414 queries, and the same
frames again 24. **Wrong guess:** that renewals after idleness matter. They cost one query.

## Each mechanism's own gain

Queries of a cold mount, single runs, with temporary switches. The first column varies by about 5, and the last by 100 or more.

| | One job | With the library | Four jobs | With the library |
|---|--:|--:|--:|--:|
| None | 449 | 401 | 748 | 928 |
| Only absent names from cached listings | 399 | 403 | 630 | 814 |
| Only shared concurrent misses | 445 | 397 | 716 | 586 |
| Only the rest of the path | 449 | 327 | 727 | 701 |
| Only speculative results | 186 | 144 | 454 | 367 |
| All four | 44 | 45 | 40 | 44 |
| And sibling directories | 24 | 23 | 24 | 17 |

The first and the fourth need each other: a speculative listing is what answers the absent names.

## Decisions

| Question | Chosen | Otherwise |
|---|---|---|
| Who selects the results | The leader. The totals of quotas give a subtree's size in one row | The mount would need a round trip per level |
| Which leases | An entry and an inode per result, as for a lookup | Entries under the listing's lease halve the leader's state, but each publication would drop all names of its package, and the tracker of renamed directories needs recalls by name |
| Absent names in the library's tables | The listing is published, if the domain may read it. Otherwise the name gets a query and a lease | A derived record would never be recalled. A listing would show the names of a directory with mode 0711 |
| A second miss of one key | It waits, and searches the cache again | The first one's result can be older than the second call, unless it is leased. A key whose last result was not leased therefore does not wait |
| A reply that a recall has overtaken | Only the recalled keys are discarded | One recall of anything discarded 256 results, which the leader does not send twice |
| Unused results | A token bucket per mount | A fixed limit cannot serve both `git status`, which uses 98%, and `find`, which uses 13% |
| When a key is hot | From its sixth recall | A publication has four, so a package's directory became hot exactly when it stopped changing. One run of four warm jobs sent 234 queries. Its own gain was not isolated |

**Revealed inodes.** The leader tells every mount that has ever seen a file about each extension of it. If 120 mounts each prefetched a directory of logs,
each append would wait for all of them until their sessions ended. Speculative inodes therefore have their own index, from which a mount removes those that were recalled unused.

**Wrong guess: that the bucket limits waste well enough.** The first version took every subtree that fit, and a use earned 16 tokens. With 25 old versions per package,
a cold job got 3,200 results and used 300 to 500. A bucket permits its whole income to be wasted. Taking only the newest subtree, except in a traversal, left 1,200.

## Results

Queries of a cold mount on a tree of 1,461 inodes: Python's standard library in a Git repository. Single runs; repetitions differed by at most 2.
The rule for traversals was made with `find` and `ls -lR` in mind. No constant was tuned to these programs.

| | 0.7.0 | Now | Speculative results; used |
|---|--:|--:|--:|
| Python imports | 327 | 14 | 1,332; 398 |
| `ls -lR` | 320 | 13 | 1,555; 1,500 |
| `git status` | 1,596 | 19 | 1,550; 1,517 |
| `find -name` | 174 | 13 | 1,515; 195 |
| `tar -c` | 355 | 14 | 1,555; 1,553 |
| One `stat` of six components, with the library | 7 | 6 | 253; 1 |
| Ten cold `farm` frames; with the library | 414; 414 | 29; 52 | 1,248; 231 |

Their times on the shared test machine varied by a factor of two between runs of one build, and show nothing.

On 24 client machines with 4 jobs each, single runs. The new build has other changes too, among them the prefetch of small files' contents, and lacks the sibling directories.

| Median job, s (queries of all mounts) | Cold | Warm | Ratio |
|---|--:|--:|--:|
| 0.6.0 | 2.33 (24,061) | 1.63 (14,824) | 1.4 |
| New | 1.47 (1,269) | 1.10 (729) | 1.3 |
| 0.6.0 with the library | 1.41 (25,551) | 0.65 (6,495) | 2.2 |
| New with the library | 0.72 (1,015) | 0.27 (375) | 2.7 |

**The goal of 1.5 is missed with the library**, because the warm job gained more. A cold mount there still sent 42 queries of 7.7 ms, and read every file for the first time.

## Costs

| 120 local mounts, 4 cold jobs each, with the library | Queries | Speculative results | The leader's CPU time for answering, without its network |
|---|--:|--:|--:|
| All four mechanisms off | 101,022 | 0 | 0.95 s |
| First version, 25 old versions per package | 6,465 | 389,342 | 2.17 s |
| Now | 3,587 | 97,761 | 0.68 s |
| Now, 25 old versions per package | 3,305 | 144,770 | 0.82 s |

These are single runs, eight mounts at a time. The first two took 23 and 43 s on the busy machine and the others 5 s, so they saw more publications.
A result takes 5 to 7 µs, and a plain query 9.

| Recalls, three alternating runs | 0.7.0 | Now |
|---|--:|--:|
| Nine mounts use one file of a directory. Another appends to the other 99 | 0 | 891 |
| It appends to them again | 0 | 0 to 1 |
| `hot-directory`, 6 mounts, 300 creates/s | 2,415 to 2,417 | 2,417 to 2,424 |
| Its median create, ms | 9, 20, 8 | 685, 8, 6 |
| `studio-farm`, 6 mounts, with its cleanup | 6,222 to 6,266 | 7,321 to 7,964 |

The run with 685 ms coincided with the start of a lint run, and had the same counts as the others. `rm -rf` of the tree above, after its eight readers, sent 23,175 recalls instead of 17,622.

## Not done

- A version that is younger than 0.5 s takes up to 12 queries, and an older new one takes two.
- The first `stat` of an idle mount still takes one query per component with the library. The cause was not found.
- Through FUSE, `stat` asks the leader about each hot directory on its path.
