# Version 0.9.1 at full size, on separate machines

## The questions

The fixes since [0.8.0](full-size-0.8.0.md) changed write leases, the timeouts of uploads and the replicas' connections, and none has run on more than one machine.

1. With 120 clients and 96 block servers, does `farm` still reach its share of plain TCP, with under 1% written twice, and no failed call, election or fence?
2. With 9 million files and under load, how long after a power loss of all machines does the store serve (G21), does every mount return by itself, and is anything lost? The last series missed the restart under load.
