"""One of three queue nodes and one of three metastore members are dead, and a second of each restarts with an intact disk.

CONTROL=1 leaves out the restarts.
"""
from cluster import IS_CONTROL, Cluster, run_case, wait_until


def check_restart() -> tuple[bool, str]:
    with Cluster({"metastore": 3}) as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(1))
        for role in ("queue", "metastore"):
            dead_node, restarted_node, _ = cluster.list_nodes(role)
            dead_node.kill_process()
            if not IS_CONTROL:
                restarted_node.kill_process()
                restarted_node.start_process()

        def get_statuses() -> tuple[int, int]:
            query_status = cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": "SELECT count(*) FROM logs"})[0]
            return cluster.ingest_body(api_key, '{"id":1}')[0], query_status

        is_available = wait_until(30, lambda: get_statuses() == (200, 200))
        return not is_available, f"with two of three members running for up to 30 s, ingest and a query get {get_statuses()}"


run_case(check_restart)
