#!/bin/sh
# The tarball's bin/arenafs and bin/arenafs-bench. Runs the program of that name with the
# bundled glibc, because the host's may be older. The link to the loader names the process.
ARENAFS_LAUNCHER=$(realpath -- "$0") || exit
export ARENAFS_LAUNCHER
prefix=${ARENAFS_LAUNCHER%/bin/*}
name=${ARENAFS_LAUNCHER##*/}
exec "$prefix/lib/arenafs/$name" --library-path "$prefix/lib/arenafs" "$prefix/libexec/$name" "$@"
