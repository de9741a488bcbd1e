# shellcheck shell=bash

# Prints the commit of the checkout or archive in $1, with -modified if the checkout differs from it.
# Prints nothing if it is unknown. It is no input of the build, so a commit causes no rebuild.
read_commit() {
  local root=$1 commit
  if [[ -e $root/.git ]]; then
    commit=$(git -C "$root" rev-parse HEAD 2>/dev/null) || return 0
    echo "${commit:0:12}$(git -C "$root" --no-optional-locks status --porcelain | sed -n '1s/.*/-modified/p')"
  elif [[ -f $root/scripts/lib/commit.txt ]]; then
    # 'git archive' and scripts/package replace the placeholder in this file.
    sed -En 's/^([0-9a-f]{12})[0-9a-f]*/\1/p' "$root/scripts/lib/commit.txt"
  fi
}
