# Batched clang-tidy

**Problem.** clang-tidy took 9.9 CPU-s per file in a sample of 21, so an estimated 88 CPU-min per CI run. Most of that
goes to headers that every file includes.

| Option | Result |
|---|---|
| CMake's unity files, which `#include` the sources | Not built. Checks that look only at the main file would see nothing, and each name collision would fail the run |
| Concatenate up to 8 sources with one compiler command | All of `scripts/lint.sh` took 34 CPU-min, in one run on a loaded machine |

The second was chosen. A regular expression keeps files that define the same name apart. It need not be exact, because
a failed batch is checked again file by file: that happened to one batch. A later file's use would hide an unused
using-declaration, so a file that never mentions a name that it imports is checked alone.
