#!/bin/bash
# Usage: scripts/lint.sh [--fix] [FILE...]
#
# Runs clang-format, clang-tidy, flake8, mypy and shellcheck on each FILE
# (default: all source files). --fix only formats the C++ and Protobuf files.
# clang-tidy needs the compilation database and generated headers of a build.

is_fix=false
if [[ ${1:-} == --fix ]]; then
  is_fix=true
  shift
fi
files=()
(($# == 0)) || mapfile -t files < <(realpath -m --relative-to="$(dirname "$0")/.." -- "$@")

# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"

list_source_files() {
  if [[ -e .git ]]; then
    git ls-files
  else
    find . \( -path ./build -o -name '.*cache' \) -prune -o -type f -printf '%P\n'
  fi
}

# select_files PATTERN [EXCLUDED_PATTERN]: prints the matching entries of `files`.
select_files() {
  printf '%s\n' "${files[@]}" | grep -E "$1" | grep -Ev "${2:-^$}" || true
}

# run_linter [XARGS_OPTION...] COMMAND...: appends the file names on standard
# input to COMMAND, and records a failure in `exit_code`.
run_linter() {
  xargs --no-run-if-empty --delimiter='\n' "$@" || exit_code=1
}

# By default, clang-tidy checks a header through the files that include it.
tidy_pattern='\.(cc|h)$'
if ((${#files[@]} == 0)); then
  mapfile -t files < <(list_source_files)
  tidy_pattern='\.cc$'
fi
exit_code=0

if $is_fix; then
  run_linter clang-format -i < <(select_files '\.(cc|h|proto)$')
  exit "$exit_code"
fi

run_linter clang-format --dry-run --Werror < <(select_files '\.(cc|h|proto)$')
run_linter flake8 < <(select_files '\.py$')
run_linter mypy --no-error-summary < <(select_files '\.py$' '^tests/|(^|/)test_[^/]*$|conftest\.py$')
run_linter shellcheck --external-sources < <(select_files '\.sh$|^\.ci/run$')

[[ -z $(select_files "$tidy_pattern") || -e $BUILD_DIRECTORY/compile_commands.json ]] ||
  exit_with_error "$BUILD_DIRECTORY/compile_commands.json is missing: run scripts/build.sh all"
run_linter /usr/bin/python3 scripts/run_clang_tidy.py --build-directory "$BUILD_DIRECTORY" \
  --job-count "$(get_job_count 1500)" < <(select_files "$tidy_pattern")
exit "$exit_code"
