"""zorvane ingest of 87bce16 stores an export that has a totalCount. The current command runs again on the unchanged file.

Requires go, and 87bce16 in the Git history. CONTROL=1 omits totalCount.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_rerun() -> tuple[bool, str]:
    with Cluster() as cluster:
        binaries = [cluster.build_revision("87bce16"), cluster.binary]
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.json")
        members = {"events": [{"timestamp": 1799000000123 + 1000 * index, "id": index} for index in range(40)]}
        path.write_text(json.dumps(members if IS_CONTROL else {"totalCount": 40} | members))
        for binary in binaries:
            cluster.binary = binary
            cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 40, f"40 records have {row_count} rows"


run_case(check_rerun)
