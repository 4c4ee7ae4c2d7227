"""A keyless request whose times are all whole seconds is stored twice if it is retried.

CONTROL=1 gives the times a fraction of a second.
"""
import json
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_keyless_retry() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, start_seconds = cluster.create_tenant("acme"), int(time.time()) + (0.25 if IS_CONTROL else 0)
        lines = [json.dumps({"_time": start_seconds - index, "message": f"line {index}"}) for index in range(3)]
        for _ in range(2):
            status, text = cluster.ingest_body(api_key, "\n".join(lines))
            require_condition(status == 200, f"the request returned {status} {text}")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != len(lines), f"{row_count} rows for {len(lines)} events"


run_case(check_keyless_retry)
