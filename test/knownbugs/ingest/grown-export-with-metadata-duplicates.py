"""An export without timestamps is downloaded again with more items and a new `metadata`.

CONTROL=1 keeps the metadata.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_grown_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.json")
        for item_count in (100, 120):
            path.write_text(json.dumps({"metadata": {"count": 1 if IS_CONTROL else item_count}, "items": [{"id": index} for index in range(item_count)]}))
            cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 120, f"{row_count} rows for 120 items"


run_case(check_grown_export)
