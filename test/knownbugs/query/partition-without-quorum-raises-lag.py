"""Two of five queue nodes die, and a tenant is created afterwards. Once all of its events are visible, wait_for_ingest must succeed.

CONTROL=1 kills one node.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_lag() -> tuple[bool, str]:
    with Cluster({"queue": 5}) as cluster:
        cluster.start_nodes()
        members = next(partition["members"] for partition in cluster.get_status()["partitions"] if partition["kind"] == "shared")
        for node in cluster.list_nodes("queue"):
            if node.name in members[:1 if IS_CONTROL else 2]:
                node.kill_process()
        time.sleep(35)  # The controller replaces the partitions of a node that has had no lease for 20 s.
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(10))
        require_condition(wait_until(45, lambda: cluster.count_rows(api_key) == 10), "10 events were not visible within 45 s")
        sql = "SELECT count(*) FROM logs"
        status, _ = cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": sql, "wait_for_ingest": True}, timeout_seconds=45)
        lag_seconds = cluster.run_query(api_key, sql)["stats"]["lag_seconds"]
        return status != 200, f"all 10 events are visible; wait_for_ingest gets {status}, and lag_seconds is {lag_seconds}"


run_case(check_lag)
