"""`zorvane ingest` must split an export of untimed events whose `metadata` has its time of generation.

CONTROL=1 omits that time.
"""
import json
import time
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case

EVENT_COUNT = 50


def check_export_split() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.json")
        metadata = {"source": "audit"} if IS_CONTROL else {"source": "audit", "generated_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
        path.write_text(json.dumps({"metadata": metadata, "events": [{"level": "error", "message": f"event {index}"} for index in range(EVENT_COUNT)]}))
        cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != EVENT_COUNT, f"{row_count} rows for {EVENT_COUNT} events"


run_case(check_export_split)
