#!/bin/sh
# Before an upgrade, dpkg and rpm give other arguments than these.
set -e
if { [ "$1" = remove ] || [ "$1" = 0 ]; } && [ -d /run/systemd/system ]; then
  systemctl stop ripplemap-agent.service 'ripplemap@*.service'
fi
