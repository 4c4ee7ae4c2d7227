"""An interrupted `producer | zorvane ingest` is run again with an empty checkpoint directory, as in a new container.

CONTROL=1 keeps the checkpoint directory.
"""
import subprocess
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

LINE_COUNT = 200


def check_pipe_rerun() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, timestamp = cluster.create_tenant("acme"), time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
        lines = [f"{timestamp}.{index:06}Z INFO request {index}\n" for index in range(LINE_COUNT)]
        process = subprocess.Popen([cluster.binary, *cluster.build_ingest_arguments(api_key)], env=cluster.environment, stdin=subprocess.PIPE, text=True)
        print("".join(lines[:LINE_COUNT // 2]), end="", file=process.stdin, flush=True)
        require_condition(wait_until(60, lambda: cluster.count_rows(api_key) == LINE_COUNT // 2), "the first run's rows were not visible within 60 s")
        process.terminate()
        process.wait(30)
        arguments = cluster.build_ingest_arguments(api_key, "checkpoints" if IS_CONTROL else "empty")
        subprocess.run([cluster.binary, *arguments], env=cluster.environment, input="".join(lines), text=True, check=True)
        row_count = cluster.count_stored_rows(api_key)
        return row_count != LINE_COUNT, f"{row_count} rows for {LINE_COUNT} lines"


run_case(check_pipe_rerun)
