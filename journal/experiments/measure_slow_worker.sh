#!/usr/bin/env bash
# Measures the first load of 100 dashboards on 32 cores, beside busy loops that take about half of one worker's CPU (journal/scan-speed.md).
# Usage: measure_slow_worker.sh BINARY EMPTY_DATA_DIRECTORY
set -eu
binary=$1 directory=$2 pids=()
rm -f "$directory.log" "$directory.bench.log"
trap 'kill "${pids[@]}"; wait' EXIT
ZORVANE_SCRUB_INTERVAL=0 "$binary" dev --data-dir "$directory" --query-workers 4 --object-stores 4 --cpus query-worker=0-15 --cpus object-store=16-25 >"$directory.log" 2>&1 &
pids+=($!)
until grep -qs 'is ready' "$directory.log"; do sleep 0.2; done
"$binary" bench --data-dir "$directory" --rate 200000 --tenants 100 --dashboards 100 --windows mixed --history-events 10000000 --start-at "$(date +%s)" --duration 5m >"$directory.bench.log" 2>&1 &
pids+=($!)
until grep -qs 'sending for' "$directory.bench.log"; do
  kill -0 $!
  sleep 0.2
done
for cpu in 0 1 2 3; do
  taskset -c $cpu bash -c 'while :; do :; done' &
  pids+=($!)
done
token=$("$binary" credentials metrics-token --secret "$(jq -r .secret "$directory/supervisor.json")")
# read_rows prints the rows that each worker has scanned.
read_rows() {
  for url in $(jq -r '.nodes | sort_by(.name)[] | select(.role == "query-worker") | .internal_url' "$directory/cluster.json"); do
    curl -sH "Authorization: Bearer $token" "$url/metrics" | awk '$1 == "zorvane_query_rows_scanned_total" { print $2 }'
  done
}
sleep 10
before=$(read_rows)
sleep 20
grep committing "$directory.bench.log"
paste <(echo "$before") <(read_rows) | awk '{ rate = ($2 - $1) / 20e6; total += rate; printf "%.1f ", rate } END { printf "in all %.1f million rows/s\n", total }'
