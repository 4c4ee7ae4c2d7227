#!/usr/bin/env bash
# Measures the capacity of a cluster, then runs the isolation scenarios. It fails if a gate is missed or an answer is wrong.
# The arguments are passed to `zorvane bench`. Without --url among them, each scenario gets a new development cluster in which
# the roles, HAProxy and the driver have disjoint CPU sets. That needs jq and curl, and the CPUs 0 to at least 13.
#
#   SCENARIOS     the scenarios to run
#   PEAK_RATE     the capacity in events per second, if it has been measured already
#   HAPROXY_PORT  if set, the driver sends through deploy/haproxy.cfg on this port, without a pool
#   DEV_PREFIX    a command that runs the development cluster, whose roles then share their CPUs: for example one that sets a cgroup's limits
set -euo pipefail

scenarios=${SCENARIOS:-in-quota two-tenants over-capacity over-quota overload-2x overload-4x reconnect-storm awkward ingest-weights scan many-scans query-weights many-noisy}
unit=$(($(nproc) / 14))

# format_range prints the CPUs from fourteenth $1 of the machine to before fourteenth $2.
format_range() { echo "$(($1 * unit))-$(($2 * unit - 1))"; }

# start_haproxy runs HAProxy for the cluster in $directory, and sets bench_flags.
start_haproxy() {
  mapfile -t gateways < <(jq -r '.nodes[] | select(.role == "gateway") | .url | ltrimstr("http://")' "$directory/cluster.json")
  for gateway in "${gateways[@]}"; do
    curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null "http://$gateway/readyz"
  done
  sed -e "s/ ssl .*//; s/0.0.0.0:8420/127.0.0.1:$HAPROXY_PORT/; s/host1:8420/${gateways[0]}/; s/host2:8420/${gateways[1]}/; /server host[34] /d" \
    "$(dirname "$0")/../deploy/haproxy.cfg" >"$directory/haproxy.cfg"
  taskset -c "$(format_range 9 11)" haproxy -db -f "$directory/haproxy.cfg" >&2 &
  pids+=($!)
  bench_flags=(--url "http://127.0.0.1:$HAPROXY_PORT" --admin-token "$(jq -r .admin_token "$directory/supervisor.json")"
    --secret "$(jq -r .secret "$directory/supervisor.json")" --cpu-node "$(jq -r '[.nodes[] | "\(.role)=\(.internal_url)"] | join(",")' "$directory/cluster.json")")
}

run_scenario() (
  if [[ " $* " == *" --url"* ]]; then
    exec zorvane bench "$@"
  fi
  if ((unit == 0)); then
    echo "the machine has $(nproc) CPUs: expected at least 14, or --url" >&2
    exit 1
  fi
  directory=$(mktemp -d)
  command=(zorvane dev --data-dir "$directory" --listen 127.0.0.1:0)
  if [[ -z ${DEV_PREFIX:-} ]]; then
    for assignment in gateway:0:2 queue:2:4 writer:4:6 compactor:6:7 query-worker:7:8 {object-store,metastore,catalog,deduplicator}:8:9; do
      IFS=: read -r role start end <<<"$assignment"
      command+=(--cpus "$role=$(format_range "$start" "$end")")
    done
  fi
  # shellcheck disable=SC2086 # DEV_PREFIX is a list of words.
  taskset -c "$(format_range 0 9)" ${DEV_PREFIX:-} "${command[@]}" >/dev/null &
  pids=($!)
  trap 'kill "${pids[@]}"; wait; rm -rf "$directory"' EXIT
  until [[ -f $directory/cluster.json ]]; do
    kill -0 "${pids[0]}" || exit
    sleep 0.2
  done
  bench_flags=(--data-dir "$directory") driver_start=9
  if [[ -n ${HAPROXY_PORT:-} ]]; then
    start_haproxy
    driver_start=11
  fi
  taskset -c "$(format_range $driver_start 14)" zorvane bench "${bench_flags[@]}" "$@"
)

peak_rate=${PEAK_RATE:-$(run_scenario --scenario capacity "$@" | sed -n 's/.*peak \([0-9]*\) events.*/\1/p')}
status=0
for scenario in $scenarios; do
  report=$(run_scenario --scenario "$scenario" --peak-rate "$peak_rate" "$@") || status=1
  echo "$report"
  if [[ $report == *"MISS gate"* ]]; then
    status=1
  fi
done
exit $status
