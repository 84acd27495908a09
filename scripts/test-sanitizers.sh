#!/bin/bash
# Usage: scripts/test-sanitizers.sh [asan|tsan [PYTEST_ARGUMENT...]]
#
# Builds the preset (default: both), and runs the unit tests, the simulation and
# the cluster tests without the markers `long` and `case`. Fails on a sanitizer
# report from any process, even one whose exit code no test reads.
#
#   ARENAFS_CTEST_EXCLUSION=REGEX  omits the matching tests of ctest
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

if (($# == 0)); then
  exit_code=0
  for preset in asan tsan; do scripts/test-sanitizers.sh "$preset" || exit_code=1; done
  exit "$exit_code"
fi
readonly PRESET=$1
[[ $PRESET == [at]san ]] || exit_with_error "preset=$PRESET is neither asan nor tsan"
export ARENAFS_BUILD_DIRECTORY=$PWD/build/$PRESET

install_packages build
install_packages test
cmake --preset "$PRESET" --log-level=WARNING
cmake --build "$ARENAFS_BUILD_DIRECTORY" --parallel "$(get_job_count 1200)"

# Each process writes its own file. Some tests run as other users.
report_directory=$(mktemp -d --tmpdir "arenafs-$PRESET.XXXXXX")
chmod 1777 "$report_directory"
readonly COMMON_OPTIONS=log_path=$report_directory/report:log_exe_name=1:exitcode=66
export ASAN_OPTIONS=$COMMON_OPTIONS:detect_stack_use_after_return=1:handle_abort=1
# Tests inject faults with LD_PRELOAD, whose libraries precede the sanitizer's runtime.
ASAN_OPTIONS+=:verify_asan_link_order=0
# GCC's UBSan ignores log_path beside ASan, so it aborts and ASan writes the file.
export UBSAN_OPTIONS=$COMMON_OPTIONS:abort_on_error=1
export LSAN_OPTIONS=suppressions=$PWD/scripts/leak-suppressions.txt:print_suppressions=0
export TSAN_OPTIONS=$COMMON_OPTIONS:suppressions=$PWD/scripts/race-suppressions.txt

exclusion=${ARENAFS_CTEST_EXCLUSION:-^$}
# The simulation has one thread, and a shard of it takes up to 18 GB with ThreadSanitizer.
[[ $PRESET == asan ]] || exclusion+='|^cluster_simulation_test'

exit_code=0
ctest --test-dir "$ARENAFS_BUILD_DIRECTORY" --parallel "$(get_job_count 2048)" \
  --exclude-regex "$exclusion" --output-on-failure || exit_code=1
run_pytest -m 'not long and not case' "${@:2}" || exit_code=1

if ! rmdir "$report_directory" 2>/dev/null; then
  tail --lines=+1 --verbose "$report_directory"/*
  exit_with_error "preset=$PRESET has sanitizer reports in $report_directory"
fi
exit "$exit_code"
