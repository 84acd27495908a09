# Fuzzing and mutation tests

## Problem

Every frame and record has a checksum, so mutated bytes stop at the first comparison. And a test suite that passes
says nothing about whether it would notice a missing defence.

## Fuzzers

Inputs are Protobuf messages, with one mutator that works by reflection. The same mutator serves libFuzzer and the fixed
CI run. Each harness starts real servers in the simulation, because the defects are behind the parser, which is a library.

- Clang 14 fails on coroutines with `-fsanitize=function` ("Cannot represent a difference across sections"), so that
  one check is off.
- libFuzzer's entropic schedule took 58% of the time of `block_requests`. With `-entropic=0`, `raft_log` went from 186
  inputs in 20 s to 1,570 in 60 s, on a machine at three times its core count in load.
- The first version found nothing. A snapshot repeats its position in every chunk, so one mutation only made the chunks
  disagree, and inputs of 80 KB never reach limits of megabytes. With an inherited position and a padding field, at most
  8,000 mutations per harness, without coverage feedback, reached three `CHECK` failures: an appended entry larger than a
  log record, a log record whose indexes overflow, and a snapshot whose state is ahead of its position.

## Mutants

The first table named the random simulation as the test of six mutants. It took 35 s per run, and it also asserts that
each fault counter rose, so a mutant could fail it only by removing a counter. Each now has a scripted scenario that
takes under a second and asserts the promise itself.

## Sanitizer reports

With GCC's ASan and UBSan together, UBSan ignores `log_path`; with `-static-libubsan`, ASan ignores it instead. UBSan
therefore aborts, and ASan's handler for that signal writes the report file.
