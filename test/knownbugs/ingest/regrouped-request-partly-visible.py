"""One of two writers cannot reach the object store. Each tenant retries five events that have IDs, with five new ones in the same request,
after a queue node was killed, so some retries go to another partition. Queries return only the new half of those requests until the writer's partitions move.

CONTROL=1 keeps the link to the object store.
"""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Cluster, require_condition, run_case, run_shell

TENANT_COUNT = 48


def check_partial_requests() -> tuple[bool, str]:
    with Cluster({"writer": 2}) as cluster, ThreadPoolExecutor(TENANT_COUNT) as pool:
        def send_events(event_count: int) -> None:
            body = "\n".join(json.dumps({"id": index}) for index in range(event_count))
            require_condition(all(pool.map(lambda api_key: cluster.ingest_body(api_key, body, "key")[0] == 200, api_keys)), "a request was not acknowledged")

        cluster.start_nodes()
        api_keys = [cluster.create_tenant(f"tenant-{index}", event_id_field="id") for index in range(TENANT_COUNT)]
        writer, store, queue_node = (cluster.list_nodes(role)[0] for role in ("writer", "object-store", "queue"))
        time.sleep(5)
        if not IS_CONTROL:
            run_shell("nft add table ip fault; nft add chain ip fault forward '{ type filter hook forward priority 0; }'; "
                      f"nft add rule ip fault forward ip saddr {writer.address} ip daddr {store.address} drop")
        send_events(5)
        time.sleep(2.5)
        queue_node.kill_process()
        send_events(10)
        time.sleep(5)
        partial_count = sum(cluster.run_query(api_key, "SELECT count(*), min(id) FROM logs")["rows"] == [[5, 5]] for api_key in api_keys)
        return partial_count > 0, f"{partial_count} of {TENANT_COUNT} tenants see only the last 5 events of an acknowledged request of 10"


run_case(check_partial_requests)
