"""`zorvane ingest` reads a file whose last line is half written, and which no process has open, like a copy of a live log.
It runs again once that line is complete.

CONTROL=1 ends the first version at a newline.
"""
import time
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_incomplete_line() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "app.log")
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
        lines = [f"{timestamp}.{index:06}Z INFO request {index} completed\n" for index in range(10)]
        text, suffix_length = "".join(lines), len(lines[-1]) if IS_CONTROL else 6
        for part in (text[:-suffix_length], text[-suffix_length:]):
            with path.open("a") as file:
                file.write(part)
            cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != len(lines), f"{row_count} rows for {len(lines)} lines"


run_case(check_incomplete_line)
