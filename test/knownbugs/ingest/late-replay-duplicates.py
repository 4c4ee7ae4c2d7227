"""The payload of a request on the bulk path is corrupt when a writer reads it, and is restored after its retry's claim has expired.

CONTROL=1 keeps the default window of one hour.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_late_replay() -> tuple[bool, str]:
    with Cluster(bulk_path="on", deduplication_window="1h" if IS_CONTROL else "3s") as cluster:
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
        cluster.ingest_events(api_key, range(10))
        time.sleep(20)
        for path, content in payloads.items():
            path.write_bytes(content)
        require_condition(wait_until(130, lambda: "records_quarantined" not in str(cluster.get_status())), "the records were not replayed")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 10, f"10 requests that were retried once have {row_count} rows"


run_case(check_late_replay)
