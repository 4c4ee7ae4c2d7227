#!/usr/bin/env bash
# Runs the main job through its failures on a new development cluster of three zones, and judges every gate (docs/development.md).
# Usage: run-main-job.sh BINARY [FLAG...]. Flags of `zorvane bench` override the size below, which needs 32 cores and 25 GB of disk.
# SERVER_BINARY runs the cluster on another build.
set -euo pipefail
binary=$1
shift
directory=$(mktemp -d)
# A scrub would read every link of the history.
ZORVANE_SCRUB_INTERVAL=0 "${SERVER_BINARY:-$binary}" dev --data-dir "$directory/data" --zones 3 --gateways 3 --object-stores 3 --writers 6 \
  >"$directory/log" 2>&1 &
supervisor_pid=$!
trap 'kill $supervisor_pid; wait; rm -rf "$directory"' EXIT
until grep -qi ready "$directory/log"; do
  kill -0 $supervisor_pid || { cat "$directory/log"; exit 1; }
  sleep 0.5
done
"$binary" bench --data-dir "$directory/data" --tenants 144 --dashboards 144 --rate 300000 --windows mixed --late-fraction 0.002 \
  --history-events 80000000 --duration 2m --disturbances 30s --report-interval 10s --no-compact "$@"
