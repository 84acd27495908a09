# ThreadSanitizer after two releases without it

| Finding | Cause | Change |
|---|---|---|
| The build failed | GCC refuses `atomic_thread_fence` under `-Werror=tsan`. The shared tables' sequence locks need it | `-Wno-tsan`. Their readers are in other processes, which the sanitizer does not see |
| Every takeover crashed in the successor, with a jump to a small address or a bad `delete` | Protobuf 3.21's `MapFieldBase` has two more members if `__SANITIZE_THREAD__` is defined. The system's library read them as the arena, and freed the arena's address | `cmake/thread_sanitizer` hides the macro from that one header. A program of three lines crashes without it |
| Two threads write one `FillRequest` in the library | The ring has no synchronization by design: a request is a hint | Suppressed |
| The tests under `bench` ran `build/release` | `bench/systems.py` ignored `ARENAFS_BUILD_DIRECTORY` | It uses it |

**Wrong guess.** The crash looked like a corrupt heap, because maps had been in messages since 0.1.0. Those are on the heap, where the misread
arena is zero by luck. The takeover state is the first with maps in an arena.

Undefining the macro for the whole build was rejected: libstdc++ uses it to make the counts of `shared_ptr` visible to the sanitizer.

## The run

The code of 0.6.0 ran in several batches, at load averages of 100 to 900, with the takeover state outside an arena in place of the header above.
Omitted were `tests/cases`, the packages' tests, and the unit tests of Raft and of the simulation, which have one thread. Of the later code, only `system_test` ran.
About 1,050 tests on real processes passed, and no daemon had a report. Three failed without one:

| Test | Failure |
|---|---|
| `test_unreachable_lun_delays_the_pass_and_gives_no_finding` | The LUNs failed over before `fsck` started. The test now has one path |
| `test_file_is_compacted_during_random_overwrites` | The used space stayed above its bound for 150 s while the overwrites continued. Not diagnosed |
| `test_read_into_mapping_is_kept[current-write_remotely]` | EIO, with "cannot store length=1048576 of a read in a mapping". Not diagnosed |
