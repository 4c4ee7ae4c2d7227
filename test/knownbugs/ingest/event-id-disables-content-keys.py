"""A regrouped Loki retry gains one line that has the tenant's event_id_field.

CONTROL=1 omits that field from the line.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case

LINE_COUNT = 1001


def check_regrouped_retry() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, start_nanos = cluster.create_tenant("acme", event_id_field="event.id"), time.time_ns()
        metadata = [{"log.record.uid": f"uid-{index}"} for index in range(LINE_COUNT)]
        if not IS_CONTROL:
            metadata[-1]["event.id"] = "payment-1"
        values = [[str(start_nanos + index * 1000), f"line {index}", metadata[index]] for index in range(LINE_COUNT)]
        for batch in (values[:-1], values):
            status, text = cluster.gateway.send_request("POST", "/loki/api/v1/push", api_key, {"streams": [{"stream": {"job": "app"}, "values": batch}]})
            require_condition(status // 100 == 2, f"the push returned {status} {text}")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != LINE_COUNT, f"{row_count} rows for {LINE_COUNT} lines"


run_case(check_regrouped_retry)
