# The schedule of CI

**Problem.** A run with a warm compiler cache took 723 s, and one without took 843 s. In the first, the unit tests took 107 s beside the
linters, 1,337 tests took 254 s on 48 workers, and 15 CPU-heavy cases took 348 s one at a time (450 s in another run).

| Option | Result |
|---|---|
| The heavy cases in the common queue | Not built. They assert bounds of 0.1 to 3 s on calls, and that no election occurs |
| A set of 10 CPUs for each heavy case | Chosen. The longest takes 119 to 133 s on all CPUs, and the others about 200 s in all, so more than three sets gain nothing |
| `retry_window_stalls_mount` in such a set | Rejected. Its trigger needs 8,600 mutations per second, and it is skipped below that, so it runs alone |
| Sorting the tests for xdist's scheduler | Rejected from its source: version 3.1 sends consecutive chunks, so one worker would get the six longest tests |
| A scheduler that keeps two tests per worker, longest first | Chosen. A worker needs the next test before it starts one, so the shortest tests fill the first waiting positions |
| Linters at nice 19 and unit tests beside the common queue | Chosen, with a half and a quarter of the cores |

## Unity builds

Batches of 8 in alphabetical order needed 13 renamed constants, and each new file would move the boundaries and expose another collision.
Two file-local overloads in one batch could also change a call's meaning without an error. CMake therefore groups only sources that
define different names, by a regular expression, which costs under a second per configuration. A collision that the expression misses is
a compile error in a new build directory. The compilation database lists only the batches, so the linter expands them.

## Result

`4c008d6` took 588 s in a new clone, with a partly warm compiler cache and other work on the machine for its first minutes: the build 157 s,
the common queue beside the linters and unit tests 269 s, the heavy cases 129 s and the exclusive one 33 s. It took 843 s before.
