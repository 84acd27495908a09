# AddressSanitizer, UBSan and the external suites before 0.9.0

No full run with these sanitizers had seen 0.7.0 or 0.8.0. Everything below ran on `32f9e91c`, on one machine with load averages of 50 to 270.

## Preset `asan`, with the options of `scripts/test-sanitizers.sh`

No process reported a memory error, a leak or undefined behaviour. The script itself did not run, and neither did all of its tests.

| Tests | Ran | Result |
|---|---|---|
| Unit tests | All. Those after `metadata_test` in ctest's order, except `fuzz_test`, with `ARENAFS_SEED_COUNT=5` | Passed |
| Simulation | 112 of 543, most of which differ only in the seed. The random runs had 1 or 2 seeds each | 103 passed. 9 were stopped after 40 s, and have no result |
| `tests/faults`, `test_takeover*.py` | All 173 without the marker `long` | Passed |
| Other tests on real processes, including the histories | 614 of 1,046, with one parameter of each function first | 608 passed, 6 skipped |
| Cases of `writes`, `reads`, `dropped_data`, `failover` and `daemon` | 117 of 118, without the markers `long`, `cpu_heavy` and `exclusive` | 105 passed, 10 expected failures, 1 skipped, 1 failed |

- The failure is `daemon/handles_exceed_memory_limit`. It bounds the growth of the resident size by 64 MiB and measured 249 MiB, while the sanitizer retains up to 256 MiB of freed memory. The script runs no case by default.
- One report file had only LeakSanitizer's "Unable to get registers from thread". It was written while a test run was being interrupted, probably by a process that was killed during its leak check. It did not recur.
- `AcceptsSomeMutationsAndRefusesOthers` fails with 5 seeds, and passes with its 500.
- The cases inject faults with `LD_PRELOAD` and did not set `verify_asan_link_order=0`. The fixture for network file systems set it by replacing `ASAN_OPTIONS`, so its processes wrote no report file. The script now sets the option for all tests, as the run of the cases did.

## External suites, on the release build

`test_external_suites.py` with pjdfstest `85a8aea` and `fsx` of xfstests `51346b3c`, on Linux 7.3: 15 groups of pjdfstest, 3 modes of `fsx` and 2 of fio.

| Mode | Result |
|---|---|
| Plain | 20 passed |
| Preload library | 20 passed |
| `ARENAFS_BASELINE_KERNEL=1` | 20 passed |
