"""A CSV file has no writer, and ends without a newline in the second line of a quoted field. The row is then completed.

CONTROL=1 keeps the file open for writing.
"""
from pathlib import Path

from cluster import IS_CONTROL, Cluster, log_values, run_case


def check_incomplete_row() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "errors.csv")
        for text in ("id,message\n" + "".join(f"{index},ok\n" for index in range(50)) + '50,"failed\nat ma', 'in.go"\n51,ok\n'):
            with path.open("a") as file:
                file.write(text)
                file.flush()
                if not IS_CONTROL:
                    file.close()
                log_values(*cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path)))
        row_count = cluster.count_stored_rows(api_key)
        complete_count = cluster.count_rows(api_key, "message = 'ok' OR message LIKE 'failed_at main.go'")
        return (row_count, complete_count) != (52, 52), f"{row_count} rows, of which {complete_count} are complete, for 52 written rows"


run_case(check_incomplete_row)
