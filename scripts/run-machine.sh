#!/usr/bin/env bash
# Runs one machine's part of the main job on a test cluster (docs/scale.md).
# Usage: run-machine.sh MACHINES_FILE HOST ACTION [ARGUMENT...]
# Each line of MACHINES_FILE is "HOST ZONE KIND". KIND is control, store, queue, gateway, writer, worker or driver.
# ZORVANE_SECRET, ZORVANE_ADMIN_TOKEN and other flags of the nodes come from the environment, with these variables:
set -euo pipefail
: "${BINARY_DIRECTORY:?has zorvane, and scale, the build of test/scale}" "${DATA_DIRECTORY:?}" "${OUTPUT_DIRECTORY:?gets logs, samples and reports}"
writers_per_machine=${WRITERS_PER_MACHINE:-25}
machines_file=$1 host=$2 action=$3
shift 3
read -r _ zone kind < <(awk -v host="$host" '$1 == host' "$machines_file")
zorvane=$BINARY_DIRECTORY/zorvane scale=$BINARY_DIRECTORY/scale
mkdir -p "$DATA_DIRECTORY" "$OUTPUT_DIRECTORY"

# format_hosts prints the format $2, with @ replaced by each host of kind $1, separated by commas.
format_hosts() { awk -v kind="$1" -v format="$2" '$3 == kind { text = format; gsub("@", $1, text); print text }' "$machines_file" | paste -sd ,; }
# The first host of a kind has index 0.
host_index=$(awk -v kind="$kind" -v host="$host" '$3 == kind { if ($1 == host) print count + 0; count++ }' "$machines_file")
ZORVANE_METASTORE=$(format_hosts control https://@:2379)
ZORVANE_OBJECT_ENDPOINTS=$(format_hosts store @=https://@:8421)
# A scrub would read every link of the history.
export ZORVANE_METASTORE ZORVANE_OBJECT_ENDPOINTS ZORVANE_SCRUB_INTERVAL=0

# start_node runs the role $1 with its internal listener on port $2, and restarts it until its file "running" is deleted.
start_node() {
  local role=$1 port=$2 name=$1-$host-$2
  shift 2
  local directory=$DATA_DIRECTORY/$name
  mkdir -p "$directory"
  touch "$directory/running"
  while [[ -e $directory/running ]]; do
    nice -n "${niceness:-0}" "$zorvane" "$role" --name "$name" --zone "$zone" --listen "0.0.0.0:$port" --advertise "$host" --data-dir "$directory/data" "$@" &
    echo $! >"$directory/pid"
    wait $! || sleep 1
  done >>"$OUTPUT_DIRECTORY/$name.log" 2>&1 &
  record_flags+=(--node "$name=https://$host:$port")
  [[ ${record_flags[*]} == *"--profiled-node $role-"* ]] || record_flags+=(--profiled-node "$name")
}

# signal_nodes sends the signal $1 to the nodes whose names match the pattern $2.
signal_nodes() {
  local pid_file
  for pid_file in "$DATA_DIRECTORY"/$2/pid; do
    kill "-$1" "$(cat "$pid_file")"
  done
}

start_machine() {
  local index
  case $kind in
  control)
    start_node metastore 8430 --bootstrap --client-listen 0.0.0.0:2379 --peer-listen 0.0.0.0:2380 --members "$(format_hosts control metastore-@-8430=https://@:8430)"
    start_node deduplicator 8433
    start_node catalog 8434
    ;;
  store) start_node object-store 8431 --s3-listen 0.0.0.0:8421 --faults s3 ;;
  queue) start_node queue 8432 ;;
  gateway) start_node gateway 8438 --api-listen 0.0.0.0:8420 --api-allow-plaintext ;;
  worker) start_node query-worker 8437 ;;
  writer)
    niceness=12 start_node compactor 8436
    for ((index = 0; index < writers_per_machine; index++)); do
      start_node writer $((9000 + index))
    done
    ;;
  esac
  "$scale" record --output-directory "$OUTPUT_DIRECTORY" "${record_flags[@]}" >>"$OUTPUT_DIRECTORY/record.log" 2>&1 &
}

sleep_until() { sleep $(($1 > $(date +%s) ? $1 - $(date +%s) : 0)); }

# inject_faults follows the periods of `zorvane bench --disturbances`, the first of which starts at the Unix time $1. Each lasts $2 seconds.
# The loss of a zone in the fourth period is left to the network. The metastore lacks its quorum for half of the sixth.
inject_faults() {
  local start=$1 length=$2 index signals=(KILL STOP)
  if [[ $kind == writer ]]; then
    sleep_until $((start + length))
    for ((index = 0; index < writers_per_machine; index += 3)); do
      signal_nodes "${signals[(host_index + index / 3) % 2]}" "writer-*-$((9000 + index))"
    done
    sleep_until $((start + 2 * length))
    signal_nodes CONT 'writer-*'
  elif [[ $kind == worker ]]; then
    sleep_until $((start + 2 * length))
    signal_nodes KILL 'query-worker-*'
  elif [[ $kind == control ]] && ((host_index > 0)); then
    sleep_until $((start + 5 * length))
    signal_nodes STOP 'metastore-*'
    sleep_until $((start + 5 * length + length / 2))
    signal_nodes CONT 'metastore-*'
  fi
}

record_flags=()
case $action in
start) start_machine ;;
drive)
  "$zorvane" bench --json --url "$(format_hosts gateway http://@:8420)" --driver-index "$host_index" --driver-count "$(grep -c ' driver$' "$machines_file")" \
    --least-requests --drop-retries --windows mixed --late-fraction 0.002 --resend-fraction 0.001 --concurrency 20000 --check-digests --no-compact --report-interval 10s "$@" \
    >"$OUTPUT_DIRECTORY/report.json" 2>"$OUTPUT_DIRECTORY/driver.log" &
  ;;
stop-catalog)
  rm "$DATA_DIRECTORY"/catalog-*/running
  signal_nodes TERM 'catalog-*'
  ;;
link-objects) "$scale" link-objects --name "$host" --bucket-directory "$DATA_DIRECTORY"/object-store-*/data/objects/zorvane ;;
start-catalog) start_node catalog 8434 ;;
inject-faults) inject_faults "$@" >>"$OUTPUT_DIRECTORY/faults.log" 2>&1 & ;;
stop)
  rm -f "$DATA_DIRECTORY"/*/running
  [[ $kind == driver ]] || signal_nodes KILL '*'
  ;;
*)
  echo "action is $action: expected start, drive, stop-catalog, link-objects, start-catalog, inject-faults or stop" >&2
  exit 2
  ;;
esac
