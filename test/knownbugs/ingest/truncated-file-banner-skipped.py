"""A log that has only a banner without timestamps is truncated in place, and gets the same banner and one more line.

CONTROL=1 changes the second banner.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_truncation() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "app.log")
        for text in ("Starting shop 1.0\n", f"Starting shop {'1.1' if IS_CONTROL else '1.0'}\nERROR no database\n"):
            path.write_text(text)
            cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 3, f"{row_count} rows for 3 written lines"


run_case(check_truncation)
