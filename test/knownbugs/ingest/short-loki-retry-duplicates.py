"""A Loki push without IDs and with two fractional times is stored twice if its retry adds a line.

CONTROL=1 gives the first push three fractional times.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_loki_retry() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, start_nanos = cluster.create_tenant("acme"), int(time.time()) * 10**9
        entries = [[str(start_nanos + (index + 1) * 10**6), f"line {index}"] for index in range(4)]
        # The client does not receive the first reply, and adds its newer lines to the retry, as winston-loki does.
        for entry_count in (3 if IS_CONTROL else 2, len(entries)):
            body = {"streams": [{"stream": {"app": "cart"}, "values": entries[:entry_count]}]}
            status, text = cluster.gateway.send_request("POST", "/loki/api/v1/push", api_key, body)
            require_condition(status // 100 == 2, f"the push returned {status} {text}")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != len(entries), f"{row_count} rows for {len(entries)} lines"


run_case(check_loki_retry)
