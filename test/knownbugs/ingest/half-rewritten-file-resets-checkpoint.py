"""A file with one event per line, and no timestamps, is rewritten in place with more lines. One run sees only its first lines.

CONTROL=1 leaves out that run.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_rewritten_file() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.ndjson")
        lines = [json.dumps({"id": index}) + "\n" for index in range(1100)]
        for line_count in (1000, 1100) if IS_CONTROL else (1000, 50, 1100):
            with path.open("w") as writer:
                writer.writelines(lines[:line_count])
                writer.flush()
                cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 1100, f"1100 events have {row_count} rows"


run_case(check_rewritten_file)
