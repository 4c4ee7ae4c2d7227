"""A writer claims a request of the bulk path, and the object store fails before the pack is uploaded. The store returns without the
payload. Before that, the partition's leader fails, and the client's resend goes to another partition, where it loses to the pointer.

CONTROL=1 resends after the pointer is quarantined.
"""
import signal
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_early_resend() -> tuple[bool, str]:
    with Cluster(bulk_path="on") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", ingest_path="bulk")
        (store,), (deduplicator,), (writer,) = (cluster.list_nodes(role) for role in ("object-store", "deduplicator", "writer"))
        time.sleep(3)
        cluster.ingest_events(api_key, range(1, 10))
        cluster.count_stored_rows(api_key)
        earlier_payloads = set(store.list_objects("payloads/**/*"))
        deduplicator.send_signal(signal.SIGSTOP)  # This only orders the claim after the store's failure.
        cluster.ingest_events(api_key, range(1))
        time.sleep(2.5)
        store.kill_process()
        deduplicator.send_signal(signal.SIGCONT)
        time.sleep(4)
        writer.kill_process()
        payloads = set(store.list_objects("payloads/**/*")) - earlier_payloads
        require_condition(payloads, "the request did not take the bulk path")
        for path in payloads:
            path.unlink()
        if not IS_CONTROL:
            partition = max((p for p in cluster.get_status()["partitions"] if p["kind"] == "shared"), key=lambda p: p["end_offset"])
            next(node for node in cluster.nodes if node.name == partition["members"][0]).kill_process()
            cluster.ingest_events(api_key, range(1))
            writer.start_process()
            time.sleep(10)
        cluster.start_stopped_nodes()
        require_condition(wait_until(60, lambda: "records_quarantined" in str(cluster.get_status())), "no record was quarantined")
        if IS_CONTROL:
            cluster.ingest_events(api_key, range(1))
        is_visible = wait_until(20, lambda: cluster.count_rows(api_key, "id = 0") == 1)
        return not is_visible, f"an event was sent again and acknowledged, and has {cluster.count_rows(api_key, 'id = 0')} rows"


run_case(check_early_resend)
