#!/bin/bash
# Usage: scripts/simulate.sh [SEED_COUNT [FIRST_SEED [BUILD_DIRECTORY]]]
#
# Runs SEED_COUNT (100,000) random cluster simulations on all cores, or on
# ARENAFS_JOB_COUNT of them. Prints each seed that fails, and then the sum of
# each counter. Without BUILD_DIRECTORY, it builds the release preset first.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

readonly SEED_COUNT=${1:-100000} FIRST_SEED=${2:-1} BATCH_SIZE=50
readonly END_SEED=$((FIRST_SEED + SEED_COUNT))
(($# > 2)) || scripts/build.sh arenafs-simulate

# xargs would stop at a batch that a signal ends, so a shell runs each one.
# shellcheck disable=SC2016  # That shell expands the parameters.
for ((seed = FIRST_SEED; seed < END_SEED; seed += BATCH_SIZE)); do
  echo "$seed $((END_SEED - seed < BATCH_SIZE ? END_SEED - seed : BATCH_SIZE))"
done |
  xargs -n 2 -P "$(get_job_count 256)" sh -c \
    'ARENAFS_FIRST_SEED=$1 ARENAFS_SEED_COUNT=$2 "$0" || exit 1' \
    "${3:-$BUILD_DIRECTORY}/arenafs-simulate" |
  awk '$1 == "COUNTER" { sums[$2] += $3; next }
       { print; fflush() }
       END { for (name in sums) printf "%s %.0f\n", name, sums[name] | "sort" }'
