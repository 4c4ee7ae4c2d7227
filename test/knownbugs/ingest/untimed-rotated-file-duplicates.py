"""A large, unchanged file without timestamps is sent again without its checkpoint. Before its first upload, its path had another file.

CONTROL=1 omits the run on the earlier file.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case

LINE_COUNT = 10_050


def check_rotated_file() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "app.log")
        path.write_text("".join(f"INFO earlier {index}\n" for index in range(LINE_COUNT)))
        if not IS_CONTROL:
            cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        path.rename(path.with_suffix(".log.1"))
        path.write_text("".join(f"INFO current {index}\n" for index in range(LINE_COUNT)))
        for checkpoint_directory in ("checkpoints", "empty"):
            cluster.require_command(*cluster.build_ingest_arguments(api_key, checkpoint_directory), str(path))
        row_count = cluster.count_stored_rows(api_key, "message LIKE '%current%'")
        return row_count != LINE_COUNT, f"{row_count} rows for {LINE_COUNT} lines"


run_case(check_rotated_file)
