"""A finished CSV file has a stray opening quote in its sixth row, no later quote, and a last line that is no row.

CONTROL=1 omits that last line.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, log_values, run_case

ROW_COUNT = 100


def check_finished_table() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "requests.csv")
        rows = "".join(f'{index},"GET /a\n' if index == 5 else f"{index},ok\n" for index in range(ROW_COUNT))
        path.write_text("id,message\n" + rows + ("" if IS_CONTROL else f"({ROW_COUNT} rows)\n"))
        log_values(*cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path)))
        row_count = cluster.count_stored_rows(api_key, "message IS NOT NULL")
        return row_count < ROW_COUNT, f"{row_count} of {ROW_COUNT} rows are stored"


run_case(check_finished_table)
