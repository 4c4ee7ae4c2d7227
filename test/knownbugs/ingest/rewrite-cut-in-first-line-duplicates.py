"""A log with timestamps is rewritten in place. One run sees only a part of its first line, and no writer.

CONTROL=1 shows that run the whole line.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, log_values, run_case

LINE_COUNT = 300


def check_rewritten_file() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "app.log")
        lines = [f"2027-01-09T10:{index // 60:02}:{index % 60:02}.123Z INFO request {index}\n" for index in range(LINE_COUNT)]
        for contents in ("".join(lines), lines[0] if IS_CONTROL else lines[0][:25], "".join(lines)):
            path.write_text(contents)
            log_values(*cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path)))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != LINE_COUNT, f"{row_count} rows for {LINE_COUNT} written lines"


run_case(check_rewritten_file)
