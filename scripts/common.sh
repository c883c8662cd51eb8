# shellcheck shell=bash
# Shared by the scripts. Sourcing it changes to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Installs whichever Debian packages in the given lists are missing.
install_packages() {
  local package present missing=()
  # A package also counts as present if another one provides it, as some builds of nodejs do with npm.
  present=$(dpkg-query -Wf '${db:Status-Status} ${Package} ${Provides}\n' | sed -n 's/^installed //p' | tr -s ', ' '\n')
  while read -r package; do
    grep -qxF "$package" <<<"$present" || missing+=("$package")
  done < <(grep -hEv '^(#|$)' "$@")
  ((${#missing[@]} > 0)) || return 0
  if ((EUID != 0)); then
    echo "These Debian packages are missing: ${missing[*]}" >&2
    echo "Install them, or run: sudo $0" >&2
    exit 1
  fi
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qqy --no-install-recommends "${missing[@]}"
  # Debian starts a new package's service. We only need the programs.
  [[ -d /run/systemd/system ]] || return 0
  for package in "${missing[@]}"; do
    dpkg -L "$package" | sed -n 's|.*/systemd/system/\([^/@]*\.service\)$|\1|p' | xargs -r systemctl disable --now
  done
}

# One job a core, as far as free memory allows 1 GiB for each. JOBS overrides it.
job_count() {
  local cores memory
  cores=$(nproc)
  memory=$(awk '/^MemAvailable/ { print int($2 / 1048576) + 1 }' /proc/meminfo)
  echo "${JOBS:-$((cores < memory ? cores : memory))}"
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  cmake -GNinja --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -B "$@"
}

# build_with_clang FOLDER [CMAKE OPTION...]: builds a sanitizer's tests, in the time that running tests leave over.
build_with_clang() {
  configure "$@" -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++
  chrt --idle 0 ninja -C "$1" -k 0 -j "$(job_count)" sanitized_tests
}

# Divides the cores that this script may use into two lists for taskset: `timed_cores`, for the tests that measure
# real delays, and `other_cores`. Fails on a machine that is too small to set any aside.
divide_cores() {
  local range cores=() reserved=6 IFS=,
  for range in $(taskset -cp $$ | sed 's/.*: //'); do
    mapfile -t -O "${#cores[@]}" cores < <(seq "${range%-*}" "${range#*-}")
  done
  ((${#cores[@]} >= 3 * reserved)) || return 1
  # shellcheck disable=SC2034
  timed_cores="${cores[*]: -reserved}" other_cores="${cores[*]:0:${#cores[@]}-reserved}"
}

# Copies a stage's output, without the lines for cases that start, or pass in under 10 seconds, and ninja's progress.
briefly() {
  sed -uE '/^ +Start +[0-9]+: /d; /\. +Passed +[0-9]\.[0-9]+ sec$/d; /^\[[0-9]+\/[0-9]+\] /d'
}

# skipped_in LOG: names each test in one of ctest's own logs that skipped all or some of its checks, and says why.
skipped_in() {
  awk '/^[0-9]+\/[0-9]+ Test: / { name = substr($0, index($0, ": ") + 2) }
       is_reason { print "SKIPPED " name ": " $0 }
       { is_reason = /^[^ ]+:[0-9]+: Skipped$/ }
       match($0, / \.\.\. skipped /) { print "SKIPPED " name ": " substr($0, RSTART + RLENGTH) }
       sub(/.*Expected failure: /, "") { print "SKIPPED AS A KNOWN BUG " name ": " $0 }
       match($0, /Progress not judged: /) { print "SKIPPED IN PART " name ": " substr($0, RSTART) }' "$1" || true
}

# not_passed: names each test or check that a stage's output shows as skipped or failed.
not_passed() {
  awk '/^The following tests (FAILED|did not run)/ { verdict = /FAILED/ ? "FAILED" : "SKIPPED"; next }
       verdict && sub(/^\t *[0-9]+ - /, "") { name = $0; sub(/ \([^(]*$/, "", name); told[verdict " " name] = verdict " " $0; next }
       { verdict = "" }
       /^SKIPPED / { name = $0; sub(/: .*/, "", name); why[name] = $0 }
       /^(Failed|FAILED): / { print "FAILED " substr($0, 9) }
       END { for (name in why) told[name] = why[name]; for (name in told) print told[name] }' | sort -r
}
