# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")/.."

# shellcheck disable=SC2034  # The sourcing scripts use them.
readonly BUILD_DIRECTORY=build/release TEST_GROUPS=(shared cpu_heavy exclusive)

exit_with_error() {
  echo "${0##*/}: $*" >&2
  exit 1
}

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo --preserve-env "$@"; fi
}

# get_job_count MIB_PER_JOB: prints the core count, bounded by available memory.
get_job_count() {
  local available_mib job_count
  available_mib=$(awk '$1 == "MemAvailable:" { print int($2 / 1024) }' /proc/meminfo)
  job_count=$((available_mib / $1))
  ((job_count <= $(nproc))) || job_count=$(nproc)
  echo "${ARENAFS_JOB_COUNT:-$((job_count > 0 ? job_count : 1))}"
}

# SYSTEMD_OFFLINE keeps the packages of Samba and NFS-Ganesha from starting their services.
run_apt_get() {
  run_as_root env DEBIAN_FRONTEND=noninteractive SYSTEMD_OFFLINE=1 \
    apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

# install_packages SECTION: installs the missing packages of that section of
# scripts/packages.txt.
install_packages() {
  local package missing_packages=()
  while read -r package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing_packages+=("$package")
  done < <(awk -v header="[$1]" '/^\[/ { is_selected = ($0 == header); next }
                                 is_selected && /^[^#]/' scripts/packages.txt)
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  run_apt_get update
  run_apt_get install -y --no-install-recommends "${missing_packages[@]}" >/dev/null
}

# Unpacks `prometheus` and `promtool` of Debian's package into build/tools, because
# its installation would start a service.
unpack_prometheus() {
  ! command -v promtool >/dev/null && [[ ! -x build/tools/usr/bin/promtool ]] || return 0
  mkdir -p build/tools
  run_apt_get update
  (cd build/tools && apt-get -qq -o APT::Sandbox::User="$(id -un)" download prometheus &&
    dpkg-deb --extract prometheus_*.deb . && rm prometheus_*.deb)
}

# run_pytest ARGUMENT...: runs the Python tests with one worker per two cores,
# because most tests start a cluster of several processes. They run as root, to
# mount and to act as several users, and leave no root-owned file in the checkout.
# With ARENAFS_PRELOAD=1, they and their children have the preload library.
run_pytest() {
  local worker_count=$((($(get_job_count 1024) + 1) / 2)) wrapper=()
  [[ ${ARENAFS_PRELOAD:-0} == 0 ]] ||
    wrapper=("${ARENAFS_BUILD_DIRECTORY:-$BUILD_DIRECTORY}/arenafs" run --)
  unpack_prometheus
  run_as_root "${wrapper[@]}" /usr/bin/env PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3 -m pytest \
    -p no:cacheprovider --numprocesses "$((worker_count > 2 ? worker_count : 2))" tests bench "$@"
}

# run_test_group GROUP [PYTEST_ARGUMENT...]: runs one of TEST_GROUPS, without the marker `long`.
run_test_group() {
  local markers=$1 worker_count=0 exit_code=0
  case $1 in
    # These tests mostly wait, so they have more workers than cores.
    shared) markers='not cpu_heavy and not exclusive' worker_count=$(($(get_job_count 2048) * 3 / 2)) ;;
    # tests/scheduling.py gives each worker at least 10 CPUs of its own.
    cpu_heavy) worker_count=$(($(get_job_count 1024) / 10)) ;;
  esac
  shift
  run_pytest -m "not long and $markers" --numprocesses "$worker_count" -rfEXs \
    --durations=0 --durations-min=15 "$@" || exit_code=$?
  # Exit code 5 means that the arguments select no test of this group.
  ((exit_code == 0 || (exit_code == 5 && $# > 0)))
}
