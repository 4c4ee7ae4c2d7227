"""A cluster of 87bce16 quarantines pointers whose payloads are corrupt. After the upgrade, their requests are sent again with the same
idempotency keys. The payloads are restored once the claims of those copies have expired.

Requires go, and 87bce16 in the Git history. CONTROL=1 starts with the current binary.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_old_pointers() -> tuple[bool, str]:
    with Cluster(bulk_path="on", deduplication_window="3s") as cluster:
        new_binary = cluster.binary
        cluster.binary = new_binary if IS_CONTROL else cluster.build_revision("87bce16")
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", ingest_path="bulk")
        time.sleep(3)
        cluster.kill_nodes("writer")
        cluster.ingest_events(api_key, range(10))
        payloads = {path: path.read_bytes() for store in cluster.list_nodes("object-store") for path in store.list_objects("payloads/**/*")}
        require_condition(payloads, "no request took the bulk path")
        for path, content in payloads.items():
            path.write_bytes(bytes(len(content)))
        cluster.start_stopped_nodes()
        require_condition(wait_until(60, lambda: "records_quarantined" in str(cluster.get_status())), "no record was quarantined")
        cluster.kill_nodes(*{node.role for node in cluster.nodes})
        cluster.binary = new_binary
        cluster.start_stopped_nodes()
        cluster.ingest_events(api_key, range(10))
        require_condition(wait_until(40, lambda: cluster.count_rows(api_key) >= 10), "the resent requests are not visible")
        time.sleep(20)
        for path, content in payloads.items():
            path.write_bytes(content)
        require_condition(wait_until(130, lambda: not cluster.list_errors()), f"the records were not replayed: {cluster.list_errors()}")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 10, f"10 requests that were sent twice have {row_count} rows"


run_case(check_old_pointers)
