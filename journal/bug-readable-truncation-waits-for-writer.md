# N434: a truncation to zero through `O_RDWR` waits for 42 s

Found by an independent test of [the fix of J7](bug-handover-drops-data-in-outage.md), by a model.

**Symptom.** A mount with an accepted write could not reach the array. `open(O_RDWR | O_TRUNC)` on another mount waited for 42 s, and a truncation by path for 6 s.

**Cause.** With an `O_RDWR` descriptor, a truncation first requests the exclusive page lease. That request did not state that the file would be erased, so the holder extended the handover.

**Fix.** The request has `Mutation.erases_data` while such a truncation waits. The mount repeats the request every 2 s, and the leader keeps only the flag of the latest one.
The holder must not drop data for a truncation that will not happen. So the wait ends, and the flag with it, if the caller is killed or its handle has failed.

**Tests.** `dropped_data/readable_truncation_waits_for_cut_off_writer` fails without the fix. `killed_readable_truncation_drops_write` covers the withdrawal of the flag.

**Cost.** One optional field, which the state machine ignores. With a leader or a mount of 0.9.0, the wait remains 42 s.
