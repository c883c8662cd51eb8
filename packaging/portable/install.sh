#!/bin/sh
# Puts the unpacked archive's program on the PATH, and gives systemd its units. Run it again after an upgrade.
set -e
home=/opt/ripplemap
if [ "$(cd "$(dirname "$0")" && pwd)" != "$home" ]; then
  echo "The programs look for their libraries in $home, so unpack the archive with: tar -C /opt -xf ARCHIVE" >&2
  exit 1
fi
if [ -e /usr/bin/ripplemap ] && [ ! -L /usr/bin/ripplemap ]; then
  echo "/usr/bin/ripplemap is from another package. Remove that first." >&2
  exit 1
fi
mkdir -p /etc/ripplemap/agent /etc/systemd/system
ln -sf "$home/bin/ripplemap" /usr/bin/ripplemap
cp "$home"/systemd/* /etc/systemd/system
"$home/after-install"
