# A thread for each name lookup (N386)

**Found by** the [runs at full size](full-size-0.8.0.md#what-breaks). A process with 32 members lost its leases after its start, with 41 s of system time on a starved virtual machine.

**Suspected cause.** Each member had its own resolver, which started a thread for each name: up to 3,072 threads for 96 block servers.

**Fix.** The resolvers of a process share one `LookupPool`. It has one pending lookup per name, so 96 threads there, and at most 512. Its threads end with the queue, and it caches no result.

**Wrong guess.** The first limit was 32 threads. An independent test of that fix, by a model, showed that 32 hanging names then made `status` report a healthy server as unreachable.

**Test.** `LookupPoolTest` and `luns/hanging_lookups_block_other_names`. The failure itself needs that machine and was not repeated, so its known issue stays.
