"""An export fails after its first page. An HTTP/1.0 client behind HAProxy must see an error.

CONTROL=1 uses HTTP/1.1.
"""
import json
import subprocess
import time
from pathlib import Path

from cluster import API_PORT, IS_CONTROL, Cluster, require_condition, run_case

EVENT_COUNT = 50_000


def check_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        configuration_path = Path(cluster.directory, "haproxy.cfg")
        configuration_path.write_text("defaults\n mode http\n timeout connect 5s\n timeout client 1m\n timeout server 1m\n"
                                      f"listen api\n bind 127.0.0.1:{API_PORT}\n server gateway {cluster.gateway.address}:{API_PORT}\n")
        cluster.start_program("haproxy", "-db", "-n", "100", "-f", str(configuration_path))
        cluster.start_nodes()
        api_key, start_millis = cluster.create_tenant("acme"), int(time.time() - 3600) * 1000
        # The CAST of the last event fails the last page.
        codes = ["200"] * EVENT_COUNT + ["E_DISK"]
        cluster.ingest_body(api_key, "\n".join(json.dumps({"_time": start_millis + index, "code": code}) for index, code in enumerate(codes[:-1])))
        require_condition(cluster.count_stored_rows(api_key) == EVENT_COUNT, f"the row count is not {EVENT_COUNT}")
        cluster.ingest_body(api_key, json.dumps({"code": codes[-1]}))
        require_condition(cluster.count_stored_rows(api_key) == len(codes), f"the row count is not {len(codes)}")
        result = subprocess.run(["curl", "-sSf", "--noproxy", "*", "--http1.1" if IS_CONTROL else "--http1.0", "-H", f"Authorization: Bearer {api_key}",
                                 f"http://127.0.0.1:{API_PORT}/v1/export", "-d", '{"where": "CAST(code AS INTEGER) > 0"}'],
                                capture_output=True, timeout=60, check=False)
        require_condition(result.stdout, f"the export failed before its first page: {result.stderr!r}")
        return result.returncode == 0, f"curl exits with {result.returncode} after {len(result.stdout.splitlines())} of {EVENT_COUNT} lines"


run_case(check_export)
