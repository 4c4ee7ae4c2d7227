#!/usr/bin/env python3
"""Time large uncached scans on a development cluster, for journal/partitioned-merges.md.

    measure_scans.py load BINARY DATA_DIR SCALE_BINARY TENANT:TABLE:FILES:EVENTS:LINKS...
    measure_scans.py run BINARY DATA_DIR TENANT:QUERY...

`load` adds FILES generated files of EVENTS events each, and LINKS hard links to each. QUERY is a name from QUERIES, or SQL.
WORKERS is the number of query workers. DEV_FLAGS is passed to `zorvane dev`.
"""
import glob, json, os, subprocess, sys, time, urllib.error, urllib.request

QUERIES = {
    "columns": "SELECT service, avg(duration_ms) FROM logs GROUP BY service",
    "substring": "SELECT count(*) FROM logs WHERE message LIKE '%imeou%'",
    "users": "SELECT user_id, count(*) AS n FROM logs GROUP BY 1 ORDER BY n DESC LIMIT 10",
    "distinct": "SELECT service, count(DISTINCT user_id) FROM logs GROUP BY 1",
    "traces": "SELECT trace_id, count(*) AS n, max(duration_ms) FROM spans GROUP BY 1 ORDER BY n DESC LIMIT 10",
    "sizes": "SELECT n, count(*) FROM (SELECT trace_id, count(*) AS n FROM spans GROUP BY 1) GROUP BY 1",
    "parents": "SELECT p.service, c.service, count(*) FROM spans c JOIN spans p ON c.parent_span_id = p.span_id GROUP BY 1, 2",
}
verb, binary, data_directory = sys.argv[1:4]
GATEWAY = "http://127.0.0.1:8420"


def send_request(url, token, body=None, method=None):
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), {"Authorization": f"Bearer {token}"}, method=method)
    try:
        return urllib.request.urlopen(request, timeout=400).read()
    except urllib.error.HTTPError as error:
        return error.read()


def list_nodes(role):
    return [node for node in json.load(open(f"{data_directory}/cluster.json"))["nodes"] if node["role"] == role]


def sum_cpu_seconds(role):
    return sum(sum(map(int, open(f"/proc/{node['pid']}/stat").read().split()[13:15])) for node in list_nodes(role)) / 100


def wait_until_ready():
    for _ in range(240):
        time.sleep(0.5)
        if b"ready" in open(f"{data_directory}.log", "rb").read().lower():
            return
    sys.exit("the cluster is not ready")


def load_files(scale_binary, specification):
    tenant, table, file_count, event_count, link_count = specification.split(":")
    send_request(f"{GATEWAY}/admin/v1/tenants/{tenant}", secrets["admin_token"], {}, "PUT")
    bucket = glob.glob(f"{data_directory}/object-store-0/**/zorvane", recursive=True)[0]
    earlier = set(glob.glob(f"{bucket}/packs/*"))
    metastores = ",".join(f"https://127.0.0.1:{port}" for name, port in secrets["ports"].items() if name.startswith("metastore") and name.endswith("/client"))
    subprocess.run([scale_binary, "load-files", "--secret", secrets["secret"], "--metastore", metastores, "--tenant", tenant, "--table", table, "--distinct",
                    "--object-endpoints", "object-store-0=" + list_nodes("object-store")[0]["url"], "--copies", file_count, "--events", event_count,
                    "--links", link_count], check=True)
    for path in set(glob.glob(f"{bucket}/packs/*")) - earlier:
        for index in range(int(link_count)):
            os.link(path, f"{bucket}/packs/{index:08x}{os.path.basename(path)[8:]}")


def time_query(specification):
    tenant, name = specification.split(":", 1)
    key = json.loads(send_request(f"{GATEWAY}/admin/v1/tenants/{tenant}/keys", secrets["admin_token"], {"scopes": ["query"]}))["key"]
    worker_seconds, store_seconds, start = sum_cpu_seconds("query-worker"), sum_cpu_seconds("object-store"), time.time()
    reply = json.loads(send_request(f"{GATEWAY}/v1/query", key, {"sql": QUERIES.get(name, name), "no_cache": True, "no_read_cache": True}))
    elapsed, worker_seconds, store_seconds = time.time() - start, sum_cpu_seconds("query-worker") - worker_seconds, sum_cpu_seconds("object-store") - store_seconds
    row_count = reply.get("stats", {}).get("rows_scanned", 0)
    print(f"{tenant} {name:9.9} {elapsed:6.2f} s, CPU {worker_seconds:6.1f} s = {worker_seconds / elapsed:4.1f} cores, store {store_seconds:4.1f} s, "
          f"{row_count / 1e6:.0f}M rows, {row_count / 1e6 / max(worker_seconds, 0.01):.1f}M per CPU-s, {json.dumps(reply.get('error') or reply['rows'][0])[:int(os.environ.get('WIDTH', 60))]}", flush=True)


# The linked files must be neither scrubbed, listed nor indexed.
environment = {**os.environ, "ZORVANE_SCRUB_INTERVAL": "0", "ZORVANE_SWEEP_INTERVAL": "24h", "ZORVANE_TOKEN_INDEX": "false"}
flags = ["--data-dir", data_directory, "--query-workers", os.environ.get("WORKERS", "2"), *os.environ.get("DEV_FLAGS", "").split()]
cluster = subprocess.Popen([binary, "dev", *flags], env=environment, stdout=open(f"{data_directory}.log", "w"), stderr=subprocess.STDOUT)
try:
    wait_until_ready()
    secrets = json.load(open(f"{data_directory}/supervisor.json"))
    if verb == "load":
        for catalog in list_nodes("catalog"):
            os.kill(catalog["pid"], 19)
        try:
            for argument in sys.argv[5:]:
                load_files(sys.argv[4], argument)
        finally:
            for catalog in list_nodes("catalog"):
                os.kill(catalog["pid"], 9)
    else:
        time.sleep(3)  # until every worker is in every view
        for argument in sys.argv[4:]:
            time_query(argument)
finally:
    cluster.terminate()
    cluster.wait()
