#!/bin/bash
# Usage: scripts/package.sh
#
# Builds the Debian package and the tarball in build/packages.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

install_packages package
scripts/build.sh
cpack --config "$BUILD_DIRECTORY/CPackConfig.cmake" -B build/packages
