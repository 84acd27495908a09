#!/bin/bash
# The helper that mount(8) runs for the type arenafs:
#   mount.arenafs arenafs:VOLUME_ID MOUNTPOINT [-fnsv] [-o OPTION,...]
# Starts `arenafs mount` in the background and returns when it serves MOUNTPOINT.
set -u

# The exit codes are those of mount(8).
exit_with_error() {
  echo "mount.arenafs: $2" >&2
  exit "$1"
}

get_checksum() {
  cksum <<<"$1" | cut -d ' ' -f 1
}

print_new_log_lines() {
  tail --bytes "+$((log_size + 1))" "$log_path" | tail --lines "$1" >&2
}

is_mounted() {
  # Reads the mount table, because stat would block on a paused mount.
  findmnt --nocanonicalize --types fuse.arenafs,fuseblk.arenafs --mountpoint "$mount_point" >/dev/null
}

# Whether the mount point is, or is an entry of, a directory that an automounter manages.
is_automounted() {
  findmnt --nocanonicalize --types autofs --mountpoint "$mount_point" >/dev/null ||
    findmnt --nocanonicalize --types autofs --mountpoint "${mount_point%/*}" >/dev/null
}

# Whether this process is in a unit of systemd other than a mount unit, such as a login session,
# whose end kills its processes.
is_in_foreign_unit() {
  [[ -d /run/systemd/system ]] && ! grep -q '\.mount$' /proc/self/cgroup
}

# `mount -a` recognizes a mounted entry by its source, which must be the one that the kernel lists.
[[ $# -ge 2 && $1 == arenafs:?* ]] ||
  exit_with_error 1 "usage: mount -t arenafs arenafs:VOLUME_ID MOUNTPOINT [-o config=FILE,name=NAME]"
volume_id=${1#arenafs:}
mount_point=$(realpath --canonicalize-missing -- "$2")
shift 2

config_path=/etc/arenafs/arenafs.toml
name=${HOSTNAME%%.*}
log_path=
is_dry_run=false
options=()
flags=("--volume-id=$volume_id" --exclusive --restart)
while getopts fnsvo: flag; do
  case $flag in
    f) is_dry_run=true ;;
    o) IFS=, read -ra options <<<"$OPTARG" ;;
    n | s | v) ;;
    *) exit 1 ;;
  esac
done
for option in "${options[@]}"; do
  case $option in
    config=*) config_path=${option#*=} ;;
    name=*) name=${option#*=} ;;
    log=*) log_path=${option#*=} ;;
    remount) exit_with_error 1 "to change the options, unmount and mount again" ;;
    _netdev | nofail | auto | noauto | defaults | relatime | nodiratime | x-*) ;;
    *) flags+=(-o "$option") ;;
  esac
done
[[ $name != */* ]] || exit_with_error 1 "name=$name contains a slash"
config_path=$(realpath --canonicalize-missing -- "$config_path")
log_path=$(realpath --canonicalize-missing -- "${log_path:-/var/log/arenafs/$name.log}")
$is_dry_run && exit 0
if ! is_mounted && is_automounted; then
  # This has an effect only for a caller other than the automounter, which it makes mount first.
  stat "$mount_point/." &>/dev/null
  is_mounted && exit 0
  # The kernel blocks each access to a pending mount point from outside the automounter's process
  # group, so the process must stay in it.
  launcher=()
else
  launcher=(setsid)
fi
# Concurrent helpers would both find the mount point unused.
mkdir -p /run/arenafs && exec 8>"/run/arenafs/$(get_checksum "$mount_point").mount-point" || exit 32
flock --timeout 5 8 || exit_with_error 32 "$mount_point is being mounted by another process"
is_mounted && exit_with_error 32 "$mount_point is already mounted"

mkdir -p "${log_path%/*}" && touch "$log_path" || exit 32
executable=$(dirname "$(realpath "$0")")/../bin/arenafs
log_size=$(stat --format %s "$log_path")
cd / || exit 32
# At shutdown, systemd stops the scope before the network and the local servers.
scope=(systemd-run --scope --quiet --collect --slice=system.slice
  "--description=arenafs mount $name" "--property=After=network-online.target remote-fs-pre.target")
if is_in_foreign_unit && "${scope[@]}" true &>/dev/null; then
  launcher+=("${scope[@]}")
fi
"${launcher[@]}" "$executable" mount --config "$config_path" --name "$name" "${flags[@]}" -- \
  "$mount_point" </dev/null >>"$log_path" 2>&1 8>&- &
process_id=$!
trap 'kill "$process_id"; exit 32' INT TERM
poll_interval=0.05
notice_time=$((SECONDS + 10))
until is_mounted; do
  if ! kill -0 "$process_id" 2>/dev/null; then
    print_new_log_lines 5
    exit 32
  fi
  if ((notice_time > 0 && SECONDS >= notice_time)); then
    echo "mount.arenafs: waiting for the metadata servers, without a timeout; see $log_path" >&2
    print_new_log_lines 1
    poll_interval=0.5 notice_time=0
  fi
  sleep "$poll_interval"
done
