#!/bin/bash
# Usage: scripts/build.sh [TARGET...]
#
# Installs missing build dependencies, then builds the targets in build/release
# (default: arenafs and its benchmarks; `all` adds the unit tests). A new
# build directory gets a unity build. For shorter incremental builds, first run
# `cmake --preset release -DCMAKE_UNITY_BUILD=OFF`.
#
#   ARENAFS_SYSTEM_LIBFUSE=1  links the system's libfuse instead of libfuse 3.18
#   ARENAFS_JOB_COUNT=N       overrides the number of parallel jobs
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

# Debian 12's libfuse 3.14 never negotiates parallel directory operations. The
# prefix holds no other package, so its rpath cannot shadow a system library.
install_libfuse() {
  local prefix=$PWD/build/libfuse
  [[ ${ARENAFS_SYSTEM_LIBFUSE:-0} != 1 && ! -e $prefix/lib/libfuse3.so ]] || return 0
  command -v micromamba >/dev/null || return 0
  echo "Installing libfuse 3.18 in $prefix"
  micromamba create --quiet --yes --prefix "$prefix" --no-deps --override-channels \
    --channel conda-forge libfuse3=3.18 ||
    echo "micromamba could not install libfuse 3.18; linking the system's libfuse" >&2
}

(($# > 0)) || set -- arenafs arenafs-bench arenafs-relay manual
install_packages build
install_libfuse
options=()
[[ -e $BUILD_DIRECTORY/CMakeCache.txt ]] || options=(-DCMAKE_UNITY_BUILD=ON)
cmake --preset release --log-level=WARNING "${options[@]}"
cmake --build "$BUILD_DIRECTORY" --parallel "$(get_job_count 1800)" --target "$@"
