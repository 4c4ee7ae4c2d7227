"""Two senders each log the same line at the same three whole seconds, and send them without an idempotency key.

CONTROL=1 gives each request its own key.
"""
import json
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_equal_requests() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, now = cluster.create_tenant("acme"), int(time.time())
        body = "\n".join(json.dumps({"timestamp": now - age, "message": "health check failed"}) for age in range(3))
        for sender in ("host-a", "host-b"):
            require_condition(cluster.ingest_body(api_key, body, sender if IS_CONTROL else "")[0] == 200, f"{sender} was refused")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 6, f"{row_count} of 6 acknowledged events exist"


run_case(check_equal_requests)
