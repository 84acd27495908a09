# shellcheck shell=bash
# Bash completion for arenafs. It takes the subcommands and flags from --help.

_complete_arenafs() {
  local word help_text current=${COMP_WORDS[COMP_CWORD]} command=("$1")
  # shellcheck disable=SC2016  # The dollar signs belong to awk.
  local list_subcommands='is_listed && /^  [a-z]/ { print $1 } /^Subcommands:/ { is_listed = 1 }'
  help_text=$("$1" --help 2>/dev/null) || return
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    awk "$list_subcommands" <<<"$help_text" | grep --quiet --line-regexp -F -- "$word" || break
    command+=("$word")
    help_text=$("${command[@]}" --help)
  done
  local candidates
  if [[ $current == -* ]]; then
    candidates=$(grep -oP '^  (-\w,)?\K--[\w-]+' <<<"$help_text")
  else
    candidates=$(awk "$list_subcommands" <<<"$help_text")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

# Without a candidate, Bash completes a file name.
complete -o default -F _complete_arenafs arenafs
