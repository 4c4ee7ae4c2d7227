"""A writer claims a request of the bulk path, and the object store fails before the pack is uploaded. The store returns
without the payload. The client sends the request again before a writer has found that, so the resend loses to the pointer.

CONTROL=1 sends it after the pointer is quarantined.
"""
import signal
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_early_resend() -> tuple[bool, str]:
    with Cluster(bulk_path="on") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", ingest_path="bulk")
        (store,), (deduplicator,) = cluster.list_nodes("object-store"), cluster.list_nodes("deduplicator")
        time.sleep(3)
        deduplicator.send_signal(signal.SIGSTOP)  # This only orders the claim after the store's failure.
        cluster.ingest_events(api_key, range(10))
        time.sleep(2.5)
        store.kill_process()
        deduplicator.send_signal(signal.SIGCONT)
        time.sleep(4)
        cluster.kill_nodes("writer")
        payloads = store.list_objects("payloads/**/*")
        require_condition(payloads, "no request took the bulk path")
        for path in payloads:
            path.unlink()
        if not IS_CONTROL:
            cluster.ingest_events(api_key, range(10))
        cluster.start_stopped_nodes()
        require_condition(wait_until(60, lambda: "records_quarantined" in str(cluster.get_status())), "no record was quarantined")
        if IS_CONTROL:
            cluster.ingest_events(api_key, range(10))
        wait_until(30, lambda: cluster.count_rows(api_key, "id IS NOT NULL") == 10)
        row_count = cluster.count_rows(api_key, "id IS NOT NULL")
        return row_count != 10, f"10 events were sent again and acknowledged, and {row_count} are visible"


run_case(check_early_resend)
