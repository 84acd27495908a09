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
# The simulation takes minutes on one core, so the linters use the others.
ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(get_job_count 1024)" --output-on-failure &
exit_code=0
scripts/lint.sh || exit_code=1
wait $! || exit_code=1
((exit_code == 0)) || exit_with_error "a linter or a unit test failed"
run_pytest -m 'not long' "$@"
