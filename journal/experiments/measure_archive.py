#!/usr/bin/env python3
"""Time the main job's scans and a dashboard's first load on a development cluster, for journal/scan-speed.md.

    measure_archive.py load BINARY DATA_DIR RATE
    measure_archive.py run BINARY DATA_DIR QUERY:DAYS...

`load` stores the archive that `zorvane bench --disturbances --rate RATE` scans. QUERY is a name from SCANS, or "dashboard".
DEV_FLAGS is passed to `zorvane dev`, and must name the same object stores in both steps.
"""
import json, os, subprocess, sys, time, urllib.request, zlib
from concurrent.futures import ThreadPoolExecutor

SCANS = {
    "columns": "SELECT count(*), service, avg(duration_ms) FROM logs GROUP BY service",
    "substring": "SELECT count(*) FROM logs WHERE message LIKE '%/o timeou%'",
    "users": "SELECT count(*) AS n, user_id FROM logs GROUP BY user_id ORDER BY n DESC, user_id LIMIT 10",
}
BUCKET = "time_bucket(INTERVAL '120 minutes', _time) AS bucket"
PANELS = [
    f"{BUCKET}, level FROM logs GROUP BY bucket, level",
    "service FROM logs WHERE level = 'error' GROUP BY service",
    "http.route FROM logs WHERE http.status >= 500 GROUP BY http.route",
    "http.method, approx_quantile(duration_ms, 0.99) FROM logs WHERE http.route IS NOT NULL GROUP BY http.method",
    "region FROM logs WHERE has_token(message, 'timeout') GROUP BY region",
    "service, avg(duration_ms), max(duration_ms) FROM spans GROUP BY service",
    f"{BUCKET} FROM spans WHERE http.status >= 500 GROUP BY bucket",
    "plan, approx_count_distinct(user_id) FROM events GROUP BY plan",
]
GATEWAY, ADMIN_TOKEN = "http://127.0.0.1:8420", "t" * 24
verb, binary, data_directory = sys.argv[1:4]


def send_request(url, token, body=None):
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
    return urllib.request.urlopen(request, timeout=400).read().decode()


def list_nodes(role):
    return [node for node in json.load(open(f"{data_directory}/cluster.json"))["nodes"] if node["role"] == role]


def sum_cpu_seconds(nodes):
    return sum(sum(map(int, open(f"/proc/{node['pid']}/stat").read().split()[13:15])) for node in nodes) / 100


def read_metrics():
    """Return the sums over the workers."""
    totals = {}
    for node in workers:
        for line in send_request(node["internal_url"] + "/metrics", metrics_token).splitlines():
            if not line.startswith("#"):
                name, value = line.rsplit(" ", 1)
                totals[name] = totals.get(name, 0) + float(value)
    return totals


def wait_for_text(path, text):
    for _ in range(3000):
        if text in open(path).read():
            return
        time.sleep(0.1)
    sys.exit(f"{path} lacks {text!r}")


def load_archive(rate):
    end = (int(time.time()) // 60 + 15) * 60
    command = [binary, "bench", "--data-dir", data_directory, "--rate", rate, "--tenants", "10", "--dashboards", "0", "--history-events", "40000000",
               "--disturbances", "1m", "--start-at", str(end)]
    with open(f"{data_directory}.bench.log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log) as driver:
        wait_for_text(log.name, "stored ")
        time.sleep(3)
        driver.kill()
    tenant = next(t["id"] for t in json.loads(send_request(f"{GATEWAY}/admin/v1/tenants", ADMIN_TOKEN))["tenants"] if "archive" in t["id"])
    time.sleep(10)
    key = json.loads(send_request(f"{GATEWAY}/admin/v1/tenants/{tenant}/keys", ADMIN_TOKEN, {"scopes": ["query"]}))["key"]
    json.dump({"key": key, "end": end}, open(f"{data_directory}/archive.json", "w"))


def time_query(name, days):
    start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(archive["end"] - float(days) * 86400))
    if name == "dashboard":  # The literal makes it a new dashboard.
        requests = [{"sql": f"SELECT count(*) FILTER (WHERE request > {time.time_ns()} OR request IS NULL) AS n, {panel}"} for panel in PANELS]
    else:
        requests = [{"sql": SCANS[name], "no_cache": True, "no_read_cache": True}]
    before, start_time, samples = read_metrics(), time.time(), []
    with ThreadPoolExecutor(len(requests)) as pool:
        futures = [pool.submit(send_request, f"{GATEWAY}/v1/query", archive["key"], {**request, "start": start}) for request in requests]
        while True:
            samples.append((time.time() - start_time, [sum_cpu_seconds([node]) for node in workers]))
            if all(future.done() for future in futures):
                break
            time.sleep(0.02)
    after, first, last = read_metrics(), samples[0][1], samples[-1][1]
    # A worker has finished once it has used all but 1% of its CPU time.
    ends = sorted(next(t for t, cpu in samples if last[i] - cpu[i] <= 0.01 * (last[i] - first[i])) for i in range(len(workers)))
    ramp_up = next(t for t, cpu in samples if sum(cpu) - sum(first) >= 0.01 * (sum(last) - sum(first)))
    rows, slots, reads, size = (after[m] - before[m] for m in (f"zorvane_query_{m}_total" for m in ("rows_scanned", "cpu_slot_seconds", "object_reads", "object_bytes")))
    checksum = zlib.crc32(str([sorted(map(str, json.loads(future.result())["rows"])) for future in futures]).encode())
    print(f"{name:9} {samples[-1][0]:5.2f} s, CPU {sum(last) - sum(first):5.1f} s, slots {slots:5.1f} s, {rows / 1e6:.0f} M rows, {reads:.0f} reads, {size / 1e9:.2f} GB, "
          f"1% at {ramp_up:.2f} s, ends {' '.join(f'{t:.2f}' for t in ends)}, answer {checksum:08x}", flush=True)


command = [binary, "dev", "--data-dir", data_directory, "--admin-token", ADMIN_TOKEN, "--gateways", "1", "--writers", "1", *os.getenv("DEV_FLAGS", "").split()]
with open(f"{data_directory}.log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "ZORVANE_SCRUB_INTERVAL": "0"}) as cluster:
    try:
        wait_for_text(log.name, "is ready")
        if verb == "load":
            load_archive(sys.argv[4])
        else:
            workers, archive = list_nodes("query-worker"), json.load(open(f"{data_directory}/archive.json"))
            secret = json.load(open(f"{data_directory}/supervisor.json"))["secret"]
            metrics_token = subprocess.check_output([binary, "credentials", "metrics-token", "--secret", secret], text=True).strip()
            time.sleep(2)
            for specification in sys.argv[4:]:
                time_query(*specification.split(":"))
    finally:
        cluster.terminate()
