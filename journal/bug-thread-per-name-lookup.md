# A thread for each name lookup (N386)

**Found by** the [runs at full size](full-size-0.8.0.md#what-breaks). A process with 32 members lost its leases after its start, with 41 s of system time on a starved virtual machine.

**Suspected cause.** Each member had its own resolver, which started a thread for each name: up to 3,072 threads for 96 block servers.

**Fix.** The resolvers of a process share one `LookupPool`. It has at most 32 threads, and one pending lookup per name. Its threads end with the queue, and it caches no result.

**Cost.** While 32 lookups hang, other names wait too. A name that has been resolved before uses its earlier result after 100 ms.

**Test.** `LookupPoolTest`. The failure itself needs that machine and was not repeated, so its known issue stays.
