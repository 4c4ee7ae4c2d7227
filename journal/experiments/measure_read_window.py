#!/usr/bin/env python3
"""Time scans, and panels beside them, on a limited link with a store that pauses. For journal/read-window.md.

    measure_scans.py load BINARY DATA_DIR SCALE_BINARY big:logs:1:3000000:99 big2:logs:1:3000000:29 big:events:1:100:0 small:events:1:100:0
    unshare --net measure_read_window.py BINARY DATA_DIR MBIT_PER_SECOND PAUSE_FRACTION SECONDS [TUNNEL_COST]

It needs root and tc, and works on a copy of DATA_DIR. A rate of 0 leaves the link unlimited. SECONDS is a multiple of 10.
The worker gets the first five of at least seven CPUs. TUNNEL_COST is the CPU seconds per GB that two other processes then use there.
"""
import collections, json, multiprocessing, os, random, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.error, urllib.request

binary, source_directory, rate, pause_fraction, duration = sys.argv[1], sys.argv[2], int(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5])
tunnel_cost, cpus = float((sys.argv[6:] or [0])[0]), sorted(os.sched_getaffinity(0))
GATEWAY = "http://127.0.0.1:8420"
QUERIES = {
    "columns": "SELECT count(*), service, avg(duration_ms) FROM logs GROUP BY service ORDER BY 2",
    "substring": "SELECT count(*) FROM logs WHERE message LIKE '%/o timeou%'",
    "small": "SELECT count(*) FROM events WHERE service <> 'x'",
}
answers, is_finished = {}, threading.Event()


def send_request(path, token, body):
    request = urllib.request.Request(GATEWAY + path, json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
    return json.load(urllib.request.urlopen(request, timeout=200))


def time_query(tenant, name):
    start = time.time()
    count = send_request("/v1/query", keys[tenant], {"sql": QUERIES[name], "no_cache": True, "no_read_cache": True})["rows"][0][0]
    if answers.setdefault((tenant, name), count) != count:
        print(f"WRONG: {name} of {tenant} counts {count}, expected {answers[tenant, name]}")
    return time.time() - start


def find_pid(role):
    return next(node["pid"] for node in json.load(open(f"{directory}/data/cluster.json"))["nodes"] if node["role"] == role)


def read_cpu_seconds(role):
    return sum(map(int, open(f"/proc/{find_pid(role)}/stat").read().split()[13:15])) / 100


def pause_store():
    """Pause the store for 60 ms on average, as a busy host does."""
    pid, generator = find_pid("object-store"), random.Random(1)
    while pause_fraction and not is_finished.wait(generator.expovariate(pause_fraction / (1 - pause_fraction) / 0.06)):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(generator.expovariate(1 / 0.06))
        os.kill(pid, signal.SIGCONT)


def imitate_tunnel():
    os.sched_setaffinity(0, cpus[:5])
    os.nice(-10)
    previous = None
    while True:
        current = next(int(line.split()[1]) for line in open("/proc/net/dev") if line.split()[0] == "lo:")
        end, previous = time.process_time() + min((current - (previous or current)) / 1e9 * tunnel_cost / 2, 0.005), current
        while time.process_time() < end:
            pass
        time.sleep(0.0003)


def limit_link(port):
    for command in ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {rate}mbit burst 512k cburst 512k quantum 65536",
                    "qdisc add dev lo parent 1:1 pfifo limit 4000", f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1"]:
        subprocess.run(["tc", *command.split()], check=True)


def time_lone_scans():
    worker_seconds, store_seconds = read_cpu_seconds("query-worker"), read_cpu_seconds("object-store")
    text = " ".join(f"{name} {time_query('big', name):.2f}" for name in ["columns"] + ["columns", "substring"] * (not 0 < rate < 1000))
    return f"{text} s, CPU of worker {read_cpu_seconds('query-worker') - worker_seconds:.1f} and store {read_cpu_seconds('object-store') - store_seconds:.1f} s"


def time_panels_beside_scans():
    flags = f"--tenants 100 --dashboards 100 --rate 4000 --request-events 20 --no-compact --freshness-probes 0 --duration {duration + 10}s --report-interval 10s"
    bench = subprocess.Popen([binary, "bench", "--json", "--url", GATEWAY, "--admin-token", secrets["admin_token"], *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(9)  # The first interval has the dashboards' first loads.
    end, times = time.time() + duration + 1, collections.defaultdict(list)

    def repeat_query(tenant, name):
        while time.time() < end:
            times[tenant, name].append(1e3 * time_query(tenant, name))
            time.sleep(0.03)

    loads = [("small", "small"), ("big", "small"), ("big", "columns"), ("big2", "columns"), ("big2", "substring")]
    threads = [threading.Thread(target=repeat_query, args=load) for load in loads]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    report = json.load(bench.stdout)
    panels = " ".join(f"{interval['panels']['p50_ms']:.0f}/{interval['panels']['p99_ms']:.0f}" for interval in report["intervals"][1:1 + duration // 10])
    others = ", ".join(f"{tenant} {name} {sorted(values)[len(values) // 2]:.0f}/{sorted(values)[int(len(values) * 0.99)]:.0f}" for (tenant, name), values in sorted(times.items()))
    return f"p50/p99 ms: panels {panels}, {others}; {report['panels']['failures']} failed, {len(report['violations'] or [])} violations"


directory = tempfile.mkdtemp()
subprocess.run(["cp", "-a", source_directory, f"{directory}/data"], check=True)
subprocess.run("ip link set lo up".split(), check=True)
secrets = json.load(open(f"{directory}/data/supervisor.json"))
if rate:
    limit_link(secrets["ports"]["object-store-0/s3"])
environment = {**os.environ, "ZORVANE_SCRUB_INTERVAL": "0", "ZORVANE_SWEEP_INTERVAL": "24h", "ZORVANE_TOKEN_INDEX": "false"}
cluster = subprocess.Popen([binary, "dev", "--data-dir", f"{directory}/data", *f"--query-workers 1 --writers 1 --gateways 1 --cpus query-worker={cpus[0]}-{cpus[4]}".split()], env=environment,
                           stdout=open(f"{directory}/log", "w"), stderr=subprocess.STDOUT)
pauses = threading.Thread(target=pause_store)
try:
    while b"ready" not in open(f"{directory}/log", "rb").read().lower() and cluster.poll() is None:
        time.sleep(0.3)
    keys = {tenant: send_request(f"/admin/v1/tenants/{tenant}/keys", secrets["admin_token"], {"scopes": ["query"]})["key"] for tenant in ["big", "big2", "small"]}
    for pid in [os.getpid()] + [node["pid"] for node in json.load(open(f"{directory}/data/cluster.json"))["nodes"] if node["role"] != "query-worker"]:
        subprocess.run(["taskset", "-apc", f"{cpus[5]}-{cpus[-1]}", str(pid)], stdout=subprocess.DEVNULL)
    for _ in range(2 if tunnel_cost else 0):
        multiprocessing.get_context("fork").Process(target=imitate_tunnel, daemon=True).start()
    time.sleep(2)
    pauses.start()
    print(f"{rate} Mbit/s, paused {pause_fraction}, tunnel {tunnel_cost}: {time_lone_scans()}" + (f"; {time_panels_beside_scans()}" if duration else ""), flush=True)
finally:
    is_finished.set()
    if pauses.is_alive():
        pauses.join()
    cluster.terminate()
    cluster.wait()
    shutil.rmtree(directory)
