"""`cat a.log b.log | zorvane ingest` is interrupted, and a.log gains one line before the rerun. Every line has a timestamp.

CONTROL=1 appends that line to b.log.
"""
import subprocess

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

FIRST_FILE_LINE_COUNT = 12_000
LINE_COUNT = 12_100


def check_changed_pipe() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, lines = cluster.create_tenant("acme"), [f"2027-01-08T16:39:19.{index:06d}Z request\n" for index in range(LINE_COUNT)]
        command = [cluster.binary, *cluster.build_ingest_arguments(api_key)]
        process = subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE, text=True)
        print("".join(lines), end="", file=process.stdin, flush=True)
        require_condition(wait_until(60, lambda: cluster.count_rows(api_key) == LINE_COUNT), "the first run's rows were not visible within 60 s")
        process.terminate()
        process.wait(30)
        lines.insert(LINE_COUNT if IS_CONTROL else FIRST_FILE_LINE_COUNT, "2027-01-08T16:39:20.000001Z request\n")
        subprocess.run(command, env=cluster.environment, input="".join(lines), text=True, check=True)
        row_count = cluster.count_stored_rows(api_key)
        return row_count != len(lines), f"{row_count} rows for {len(lines)} lines"


run_case(check_changed_pipe)
