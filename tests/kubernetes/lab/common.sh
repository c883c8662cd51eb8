# Settings and functions that the lab's scripts share.
# shellcheck shell=bash disable=SC2034
set -euo pipefail

LAB_SOURCE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
LAB_DIR=$(realpath -m "${LAB_DIR:-${TMPDIR:-/tmp}/k8s-lab}")
export LAB_DIR KUBECONFIG=$LAB_DIR/admin.conf KUBECACHEDIR=$LAB_DIR/cache

# Where `install` puts the programs that Debian lacks.
LAB_PROGRAMS=${LAB_PROGRAMS:-/opt/ripplemap-kubernetes}
PATH=$LAB_PROGRAMS/bin:$PATH

POD_NETWORK=10.244.0.0/16
SERVICE_NETWORK=10.96.0.0/16
DNS_ADDRESS=10.96.0.10

die() {
  echo "lab: $*" >&2
  exit 1
}

[[ ! -e $LAB_DIR || -O $LAB_DIR ]] || die "$LAB_DIR is another user's"
# What `up` chose, so that later commands need only LAB_DIR.
# shellcheck disable=SC1091
if [[ -f $LAB_DIR/settings ]]; then . "$LAB_DIR/settings"; fi

# In lab L, node N is 10.200.0.LN, and its pods are in 10.244.N.0/24.
CONTROL_ADDRESS=10.200.0.${LAB_NUMBER:=1}

nodes() { seq -f 'node%g' "$LAB_NODES"; }

# await SECONDS WHAT COMMAND...
await() {
  local deadline=$((SECONDS + $1)) what=$2
  shift 2
  until "$@" &>/dev/null; do
    ((SECONDS < deadline)) || die "gave up waiting for $what; see the logs under $LAB_DIR"
    sleep 0.2
  done
}

# Moves this shell into a machine's cgroups.
join_cgroups() {
  local root
  while read -r _ root; do
    echo "$BASHPID" >"$root/$1/system/cgroup.procs"
  done <"$LAB_DIR/cgroups"
}
