"""One record of an export on one line has an unescaped quote.

CONTROL=1 escapes it.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_damaged_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.json")
        text = json.dumps({"Records": [{"id": index, "size": '5"' if index == 50 else "5"} for index in range(100)]}) + "\n"
        path.write_text(text if IS_CONTROL else text.replace("\\", ""))
        cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path))
        record_count = cluster.count_stored_rows(api_key, "id IS NOT NULL")
        return record_count < 50, f"{record_count} of 100 records are events"


run_case(check_damaged_export)
