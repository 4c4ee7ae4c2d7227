"""The payload of a request on the bulk path is corrupt when a writer reads it, and another request repeats its event ID.
The payload is restored after the claim of that ID has expired.

CONTROL=1 keeps the default window of one hour.
"""
import json
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_late_replay() -> tuple[bool, str]:
    with Cluster(bulk_path="on", deduplication_window="1h" if IS_CONTROL else "3s") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", ingest_path="bulk", event_id_field="id")
        time.sleep(3)
        cluster.kill_nodes("writer")
        cluster.ingest_events(api_key, range(10))
        payloads = {path: path.read_bytes() for store in cluster.list_nodes("object-store") for path in store.list_objects("payloads/**/*")}
        require_condition(payloads, "no request took the bulk path")
        for path, content in payloads.items():
            path.write_bytes(bytes(len(content)))
        cluster.start_stopped_nodes()
        require_condition(wait_until(60, lambda: "records_quarantined" in str(cluster.get_status())), "no record was quarantined")
        body = "\n".join(json.dumps({"id": event_id}) for event_id in range(10))
        require_condition(wait_until(40, lambda: cluster.ingest_body(api_key, body, "batch")[0] == 200), "the batch was not acknowledged")
        time.sleep(20)
        for path, content in payloads.items():
            path.write_bytes(content)
        require_condition(wait_until(130, lambda: "records_quarantined" not in str(cluster.get_status())), "the records were not replayed")
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 10, f"10 event IDs that were sent twice have {row_count} rows"


run_case(check_late_replay)
