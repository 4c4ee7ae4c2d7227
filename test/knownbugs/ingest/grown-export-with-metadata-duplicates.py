"""An export is downloaded again with more items, and a new value of a member that each event gets.

CONTROL=1 keeps that value.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_grown_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, row_counts = cluster.create_tenant("acme"), []
        for member_name, is_timed in (("metadata", False), ("request", True)):
            path = Path(cluster.directory, f"{member_name}.json")
            for item_count in (100, 120):
                items = [{"id": index} | ({"timestamp": 1799000000123 + 1000 * index} if is_timed else {}) for index in range(item_count)]
                path.write_text(json.dumps({member_name: {"count": 1 if IS_CONTROL else item_count}, "items": items}))
                cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
            row_counts.append(cluster.count_stored_rows(api_key) - sum(row_counts))
        return row_counts != [120, 120], f"{row_counts} rows for 120 untimed and 120 timed items"


run_case(check_grown_export)
