# Monitoring

Each role needed metrics and a health endpoint, `top` needed every member's rates in one place, and alerts had to
outlast a change of the leader. None of that could cost a request more than a few nanoseconds, or wake an idle mount.

Unless stated otherwise, the figures are single runs of an `-O1` build on a 32-core virtual machine with a load average
near 70, so they are upper bounds.

## The HTTP server

| Library | Result |
|---|---|
| prometheus-cpp's `Exposer` (CivetWeb, a thread per connection) | With 4 threads, 4 silent clients blocked a scrape until its 12 s timeout. Its destructor took 1.7 s, which every unmount would pay |
| cpp-httplib | Not built: also a thread per connection, and it links OpenSSL and Brotli into every mount |
| libevent's `evhttp` (chosen) | One thread. A scrape succeeds beside 200 silent clients. The thread was not scheduled once in 20 idle seconds |

A blocked scrape looks like a dead process, so the first row would have raised false alerts. prometheus-cpp still
writes the text format. An idle mount has 16 MiB resident and uses 0.03% of a core, for its renewals.

`evhttp` 2.1 limits neither its connections nor the bytes that it buffers for a chunk header or during a response. The
server counts its events and stops accepting, and resets a connection at 32 KiB of input. The first version only called
`shutdown`. The flooding client of the test then hung for 40 s instead of getting an error, until `SO_LINGER` made the
close a reset.

## Recording

Nanoseconds per call on one thread at `-O2`, the range of three runs:

| | Counter | Histogram | With two clock readings |
|---|---|---|---|
| prometheus-cpp's `Counter` and `Histogram` | 8.5 to 9.0 | 22.6 to 23.4 | |
| Relaxed atomics in `base/metrics.h` (chosen) | 7.4 to 7.6 | 14.7 to 15.0 | 81.7 to 82.7 |

The library is nearly as fast. The atomics won because they need no registration, and keep the library out of the roles
and the simulation. The clock is the real cost. So a FUSE request and a request at the leader are only counted, and
only what waits for the network or a disk is timed. The leader therefore has no histogram of its own requests: the
members' histograms include it.

## Reading a role's state

Only tasks may read it. A task that publishes it periodically would wake an idle mount, and serve old values during a
stall. Instead the HTTP thread signals an `eventfd`, and a task describes the state. No answer within 2 s is itself the
health problem "stalled". A description is reused for 100 times its duration, which bounds the cost of any rate of
scrapes to about 1% of the role's time.

With 1,000 members, 4,000 grants and 400,000 arenas, a scrape of the leader took 6 ms (median of 20, worst 17 ms), and a
loop managed 860 scrapes per second. `top` took 75 ms.

The count of findings resolves each to its files, for up to 65,536 findings under the role's lock. That was acceptable
for a command and not for a poll, so the status counts exactly only up to 4,096.

## Members' rates

| Option | Verdict |
|---|---|
| `top` scrapes every member | The ports are on loopback by default, and one dead node delays the display |
| A request of its own to the leader | Doubles the requests of an idle member |
| Bytes in each renewal (chosen) | No request and no log entry. The leader stores at most 1 KiB per member without parsing it |

The member sends the differences of its latest interval, so `top --once` answers at once, also just after an election.
The simulation sends no report: its roles share the process-wide counters, so message sizes would depend on earlier runs.

## Alerts

`increase()` of a counter that every replica exports fires whenever one of them replays its log, and a counter that only
the leader exports loses the event that precedes a failover. The state machine instead keeps the times of the latest
fence and failed close, outside the bounded log of events, and the rules compare them with the clock. The test runs a
real Prometheus, injects each fault, kills the leader, and requires that no alert's start time changes.

A simulated week in `promtool test rules` took 17 s, so that test moves the due time instead of the clock.

## The map of arenas

The first map gave each of 1,000 owners a color, and put several LUNs in one wrapped band. In the screenshot of 400,000
arenas it was noise. Now each LUN has a band, and cells with many owners share one color until the user zooms in or
names an owner. Cache hits also moved to a chart of their own: at 40,000 per second they flattened the 800 operations
that reached the store.
