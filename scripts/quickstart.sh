#!/bin/bash
# Usage: scripts/quickstart.sh
#
# Installs missing dependencies, builds, and runs a short `farm` workload on a
# temporary cluster of four mounts, without and with the preload library. Fails on
# an error, a wrong byte or a stall.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

remove_cluster() {
  if [[ -e $cluster_directory/arenafs.toml ]]; then
    run_as_root "$BUILD_DIRECTORY/arenafs" cluster down "$cluster_directory"
  fi
  run_as_root rm -rf --one-file-system "$cluster_directory"
}

# run_farm LABEL [WRAPPER...]
run_farm() {
  printf '\n%s:\n' "$1"
  run_as_root scripts/detect-stalls.sh 10 "$cluster_directory"/mnt/{0..3} -- \
    "${@:2}" "$BUILD_DIRECTORY/arenafs-bench" farm "$cluster_directory"/mnt/{0..3} \
    --duration 10 --threads 2 --input-size 768MiB
}

scripts/build.sh

# /tmp may be a tmpfs, and the metadata log belongs on a disk.
cluster_directory=$(mktemp -d /var/tmp/arenafs-quickstart.XXXXXX)
trap remove_cluster EXIT
run_as_root "$BUILD_DIRECTORY/arenafs" cluster up "$cluster_directory" --mounts 4 --size 4G
run_farm "On a plain mount"
run_farm "With the preload library" "$BUILD_DIRECTORY/arenafs" run --
trap - EXIT
remove_cluster

cat <<END

To start your own cluster, run as root in $PWD:

  $BUILD_DIRECTORY/arenafs cluster up /var/tmp/arenafs
  echo hello >/var/tmp/arenafs/mnt/0/file && cat /var/tmp/arenafs/mnt/1/file
  $BUILD_DIRECTORY/arenafs status --config /var/tmp/arenafs/arenafs.toml
  $BUILD_DIRECTORY/arenafs cluster down /var/tmp/arenafs
END
