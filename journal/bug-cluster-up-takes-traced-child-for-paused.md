# `cluster up` took a failing process for a paused one

**Found by** `test_failed_process_is_reported_with_its_log`, with the preset `asan`.

**How it showed.** A block server without its LUN exited with an error. The command printed "block-1 is paused" and "The cluster is up", and exited with 0.

**Cause.** The command does not wait for a stopped process. LeakSanitizer stops the exiting one with `ptrace`, as another tracer can.

**Fix.** The command waits for every process that it has started itself. If one stays stopped, it fails after its 60 s.

**Test.** `test_up_waits_for_a_new_process_that_stops_for_a_moment`.
