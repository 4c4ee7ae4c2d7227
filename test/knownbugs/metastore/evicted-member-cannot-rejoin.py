"""A metastore member is evicted, which leaves three voters. One of those dies, and the evicted member starts again.

CONTROL=1 keeps the three voters running.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_rejoin() -> tuple[bool, str]:
    with Cluster({"metastore": 4}) as cluster:
        cluster.start_nodes()
        evicted_member, dead_member = cluster.list_nodes("metastore")[:2]

        def list_voters() -> list[str]:
            return [node["name"] for node in cluster.get_status().get("nodes", []) if node.get("voter")]

        evicted_member.kill_process()
        require_condition(wait_until(70, lambda: len(list_voters()) == 3), f"{evicted_member.name} was not evicted within 70 s")
        if not IS_CONTROL:
            dead_member.kill_process()
        time.sleep(6)
        evicted_member.start_process()
        has_rejoined = wait_until(45, lambda: evicted_member.name in list_voters())
        return not has_rejoined, f"up to 45 s after the start of {evicted_member.name}, the voters are {list_voters()}"


run_case(check_rejoin)
