"""`zorvane ingest` streams a top-level array, and an envelope above 32 MiB, without knowing how it ends.

The first file has a member after such an envelope's array. The second has an envelope after a truncated array.
CONTROL=1 makes the first small, and closes the array of the second.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case

RECORD_COUNT = 3400


def check_following_text() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "export.json")
        records = [{"timestamp": 1799000000123 + index, "text": "x" * (1 if IS_CONTROL else 10_000)} for index in range(RECORD_COUNT)]
        array = '[{"id":1}' + ("]" if IS_CONTROL else "")
        for contents in (json.dumps({"events": records, "host": "a"}), array + '\n{"Records":[{"id":2}]}\n'):
            path.write_text(contents)
            cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row = cluster.run_query(api_key, "SELECT count(host), count(id) FROM logs", wait_for_ingest=True)["rows"][0]
        return row != [RECORD_COUNT, 2], f"count(host) and count(id) are {row}, expected {[RECORD_COUNT, 2]}"


run_case(check_following_text)
