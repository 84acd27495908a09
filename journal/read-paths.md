# Reads and writes when a LUN's owner fails

A read adds the next path after 500 ms or a failure, and keeps the first attempt. A timeout of 500 ms was rejected: it closes
the connection, so no read would finish on a slow link. A server that loses such a race is tried last for 10 s.
The cost: a read that queues for over 500 ms on a saturated array is executed once per path. Nothing was timed. `flow-control.md` removes that cost.

Writes follow the committed route, not a suspicion. While a probe of the owner is unanswered, the mount reloads the routes
about every 300 ms. A new owner closes the connections to the old one, so the uploads fail at once and use new space.
