#!/bin/bash
# Usage: scripts/test-long.sh [PYTEST_ARGUMENT...]
#
# Installs missing dependencies, builds, and runs the tests with the marker `long`.
# They run one at a time, because they measure and print recovery times.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

install_packages test
scripts/build.sh all
run_pytest -m long --numprocesses 0 "$@"
