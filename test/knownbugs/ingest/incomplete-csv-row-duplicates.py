"""A CSV file ends inside a quoted field, after a line of it that has the width of a row. The row is then completed.

CONTROL=1 has no separator in that line.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, log_values, run_case


def check_incomplete_row() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "errors.csv")
        frame = "at main.go line 5" if IS_CONTROL else "at main.go, line 5"
        for text in ("id,message\n" + "".join(f"{index},ok\n" for index in range(50)) + f'50,"failed\n{frame}\nex', 'it"\n51,ok\n'):
            with path.open("a") as file:
                file.write(text)
            log_values(*cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path)))
        row_count = cluster.count_stored_rows(api_key)
        complete_count = cluster.count_rows(api_key, "message = 'ok' OR message LIKE 'failed%exit'")
        return (row_count, complete_count) != (52, 52), f"{row_count} rows, of which {complete_count} are complete, for 52 written rows"


run_case(check_incomplete_row)
