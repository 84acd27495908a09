#!/bin/bash
# Usage: scripts/test.sh [PYTEST_ARGUMENT...]
#
# Installs missing dependencies, builds, and runs the linters, the unit tests
# and the cluster tests without the marker `long`.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

install_packages test
install_packages package
scripts/build.sh all
ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(get_job_count 1024)" --output-on-failure \
  >"$BUILD_DIRECTORY/ctest.log" 2>&1 &
failures=()
scripts/lint.sh >"$BUILD_DIRECTORY/lint.log" 2>&1 || failures+=(scripts/lint.sh)
wait $! || failures+=(ctest)
cat "$BUILD_DIRECTORY"/{ctest,lint}.log
run_cluster_tests "$@" || failures+=(pytest)
((${#failures[@]} == 0)) || exit_with_error "failed: ${failures[*]}"
