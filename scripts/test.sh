#!/bin/bash
# Usage: scripts/test.sh [PYTEST_ARGUMENT...]
#
# Installs missing dependencies, builds, and runs the linters, the unit tests
# and the cluster tests without the marker `long`. Prints each phase's duration.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

readonly PHASE_LOG=build/phases.log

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
run_phase build scripts/build.sh all

# Most cluster tests only wait, so the linters and the unit tests use the idle cores.
job_count=$(get_job_count 2048)
ARENAFS_JOB_COUNT=$(((job_count + 1) / 2)) run_phase lint nice -n 19 scripts/lint.sh \
  >"$BUILD_DIRECTORY/lint.log" 2>&1 &
run_phase ctest ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(((job_count + 3) / 4))" \
  --output-on-failure >"$BUILD_DIRECTORY/ctest.log" 2>&1 &
for group in "${TEST_GROUPS[@]}"; do
  run_phase "$group" run_test_group "$group" "$@" || true
  wait
done
cat "$BUILD_DIRECTORY"/{ctest,lint}.log
! grep -q ' failed ' "$PHASE_LOG"
