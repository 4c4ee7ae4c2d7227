"""One tenant sends event IDs within its quota during an outage of the writers, in which the gateway restarts with an empty disk.
Another tenant must be able to ingest once the backlog is committed.

CONTROL=1 keeps the gateway running.
"""
import shutil
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

BUDGET_BYTES = 32 << 20
REQUEST_EVENT_COUNT = 50_000
REQUEST_COUNT = 36
TIMEOUT_SECONDS = 45


def check_ingest_after_outage() -> tuple[bool, str]:
    with Cluster(max_claims_bytes=BUDGET_BYTES, max_data_bytes=2 * BUDGET_BYTES) as cluster:
        cluster.start_nodes()
        heavy_key, quiet_key = cluster.create_tenant("heavy", event_id_field="id"), cluster.create_tenant("quiet")
        for writer in cluster.list_nodes("writer"):
            writer.kill_process()
        event_count = 0
        for request_index in range(REQUEST_COUNT):
            if request_index % 9 == 8 and not IS_CONTROL:
                cluster.gateway.kill_process()
                shutil.rmtree(cluster.gateway.data_directory)
                cluster.gateway.start_process()
                cluster.ingest_events(quiet_key, range(1))
            status, text = cluster.ingest_body(heavy_key, "".join(f'{{"id":{event_count + index}}}\n' for index in range(REQUEST_EVENT_COUNT)))
            require_condition(status in (200, 429), f"ingest returned {status} {text}")
            event_count += REQUEST_EVENT_COUNT * (status == 200)
            time.sleep(0.6)
        for writer in cluster.list_nodes("writer"):
            writer.start_process()
        time.sleep(10)
        require_condition(wait_until(90, lambda: cluster.count_rows(heavy_key) == event_count), "the backlog was not committed within 90 s")
        body = '{"message":"after the outage"}'
        is_accepted = wait_until(TIMEOUT_SECONDS, lambda: cluster.ingest_body(quiet_key, body)[0] == 200)
        return not is_accepted, (f"all {event_count} events with IDs are visible; after up to {TIMEOUT_SECONDS} s more, "
                                 f"the other tenant gets {cluster.ingest_body(quiet_key, body)}")


run_case(check_ingest_after_outage)
