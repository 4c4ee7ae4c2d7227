"""An export that no process has open ends inside its array, after 10 MB.
It is ingested again when complete, with a member after the array.

CONTROL=1 puts that member before the array.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_completed_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.json")
        members = {"events": [{"timestamp": 1799000000123 + 1000 * index, "id": index, "text": "x" * 200_000} for index in range(100)]}
        text = json.dumps({"host": "a"} | members if IS_CONTROL else members | {"host": "a"})
        for contents in (text[:len(text) // 2], text):
            path.write_text(contents)
            cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key, "id IS NOT NULL")
        return row_count != 100, f"100 records have {row_count} rows"


run_case(check_completed_export)
