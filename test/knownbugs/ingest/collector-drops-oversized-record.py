#!/usr/bin/env python3
"""The Collector of deploy/otel-collector.yaml must deliver or refuse a record of 9 MB. Requires otelcol. CONTROL=1 sends one of 8 MB."""
import http.client
import json
import subprocess
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

BODIES = ["first", "x" * (8_000_000 if IS_CONTROL else 9_000_000), "last"]


def check_oversized_record() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.start_program("otelcol", "--config", str(Path(__file__).resolve().parents[3] / "deploy/otel-collector.yaml"), ZORVANE_KEY=api_key)
        require_condition(wait_until(20, lambda: subprocess.getoutput("ss -Hltn sport = :4318")), "otelcol did not listen within 20 s")
        request = {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": body}} for body in BODIES]}]}]}
        connection = http.client.HTTPConnection("127.0.0.1", 4318, timeout=30)
        connection.request("POST", "/v1/logs", json.dumps(request), {"Content-Type": "application/json"})
        status = connection.getresponse().status
        wait_until(15, lambda: cluster.count_rows(api_key) == len(BODIES))
        row_count = cluster.count_stored_rows(api_key)
        return status == 200 and row_count != len(BODIES), f"the Collector answered {status}, and {row_count} of {len(BODIES)} records are stored"


run_case(check_oversized_record)
