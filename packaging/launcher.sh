#!/bin/sh
# The tarball's bin/arenafs and bin/arenafs-bench. Runs the program of that name with the
# bundled glibc, because the host's may be older. The link to the loader names the process.
case $0 in
  /*) export ARENAFS_LAUNCHER="$0" ;;
  *) export ARENAFS_LAUNCHER="$PWD/$0" ;;
esac
path=$(realpath -- "$0") || exit
prefix=${path%/bin/*}
name=${path##*/}
exec "$prefix/lib/arenafs/$name" --library-path "$prefix/lib/arenafs" "$prefix/libexec/$name" "$@"
