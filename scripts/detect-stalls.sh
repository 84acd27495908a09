#!/bin/bash
# Usage: scripts/detect-stalls.sh SECONDS DIRECTORY... -- COMMAND...
#
# Runs COMMAND, and meanwhile writes a small file in each DIRECTORY twice a second.
# Fails if COMMAND fails, or if such a write fails or takes more than SECONDS.
set -eu

timeout_seconds=$1
shift
directories=()
while [[ ${1:?expected -- COMMAND} != -- ]]; do
  directories+=("$1")
  shift
done
shift

"$@" &
command_id=$!
trap 'kill "$command_id" 2>/dev/null || true' EXIT
while kill -0 "$command_id" 2>/dev/null; do
  for directory in "${directories[@]}"; do
    if ! timeout "$timeout_seconds" dd if=/dev/zero of="$directory/.stall-probe" count=1 status=none; then
      echo "a write in $directory failed or stalled for more than $timeout_seconds s" >&2
      exit 1
    fi
    rm "$directory/.stall-probe"
  done
  sleep 0.5
done
trap - EXIT
wait "$command_id"
