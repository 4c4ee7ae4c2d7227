"""The object stores of one of two zones are down during a commit. The other zone's disks are lost as those stores return.

CONTROL=1 keeps all stores running during the commit.
"""
from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_zone_loss() -> tuple[bool, str]:
    with Cluster({"object-store": 4}, zones="ab") as cluster:
        cluster.start_nodes()
        api_key, stores = cluster.create_tenant("acme"), cluster.list_nodes("object-store")
        for store in stores:
            if store.zone == "b" and not IS_CONTROL:
                store.kill_process()
        cluster.ingest_events(api_key, range(20))
        require_condition(cluster.count_stored_rows(api_key) == 20, "20 events are not visible")
        for store in stores:
            if store.zone == "a":
                store.kill_process()
                store.delete_data()
        cluster.start_stopped_nodes()

        def read_events() -> tuple[int, str]:
            return cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": "SELECT sum(id) FROM logs", "no_cache": True, "no_read_cache": True})

        is_readable = wait_until(30, lambda: read_events()[0] == 200)
        return not is_readable, f"after the loss of one zone's object stores, a query gets {read_events()}"


run_case(check_zone_loss)
