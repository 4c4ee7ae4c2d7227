"""An hourly CSV export grows by one row per run, and is published by a rename. Its times are on whole minutes.

CONTROL=1 adds one second to each time.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, log_values, run_case


def check_grown_export() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "hourly.csv")
        temporary_path = path.with_suffix(".tmp")
        for hour_count in range(1, 25):
            rows = (f"2027-01-09T{hour:02}:00:{int(IS_CONTROL):02}Z,{100 + hour}\n" for hour in range(hour_count))
            temporary_path.write_text("time,requests\n" + "".join(rows))
            temporary_path.replace(path)
            output = cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        log_values(output)
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 24, f"24 events have {row_count} rows"


run_case(check_grown_export)
