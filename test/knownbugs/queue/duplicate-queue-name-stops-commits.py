"""A second process starts under the name of the live queue-0. The writer and the deduplicator then restart.

CONTROL=1 kills the first process of queue-0 before the second starts.
"""
import time

from cluster import IS_CONTROL, Cluster, Node, log_values, require_condition, run_case, wait_until

TENANT_COUNT = 10


def check_visibility() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_keys = [cluster.create_tenant(f"tenant-{index}") for index in range(TENANT_COUNT)]
        first, second = cluster.list_nodes("queue")[0], Node(cluster, "queue", 9, "")
        cluster.nodes.append(second)
        second.name = first.name
        if IS_CONTROL:
            first.kill_process()
        second.start_process()
        time.sleep(15)
        log_values("errors 15 s after the second start:", cluster.list_errors())
        for node in cluster.list_nodes("writer") + cluster.list_nodes("deduplicator"):
            node.kill_process()
            node.start_process()
        time.sleep(5)
        require_condition(all(cluster.ingest_body(api_key, '{"index":1}')[0] == 200 for api_key in api_keys), "a request was not acknowledged")

        def count_visible_events() -> int:
            return sum(cluster.count_rows(api_key) for api_key in api_keys)

        wait_until(40, lambda: count_visible_events() == TENANT_COUNT, 2)
        visible_count = count_visible_events()
        first.kill_process()
        log_values("all visible after the first process ends:", wait_until(20, lambda: count_visible_events() == TENANT_COUNT))
        return visible_count != TENANT_COUNT, f"{visible_count} of {TENANT_COUNT} acknowledged events are visible after 40 s"


run_case(check_visibility)
