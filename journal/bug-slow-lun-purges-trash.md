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
