"""Two of four queue nodes die. Events that a partition with a quorum then acknowledges must become visible.

CONTROL=1 kills one node.
"""
import time

from cluster import IS_CONTROL, Cluster, run_case, wait_until

TENANT_COUNT = 8


def check_commits() -> tuple[bool, str]:
    with Cluster({"queue": 4}) as cluster:
        cluster.start_nodes()
        api_keys = [cluster.create_tenant(f"tenant-{index}") for index in range(TENANT_COUNT)]
        members = next(partition["members"] for partition in cluster.get_status()["partitions"] if partition["kind"] == "claims")
        for node in cluster.list_nodes("queue"):
            if node.name in members[:1 if IS_CONTROL else 2]:
                node.kill_process()
        time.sleep(5)  # The partitions elect their leaders.
        api_key = next(key for key in api_keys if cluster.ingest_body(key, '{"id":-1}')[0] == 200)
        cluster.ingest_events(api_key, range(20))
        is_complete = wait_until(60, lambda: cluster.count_rows(api_key, "id >= 0") == 20)
        return not is_complete, f"{cluster.count_rows(api_key, 'id >= 0')} of 20 acknowledged events are visible within 60 s"


run_case(check_commits)
