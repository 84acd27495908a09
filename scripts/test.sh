#!/bin/bash
# Usage: scripts/test.sh [PYTEST_ARGUMENT...]
#
# Installs missing dependencies, builds, and runs the linters, the unit tests
# and the cluster tests without the marker `long`. Prints each phase's duration.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

readonly PHASE_LOG=build/phases.log
# These tests run a second time, with the preload library.
readonly PRELOAD_TESTS='test_model.py or test_programs.py or test_external_suites.py
  or test_cache_leases.py or test_history_under_faults.py'

# run_phase NAME COMMAND...: records the times and the result of COMMAND.
run_phase() {
  local start_time=$SECONDS result=passed
  "${@:2}" || result=failed
  printf '%-10s %s in %3d s, from %3d s to %3d s\n' "$1" "$result" "$((SECONDS - start_time))" \
    "$start_time" "$SECONDS" >>"$PHASE_LOG"
  [[ $result == passed ]]
}

mkdir -p build
: >"$PHASE_LOG"
trap 'cat "$PHASE_LOG"' EXIT
install_packages test
install_packages package
# Two phases that need it run at the same time.
unpack_prometheus
run_phase build scripts/build.sh all

# Most cluster tests only wait, so the linters and the unit tests use the idle cores.
job_count=$(get_job_count 2048)
ARENAFS_JOB_COUNT=$(((job_count + 1) / 2)) run_phase lint nice -n 19 scripts/lint.sh \
  >"$BUILD_DIRECTORY/lint.log" 2>&1 &
run_phase ctest ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(((job_count + 3) / 4))" \
  --output-on-failure >"$BUILD_DIRECTORY/ctest.log" 2>&1 &
if (($# == 0)); then
  ARENAFS_PRELOAD=1 run_phase preload run_pytest -m 'not long' -k "${PRELOAD_TESTS//$'\n'/}" \
    --numprocesses 4 >"$BUILD_DIRECTORY/preload.log" 2>&1 &
fi
for group in "${TEST_GROUPS[@]}"; do
  run_phase "$group" run_test_group "$group" "$@" || true
  wait
done
cat "$BUILD_DIRECTORY"/{ctest,lint}.log
(($# > 0)) || cat "$BUILD_DIRECTORY/preload.log"
! grep -q ' failed ' "$PHASE_LOG"
