#!/bin/bash
# Usage: scripts/fuzz.sh [SECONDS [HARNESS...]]
#
# Builds the fuzz preset and runs each HARNESS of tests/fuzz (default: all) under
# libFuzzer, ASan and UBSan for SECONDS (300). Prints each one's execution count.
# The corpora, logs and failing inputs are in build/fuzz/output.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

# With this many coverage features, the entropic schedule takes 60% of the time.
run_harness() {
  local harness=$1 prefix=build/fuzz/output/$1 exit_code=0
  mkdir -p "$prefix"
  ARENAFS_FUZZ_HARNESS=$harness build/fuzz/arenafs-fuzz "$prefix" \
    -max_total_time="$DURATION_SECONDS" -max_len=80000 -malloc_limit_mb=64 -timeout=30 \
    -entropic=0 -artifact_prefix="$prefix-" -print_final_stats=1 &>"$prefix.log" || exit_code=$?
  echo "harness=$harness exit_code=$exit_code log=$prefix.log" \
    "execution_count=$(awk '/number_of_executed_units/ { print $2 }' "$prefix.log")"
  ((exit_code == 0))
}

export -f run_harness
export DURATION_SECONDS=${1:-300} UBSAN_OPTIONS=print_stacktrace=1
install_packages build
install_packages fuzz
cmake --preset fuzz --log-level=WARNING
cmake --build build/fuzz --parallel "$(get_job_count 1200)" --target arenafs-fuzz

# shellcheck disable=SC2016  # The inner shell expands the parameter.
if (($# > 1)); then printf '%s\n' "${@:2}"; else build/fuzz/arenafs-fuzz; fi |
  xargs -n 1 -P "$(get_job_count 2048)" bash -c 'run_harness "$0"'
