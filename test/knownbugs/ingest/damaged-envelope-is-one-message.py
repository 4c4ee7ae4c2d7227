"""One record of an export on one line has an unescaped quote. A second export is truncated.

CONTROL=1 escapes the quote and completes the second export.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_damaged_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        text = json.dumps({"Records": [{"id": index, "size": '5"' if index == 50 else "5"} for index in range(100)]}) + "\n"
        record_counts = {}
        for name, damaged_text in (("unescaped", text.replace("\\", "")), ("truncated", text[:-100])):
            api_key, path = cluster.create_tenant(name), Path(cluster.directory, f"{name}.json")
            path.write_text(text if IS_CONTROL else damaged_text)
            cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path))
            record_counts[name] = cluster.count_stored_rows(api_key, "id IS NOT NULL")
        return min(record_counts.values()) < 50, f"events among the 100 records of each export: {record_counts}"


run_case(check_damaged_export)
