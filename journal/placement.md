# Placement across block servers

## Problem

Grants went to the LUNs in turn, and a member alternated between its grants. Every server therefore got the same number
of bytes. With 8 servers whose links ranged from 0.36 to 0.91 GB/s, each carried 0.28 to 0.39. With 100, the median
carried 0.194 GB/s, and the slowest link had 0.192.

## Options

| Option | |
|---|---|
| Each member estimates each server's rate | Not built. With 100 servers a member's estimates are mostly stale |
| Servers or members report their queues to the leader | Not built. It needs a new message, and stale reports send every writer to the same server |
| **The store counts each server's open grants** | A slow server's grants stay open for longer, so the count is its queue. It is exact, and already replicated |
| **A member picks the grant with the fewest bytes that are not yet durable** | It needs no estimate |
| **A member waits while every grant has 24 MiB queued**, and takes up to four grants | Otherwise a burst is divided evenly before the first reply arrives |

- Only grants of the last 60 s count. Idle members keep two each, and would otherwise steer a lone writer to the same few
  servers for ever.
- The count is divided by the free share of the server, in sixteenths. Below saturation a server's writes are proportional
  to its grants, so an emptier one catches up. A hard rule, such as skipping the fuller LUNs, would send all writes to a new
  server until it had caught up. That convergence is calculated; a unit test checks only the proportion of the grants.
- A write below 1 MiB never waits. The cost of waiting: a member has at most about eight complete extents in flight, so
  an array that needs 200 ms for a flush limits it to 0.7 GB/s, by calculation.
- One file has at most three uncommitted extents, and commits them in order. So a lone stream still waits for a slow server
  while it holds a grant there. The first version of the test wrote one stream, and passed only because the slow LUN had
  not yet registered.

## Results

[Sizing](sizing-of-0.1.0-and-0.7.0.md#bandwidth-and-block-servers) has the method. GB/s of 8 servers and 32 mounts, array on tmpfs, in
alternating runs:

| | Arenas of 256 MiB | Arenas of 64 MiB | 64 MiB, one link capped at 600 Mbit/s |
|---|---|---|---|
| In turn (`44c889b`) | 2.78, 2.89, 2.98 | 2.91, 3.00, 2.97 | 2.88, 2.87, 2.64 |
| By open grants and the shortest queue | 2.94, 3.09, 3.08 | | 3.04, 2.83 (later runs) |
| And waiting for a queue (chosen) | 3.21, 3.41, 3.44 | 3.01, 3.17, 3.16 | 2.84, 2.94, 2.93 |
| Plain TCP | | 3.79, 3.85, 3.58 | 3.48, 3.41, 3.43 |

The gain is 18% with the larger arenas, 11% of it from the waiting, and 6% with the smaller, where a burst uses up a grant
at once. The default of 1 GiB did not fit the machines' memory. Single runs with a queue of 12 MiB (3.07 against 3.54)
and with eight grants as well (3.45) showed no gain.

## Wrong guesses

- **That placement alone explained the 65% of linear.** That figure divided by eight times the first server, which had one of
  the fastest links, and kept 24 mounts for every size. Against the sum of the same servers, each alone, the old placement
  reaches 99% on these more even links.
- **That a capped link would slow all servers under the old placement.** It did not within the 22 s of a run. The probable
  reason is that its writes timed out after 3 s, so members suspended that server. That was not checked. These builds
  preceded the change that lets a write wait for a saturated server.
