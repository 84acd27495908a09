#!/bin/bash
# Usage: scripts/test-baseline.sh [PYTEST_ARGUMENT...]
#
# Runs the cluster tests without the marker `long` on the oldest supported
# platform: the system's libfuse, and only the features of Linux 5.14.
#
#   ARENAFS_BASELINE_KERNEL=0  keeps the features of this machine's kernel
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

export ARENAFS_BUILD_DIRECTORY=build/baseline
export ARENAFS_BASELINE_KERNEL=${ARENAFS_BASELINE_KERNEL:-1}

for section in build test package; do install_packages "$section"; done
ARENAFS_SYSTEM_LIBFUSE=1 cmake --preset release -B "$ARENAFS_BUILD_DIRECTORY" --log-level=WARNING
cmake --build "$ARENAFS_BUILD_DIRECTORY" --parallel "$(get_job_count 1200)"
exit_code=0
for group in "${TEST_GROUPS[@]}"; do run_test_group "$group" "$@" || exit_code=1; done
exit "$exit_code"
