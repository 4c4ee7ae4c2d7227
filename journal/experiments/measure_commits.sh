#!/usr/bin/env bash
# Usage: measure_commits.sh ZORVANE SCALE DIRECTORY CPUS CPUS CPUS DRIVER_CPUS
# Runs `scale load-commits` against three metastore members, each on its own CPUs. ZORVANE and SCALE are builds of cmd/zorvane and test/scale.
set -euo pipefail
zorvane=$1 scale=$2 directory=$3 member_cpus=("$4" "$5" "$6") driver_cpus=$7
export ZORVANE_SECRET=0123456789abcdef0123456789abcdef
export ZORVANE_MEMBERS=m0=http://127.0.0.1:7100,m1=http://127.0.0.1:7101,m2=http://127.0.0.1:7102
export ZORVANE_METASTORE=https://127.0.0.1:7110,https://127.0.0.1:7111,https://127.0.0.1:7112
pids=()
trap 'kill "${pids[@]}"; wait; rm -rf "$directory"/m[012]*' EXIT
for i in 0 1 2; do
  taskset -c "${member_cpus[i]}" "$zorvane" metastore --bootstrap --name m$i --data-dir "$directory/m$i" \
    --listen 127.0.0.1:710$i --client-listen 127.0.0.1:711$i --peer-listen 127.0.0.1:712$i 2>"$directory/m$i.log" &
  pids+=($!)
done
timeout 60 bash -c 'until "$0" metastore-admin members >/dev/null 2>&1; do sleep 1; done' "$zorvane"
for flags in "--interval 2s" "--interval 2s --no-confirmation" "--interval 0s" "--interval 0s --no-confirmation"; do
  echo -n "$flags: "
  # shellcheck disable=SC2086
  taskset -c "$driver_cpus" "$scale" load-commits --duration "${DURATION:-12s}" $flags 2>&1 | tail -n 1
done
