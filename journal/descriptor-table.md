# Daemons reserve their descriptor tables

**Problem.** Linux doubles a process's table of descriptors on demand, from 64 entries. In a process with several threads, each doubling waits for an RCU grace period.
A mount that connects to 96 block servers doubles it two to four times, and so does a server when 120 mounts connect. Those calls hold the runtime's lock.

**How I knew.** I read it as a candidate for [two long pauses of mounts](bug-tests-share-one-cpu-weight.md) during failovers, which it does not prove: the kernel logged no RCU stall.
In a Python process with two threads, on 32 busy cores, two doublings took 22 and 40 ms. The effect on a workload was not measured.

**Change.** Servers and mounts grow the table to 16,384 entries before they serve. That costs about 130 KiB of kernel memory, and one grace period at the start.

**Test.** `test_daemons_reserve_their_descriptor_tables`.
