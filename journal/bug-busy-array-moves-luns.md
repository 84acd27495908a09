# LUNs moved on an array that was only busy

**Found by** an independent test of the limits, by a model: 59 moves in 3 minutes, with 288 writers and readers on 16 servers of 2 MiB/s. Each move fails the writes in flight.

**Cause.** A probe counted as advancing only when an earlier request completed. A request reads its data and then the checksum table, and that second read joins the device's queue behind the probe.
So a queue of first reads looked like a stall, although the device completed one every 0.5 s. In each of 8 moves, the owner had reported 1.3 to 2.0 s without progress, and its standby at most 0.53 s.

**Fix.** Each successful read advances the probes that started after it. A read that overtakes a probe still does not.

| That load, one run each | Moves | Files written and read |
|---|--:|--:|
| Before, 50 s | 8 | 362 |
| After, 60 s | 0 | 372 |

Both counts of files include those that ended after the limit was lifted, so they show no change of the rate.

**Not chosen.** A higher ratio between the owner's stall and the standby's slowest read would delay every failover under load.

**Cost.** None found. A device that needs over 1.5 s for one transfer, beside a standby that needs a quarter of that, still loses its LUN, as [intended](bug-slow-disk-regains-luns.md).

**Test.** `EachReadOfARequestAdvancesTheProbesBehindIt`.
