"""A body is resent with a corrected charset, and must be stored. CONTROL=1 gives the resend an Idempotency-Key."""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case

BODY = b'{"ts":%d.123,"price":"\xa4 5"}' % int(time.time())


def check_resend() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        for charset in ("iso-8859-1", "iso-8859-15"):
            headers = {"Content-Type": f"application/json; charset={charset}", **({"Idempotency-Key": charset} if IS_CONTROL else {})}
            status, text = cluster.gateway.send_request("POST", "/v1/ingest/logs", api_key, BODY, headers)
            require_condition(status == 200, f"ingest returned {status} {text}")
        row_count = cluster.count_stored_rows(api_key)
        return row_count == 1, f"{row_count} of 2 acknowledged events are stored"


run_case(check_resend)
