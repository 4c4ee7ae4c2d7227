"""`program | zorvane ingest` is stopped after a long banner without timestamps. The restarted program prints it again, and one more line.

CONTROL=1 changes the second banner.
"""
import subprocess

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

LINE_COUNT = 40


def check_pipe_restart() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, banner = cluster.create_tenant("acme"), "".join(f"loaded module {index}\n" for index in range(LINE_COUNT))
        command = [cluster.binary, *cluster.build_ingest_arguments(api_key)]
        process = subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE, text=True)
        print(banner, end="", file=process.stdin, flush=True)
        require_condition(wait_until(60, lambda: cluster.count_rows(api_key) == LINE_COUNT), "the first run's rows were not visible within 60 s")
        process.terminate()
        process.wait(30)
        subprocess.run(command, env=cluster.environment, input=(banner.upper() if IS_CONTROL else banner) + "ERROR no database\n", text=True, check=True)
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 2 * LINE_COUNT + 1, f"{row_count} rows for {2 * LINE_COUNT + 1} lines"


run_case(check_pipe_restart)
