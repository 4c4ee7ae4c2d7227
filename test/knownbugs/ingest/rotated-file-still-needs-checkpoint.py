"""A path was once sent with --again. Two rotations later, the unchanged file is sent again without its checkpoint.

A checkpoint of an earlier release has the same effect as --again. CONTROL=1 omits the flag.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_rotation() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "app.log")
        for index in range(3):
            if index > 0:
                path.rename(f"{path}.{index}")
            path.write_text("".join(f"file {index} line {line}\n" for line in range(50)))
            cluster.require_command(*cluster.build_ingest_arguments(api_key), *(["--again"] if index == 0 and not IS_CONTROL else []), str(path))
        cluster.require_command(*cluster.build_ingest_arguments(api_key, "empty"), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 150, f"{row_count} rows for 150 lines"


run_case(check_rotation)
