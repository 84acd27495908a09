#!/bin/bash
# Usage: scripts/test-long.sh [PYTEST_ARGUMENT...]
#
# Installs missing dependencies, builds, and runs the tests with the marker `long`.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

install_packages test
scripts/build.sh all
run_pytest -m long "$@"
