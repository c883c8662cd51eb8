#!/bin/sh
# Runs after each install or upgrade, of every kind of package.
set -e
for user in ripplemap ripplemap-agent; do
  getent passwd "$user" >/dev/null ||
    useradd --system --user-group --home-dir /nonexistent --shell /usr/sbin/nologin "$user"
done
# Running nodes are not restarted, so that an upgrade can go one node at a time.
[ ! -d /run/systemd/system ] || systemctl daemon-reload
