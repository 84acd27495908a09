# Moves between the paths of a LUN

A dead block server made its data unreadable until an administrator moved its LUNs. These choices are reasoned, and none was timed.

- **One heartbeat per server.** `WatchLun` waits 2 s, which is the whole timeout. `WatchPaths` returns every 250 ms and also carries the members, so a standby needs no watch per LUN.
- **`standby_luns` is its own key.** Repeated ids in `luns` would change `format`, restores and the capacity, and would not name a preferred server.
- **A destructive fence waits 30 s.** The quarantine already makes a move safe, so an immediate fence would end a server for a pause of 2 s and gain nothing.
- **The return is an ordinary move.** The responsive owner drains and reports it, so it needs no handshake.
