# A slow LUN made the leader purge the trash early

**Found by** a model that compared the manual with that of 0.7.0. No release had the bug.

**Symptom.** Once one LUN had been slow for 5 s, entries were purged while the faster half of the LUNs was over 90% full. The volume could be much emptier, and no writer had to wait.

**Cause.** [Striping](striping.md) added the LUNs below the median rate to those that waiting writers avoid, to keep room on the fast servers.

**Fix.** The conditions are those of 0.7.0 again. The rates do not choose among the entries either, because the ones that expire first must go first.

**Test.** `StripingTest.SlowServerCausesNoEarlyPurgeOfTrash` deletes 216 files that fill 85% of a volume on four uneven servers. Before the fix, 49 were purged.

**Cost.** A tenth of the frames, on uneven servers whose trash is full. The runs were `arenafs-read-benchmark farm --mounts 12 --seconds 25 --round-trip-us 5000 --rate-percent 50`, in a development build with a trash and
16 LUNs of 32 arenas of 16 MiB. The servers have 45 to 270 MB/s. The table has seeds 1, 2 and 3.

| | Frames in the last 10 simulated seconds | Entries purged early in the whole run |
|---|--:|--:|
| With a reserve on the faster half | 301, 323, 336 | 495, 499, 492 |
| **Without** | 270, 314, 277 | 392, 402, 411 |

## The preference for emptier LUNs

For the same full trash, placement had counted all LUNs over 75% full as equally full, so that an emptier one got no more writes there. That limit is removed too, because it gained nothing.
These are later runs of the same command and seeds, in a new development build.

| Relative weight of a LUN at 75, 82, 88 and 94% | Frames in the last 10 simulated seconds | In the whole run |
|---|--:|--:|
| 4, 4, 4, 4 | 267, 254, 279 | 652, 634, 673 |
| 4, 3.75, 3.5, 3.25 | 262, 288, 275 | 634, 649, 663 |
| **4, 3, 2, 1, as in 0.7.0** | 267, 274, 292 | 639, 647, 665 |

In a simulation with one LUN at 74% and the others at 84 to 93%, one or four new mounts wrote files of 1 MiB. The emptier LUN received:

| | Of 32 MiB on 4 LUNs | Of 64 MiB on 8 LUNs |
|---|--:|--:|
| With the limit | 15, 15 | 13, 8 |
| **Without** | 21, 20 | 23, 22 |

A mount uses the grants that it already holds in turn, so the preference applies from its next grant. `PlacementTest.GrantsAreProportionalToFreeSpaceOfNearlyFullLuns` checks it.
