"""One tenant's event IDs, within its default quota, fill a quarter of --max-claims-bytes. Another tenant then regroups OTLP retries.

Each record has a log.record.uid, and must be stored once. CONTROL=1 sends the first tenant's events without event_id_field.
"""
import time

from cluster import IS_CONTROL, Cluster, log_values, require_condition, run_case, wait_until

RECORD_COUNT = 20
BATCH_SIZE = 10_000
BATCH_COUNT = 36  # At 28 bytes per ID, these take 30% of the harness's 32 MiB.


def check_regrouped_retries() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        id_key = cluster.create_tenant("ids", event_id_field="" if IS_CONTROL else "id")
        otlp_key = cluster.create_tenant("otlp")
        for batch_index in range(BATCH_COUNT):
            body = "\n".join(f'{{"id":"{batch_index}-{index}"}}' for index in range(BATCH_SIZE))
            require_condition(wait_until(30, lambda: cluster.ingest_body(id_key, body, str(batch_index))[0] == 200), "no acknowledgement in 30 s")
            time.sleep(0.3)
        cluster.count_stored_rows(id_key)
        for first_index in range(RECORD_COUNT - 1):
            records = [{"timeUnixNano": str(1_790_000_000_000_000_001 + index), "body": {"stringValue": "line"},
                        "attributes": [{"key": "log.record.uid", "value": {"stringValue": str(index)}}]} for index in (first_index, first_index + 1)]
            reply = cluster.gateway.send_request("POST", "/v1/logs", otlp_key, {"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]})
            require_condition(reply[0] == 200, f"the OTLP request got {reply}")
            time.sleep(0.3)
        log_values("last reply:", reply, "usage:", cluster.gateway.send_request("GET", "/v1/usage", otlp_key))
        row_count = cluster.count_stored_rows(otlp_key)
        return row_count != RECORD_COUNT, f"{RECORD_COUNT} records have {row_count} rows; status reports {cluster.get_status()['problems']}"


run_case(check_regrouped_retries)
