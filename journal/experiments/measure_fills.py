#!/usr/bin/env python3
"""Run `zorvane bench` on a new development cluster, and print the query workers' counters every 10 s (journal/busy-tenants.md).

    measure_fills.py SERVER_BINARY DRIVER_BINARY MBIT_PER_SECOND SECONDS BENCH_FLAG...

MBIT_PER_SECOND, unless 0, limits the replies of all object stores together. That changes the loopback device, so use a network namespace.
PAUSE_INTERVAL is the mean number of seconds between two pauses of a query worker, of 80 to 200 ms each. PAUSED_WORKER_COUNT limits those workers.
DEV_FLAGS is passed to `zorvane dev`.
"""
import contextlib, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request

COUNTERS = {
    "MB": "query_object_bytes_total", "M_rows": "query_rows_scanned_total", "listings": 'object_store_requests_total.*"list"',
    "cp_reads": 'checkpoints_total.*"read"', "cp_writes": 'checkpoints_total.*"write"', "repeats": "query_repeats_total",
    "redirects": "queries_total.*redirected", "moved": "moved_tasks_total", "fills": 'kind="fill",result="ok"',
    "cancelled": 'kind="fill",result="cancelled"', "failed": 'kind="fill",result="failed"', "divisions": 'updates_total.*kind="division"',
    "cpu_s": "process_cpu_seconds_total",
}
GAUGES = {"waiting": "query_waiting_fills", "slice_MB": "query_slice_bytes$", "routines": "^go_goroutines"}
UNITS = {"MB": 1e6, "M_rows": 1e6, "slice_MB": 1e6}


def list_nodes(role):
    return [node for node in json.load(open(data_directory + "/cluster.json"))["nodes"] if node["role"] == role]


def limit_link(mbit_per_second):
    commands = ["qdisc add dev lo root handle 1: htb default 9", f"class add dev lo parent 1: classid 1:1 htb rate {mbit_per_second}mbit burst 256k quantum 200000"]
    for node in list_nodes("object-store"):
        commands.append(f"filter add dev lo parent 1: protocol ip u32 match ip sport {node['url'].rsplit(':', 1)[1]} 0xffff flowid 1:1")
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def pause_worker(index, mean_interval):
    generator = random.Random(index)
    while not is_finished.wait(generator.expovariate(1 / mean_interval)):
        if pid := list_nodes("query-worker")[index].get("pid"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(generator.uniform(0.08, 0.2))
                os.kill(pid, signal.SIGCONT)


def read_metrics(node, token):
    request = urllib.request.Request(node["internal_url"] + "/metrics", headers={"Authorization": "Bearer " + token})
    try:
        text = urllib.request.urlopen(request, timeout=1.5).read().decode()
    except OSError:
        return None
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in text.splitlines() if line[0] != "#")}


def print_counters(seconds):
    secret = next(value for key, value in json.load(open(data_directory + "/supervisor.json")).items() if key.lower() == "secret")
    token = subprocess.check_output([server, "credentials", "metrics-token"], env=dict(os.environ, ZORVANE_SECRET=secret), text=True).strip()
    start, previous, totals = time.time(), {}, dict.fromkeys(COUNTERS, 0)
    print("   s", *(f"{column:>9}" for column in COUNTERS | GAUGES))
    for elapsed in range(10, seconds + 1, 10):
        time.sleep(max(start + elapsed - time.time(), 0))
        row = dict.fromkeys(COUNTERS | GAUGES, 0)
        for node in list_nodes("query-worker"):
            if metrics := read_metrics(node, token):
                before, previous[node["pid"]] = previous.get(node["pid"], {}), metrics
                for column, pattern in (COUNTERS | GAUGES).items():
                    row[column] += sum(value - (before.get(name, 0) if column in COUNTERS else 0) for name, value in metrics.items() if re.search(pattern, name)) / UNITS.get(column, 1)
        totals = {column: total + row[column] for column, total in totals.items()}
        print(f"{elapsed:4}", *(f"{value:9.0f}" for value in row.values()), flush=True)
    return " ".join(f"{column}={value:.0f}" for column, value in (totals | {"slice_MB": row["slice_MB"]}).items())


server, driver, mbit_per_second, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
directory, is_finished, bench = tempfile.mkdtemp(prefix="fills"), threading.Event(), None
data_directory, log = directory + "/data", open(directory + "/log", "w")
dev_flags = os.environ.get("DEV_FLAGS", "--zones 3 --gateways 3 --query-workers 4 --object-stores 3 --writers 3").split()
cluster = subprocess.Popen([server, "dev", "--data-dir", data_directory, *dev_flags], stdout=log, stderr=log, env=dict(os.environ, ZORVANE_SCRUB_INTERVAL="0"))
try:
    while "is ready" not in open(log.name).read():
        assert cluster.poll() is None, open(log.name).read()
        time.sleep(0.3)
    bench = subprocess.Popen([driver, "bench", "--data-dir", data_directory, *sys.argv[5:]], stdout=open(directory + "/report", "w"), stderr=subprocess.PIPE, text=True)
    for line in bench.stderr:
        print(line, end="", flush=True)
        if line.startswith("sending"):
            break
    if mbit_per_second:
        limit_link(mbit_per_second)
    for index in range(int(os.environ.get("PAUSED_WORKER_COUNT", len(list_nodes("query-worker")))) if "PAUSE_INTERVAL" in os.environ else 0):
        threading.Thread(target=pause_worker, args=(index, float(os.environ["PAUSE_INTERVAL"]))).start()
    summary = print_counters(seconds)
finally:
    is_finished.set()
    if mbit_per_second:
        subprocess.run("tc qdisc del dev lo root".split())
    try:
        bench and bench.wait(90)
        print(open(directory + "/report").read())
    finally:
        bench and bench.kill()
        cluster.terminate()
        cluster.wait()
        shutil.rmtree(directory)
print("totals", summary)
