#!/usr/bin/env python3
"""Time cold ID searches in writers' files that no compactor has merged, for journal/token-index.md.

    measure_fresh_search.py BINARY DATA_DIR RATE SECONDS...

For each of SECONDS, a new tenant sends RATE reference events a second for that long. DEV_FLAGS is passed to `zorvane dev`.
"""
import json, os, secrets, shutil, statistics, subprocess, sys, time, urllib.request

binary, data_directory, rate = sys.argv[1:4]
GATEWAY, SEARCH_COUNT = "http://127.0.0.1:8420", 10


def send_request(path, token, body=None):
    request = urllib.request.Request(GATEWAY + path, None if body is None else json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
    return json.load(urllib.request.urlopen(request, timeout=400))


def sum_cpu_seconds(role):
    nodes = [node for node in json.load(open(f"{data_directory}/cluster.json"))["nodes"] if node["role"] == role]
    return sum(sum(map(int, open(f"/proc/{node['pid']}/stat").read().split()[13:15])) for node in nodes) / 100


def list_tenants():
    return {tenant["id"] for tenant in send_request("/admin/v1/tenants", admin_token)["tenants"]}


def measure_searches(duration):
    earlier, writer_seconds = list_tenants(), sum_cpu_seconds("writer")
    subprocess.run([binary, "bench", "--data-dir", data_directory, "--tenants", "1", "--rate", rate, "--duration", f"{duration}s", "--dashboards", "0",
                    "--no-compact", "--check-digests"], check=True, capture_output=True)
    writer_seconds = sum_cpu_seconds("writer") - writer_seconds
    key = send_request(f"/admin/v1/tenants/{(list_tenants() - earlier).pop()}/keys", admin_token, {"scopes": ["query"]})["key"]

    def run_query(sql):
        return send_request("/v1/query", key, {"sql": sql, "no_cache": True, "no_read_cache": True})

    counts = {table: run_query(f"SELECT count(*) FROM {table}")["rows"][0][0] for table in ("logs", "spans", "events")}
    print(f"{sum(counts.values()) / 1e6:.0f} million events, writers {writer_seconds / sum(counts.values()) * 1e6:.2f} CPU-s per million")
    for table in "logs", "spans":
        present = [row[0] for row in run_query(f"SELECT max(trace_id) FROM {table} GROUP BY service LIMIT {SEARCH_COUNT // 2}")["rows"] if row[0]]
        seconds, stats, cpu_seconds = [], [], sum_cpu_seconds("query-worker")
        for trace_id in present + [secrets.token_hex(16) for _ in present]:
            start = time.time()
            reply = run_query(f"SELECT * FROM {table} WHERE search('{trace_id}')")
            seconds.append(time.time() - start)
            stats.append(reply["stats"])
            assert bool(reply["rows"]) == (trace_id in present), trace_id
        print(f"  {table}: {counts[table] / 1e6:.0f} million rows in {stats[0]['files_scanned']} files: median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s, "
              f"{(sum_cpu_seconds('query-worker') - cpu_seconds) / len(seconds):.2f} CPU-s, {statistics.median(s['object_reads'] for s in stats):.0f} reads, "
              f"{statistics.median(s['bytes_read'] for s in stats) / 1e6:.0f} MB", flush=True)


log_path = f"{data_directory}.log"
cluster = subprocess.Popen([binary, "dev", "--data-dir", data_directory, *os.environ.get("DEV_FLAGS", "").split()],
                           env={**os.environ, "ZORVANE_COMPACTION_INTERVAL": "24h"}, stdout=open(log_path, "w"), stderr=subprocess.STDOUT)
try:
    while b"ready" not in open(log_path, "rb").read().lower() and cluster.poll() is None:
        time.sleep(0.5)
    admin_token = open(f"{data_directory}/admin-token").read().strip()
    for argument in sys.argv[4:]:
        measure_searches(argument)
finally:
    cluster.terminate()
    cluster.wait()
    shutil.rmtree(data_directory)
