# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")/.."

# shellcheck disable=SC2034  # The sourcing scripts use it.
readonly BUILD_DIRECTORY=build/release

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

run_apt_get() {
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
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
  [[ ! -x build/tools/usr/bin/promtool ]] || return 0
  mkdir -p build/tools
  run_apt_get update
  (cd build/tools && apt-get -qq -o APT::Sandbox::User="$(id -un)" download prometheus &&
    dpkg-deb --extract prometheus_*.deb . && rm prometheus_*.deb)
}

# run_pytest ARGUMENT...: runs the Python tests with one worker per two cores,
# because most tests start a cluster of several processes. They run as root, to
# mount and to act as several users, and leave no root-owned file in the checkout.
run_pytest() {
  local worker_count=$((($(get_job_count 1024) + 1) / 2))
  command -v promtool >/dev/null || unpack_prometheus
  run_as_root /usr/bin/env PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3 -m pytest -p no:cacheprovider \
    --numprocesses "$((worker_count > 2 ? worker_count : 2))" tests bench "$@"
}

# run_cluster_tests [PYTEST_ARGUMENT...]: runs the Python tests without the marker `long`. Most only
# wait, so they share one queue with more workers than cores. Those that saturate CPUs run last.
run_cluster_tests() {
  local group exit_code result=0
  for group in "$(($(get_job_count 2048) * 3 / 2)):not cpu_heavy" 0:cpu_heavy; do
    exit_code=0
    run_pytest -m "not long and ${group#*:}" --numprocesses "${group%%:*}" -rfEX --durations=20 "$@" ||
      exit_code=$?
    # Exit code 5 means that the arguments select no test of this group.
    ((exit_code == 0 || (exit_code == 5 && $# > 0))) || result=$exit_code
  done
  return "$result"
}
