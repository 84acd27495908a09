# The leader moves LUNs away from a slow link

## Problem

With one of four links at a tenth, a frame took 4.0 s on 4 mounts. A simulation of `farm` on 40 mounts gave 12.7 to 17.7 s, against a limit of 3 s. Each mount
had to find the slow server for itself, and forgot it after 10 s. Their retries alone kept the slow link saturated, and reads of 300 ms never reached the 500 ms that start a race.

## Options

| Option | Result |
|---|---|
| Faster detection in each mount | Not built alone. The cost of the retries grows with the mounts, and a probe of an idle slow link looks healthy |
| The server measures its sockets' queues | Not built. It needs `TCP_INFO` of every connection, and a counterpart in the simulation |
| Mounts report to the leader | Not built. It is about 0.3 s sooner, but only the server knows its rate, which tells a slow link from a hot file |
| **Mounts mark their probes, and the heartbeat carries the count and the rates** | Chosen. The move is that of a failed owner, so it adds no state and no safety argument |

## Steps

The slowest frame in the simulation, over 3 to 9 seeds.

| Step | Slowest frame |
|---|---|
| The move, on links of 30 MiB/s | 14 to 23 s. The test's data lay unevenly, and its load was 83% of the measured peak |
| A slow standby refuses reads; even data; 70% of the measured peak | 3.3 to 4.4 s. The gain of each was not measured alone |
| Links of 60 MiB/s at twice the frame rate, and the highest rate of 700 ms as the current one | 2.7 to 4.7 s |
| A race after 150 ms instead of 500 ms | 2.1 to 2.5 s |

## What failed

- **Replies are counted when they are queued, not delivered.** A healthy link that drains a burst therefore shows delays at a low rate. With an instantaneous rate, a survivor of a killed
  server was found slow, and frames took 15 s. The current rate is now the highest of 700 ms, and nothing moves beside a failed server.
- **The end of a saturating run did the same on real processes,** at a ratio of 1.5: 72 against 125 MB/s. The real fault followed within 30 s, so its move came 25 s late, and a frame took 9.4 s.
  A slow link showed 6 to 17 against 105. The ratio is now 2.5, and delays at the peak rate excuse later ones.
- **Excusing 2 s after one such delay** postponed the move in 1 of 9 seeds, to a frame of 4.0 s. Each now adds 100 ms.
- **`cluster up` gave four servers four LUNs each,** so one of three survivors got half of a failed server's load: 105% of its link at 70% of the peak. They now get six. That is from arithmetic.
- **Using a new grant before the previous one** spreads a mount's first files better. It was dropped, because `DelayedWriteIsRejectedAfterFence` needs the second file on an open connection.
