"""All queue disks are rolled back to a volume snapshot. Acknowledged events must exist, and retries must be stored once.

CONTROL=1 restarts the queue nodes with their current disks.
"""
from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_rollback() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        for node in cluster.list_nodes("queue"):
            node.take_snapshot()
        cluster.ingest_events(api_key, range(20))
        require_condition(cluster.count_stored_rows(api_key) == 20, "the first 20 events are not visible")
        cluster.kill_nodes("writer")
        cluster.ingest_events(api_key, range(20, 40))
        cluster.kill_nodes("queue")
        if not IS_CONTROL:
            for node in cluster.list_nodes("queue"):
                node.restore_snapshot()
        cluster.start_stopped_nodes()
        cluster.ingest_events(api_key, range(20))
        retried_count, uncommitted_count = (cluster.count_stored_rows(api_key, condition) for condition in ("id < 20", "id >= 20"))
        problem_codes = sorted({problem["code"] for problem in cluster.get_status()["problems"] or []})
        return (retried_count, uncommitted_count) != (20, 20), (
            f"{uncommitted_count} of 20 uncommitted events exist, and 20 retried events have {retried_count} rows; "
            f"zorvane status exits with {cluster.run_command('status')[0]} and reports {problem_codes}")


run_case(check_rollback)
