"""A file with timestamps is rewritten in place, and one run sees only its first lines. The events have 60 kB, or times in whole minutes.

CONTROL=1 leaves out that run.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_rewritten_files() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        row_counts = {}
        for name, second, payload_bytes in (("small", 7, 1), ("large", 7, 60_000), ("minutes", 0, 1)):
            api_key, path = cluster.create_tenant(name), Path(cluster.directory, name + ".ndjson")
            events = ({"time": f"2027-01-09T{index // 60:02}:{index % 60:02}:{second:02}Z", "payload": "x" * payload_bytes} for index in range(220))
            lines = [json.dumps(event) + "\n" for event in events]
            for line_count in (200, 220) if IS_CONTROL else (200, 25, 220):
                with path.open("w") as writer:
                    writer.writelines(lines[:line_count])
                    writer.flush()
                    cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path))
            row_counts[name] = cluster.count_stored_rows(api_key)
        return set(row_counts.values()) != {220}, f"220 events have these row counts: {row_counts}"


run_case(check_rewritten_files)
