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
scripts/lint.sh
ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(get_job_count 1024)" --output-on-failure
run_pytest -m 'not long' "$@"
