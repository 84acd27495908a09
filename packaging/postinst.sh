#!/bin/sh
# An upgrade restarts nothing: the servers of a cluster must restart in turn.
set -e
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi
