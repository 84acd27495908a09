# N120: work without a bound in the client

Found by an independent test of limits, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Small writes to 40,000 open files blocked the event loop until the lease lapsed | With the write budget exhausted, every write scanned every written file | The budget bounds the memory that no commit is freeing, and the scan runs only above 5/8 of the limit. It lowers that to 1/2 |
| `SEEK_HOLE` in a fragmented file never ended beside another mount's appends | The seek restarted at each new data version | After two restarts it continues in the newer version |

**Tests.** `many_open_files_lapse_lease` and `seek_hole_never_ends`.

**Cost.** A seek in a file that changes three times during the call sees no single version. Each offset that it skips had the other kind
at some time during the call.

## Independent test of the fix

A test by a model, with one run, ran `SEEK_HOLE`, `fallocate` and reads on 60,000 slices beside remote `O_SYNC` overwrites. The fix held;
40,000 open files were not tested.
