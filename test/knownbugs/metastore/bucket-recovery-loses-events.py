"""Every disk but the object store's is lost. The cluster is recovered from the bucket, and clients retry older requests.

CONTROL=1 keeps the queue's disks.
"""
from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_recovery() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(20))
        require_condition(cluster.count_stored_rows(api_key) == 20, "the first 20 events are not visible")
        cluster.require_command("metastore-admin", "backup")
        cluster.kill_nodes("writer")
        cluster.ingest_events(api_key, range(20, 40))
        for node in cluster.nodes:
            if node.role != "object-store":
                node.kill_process()
        for node in cluster.list_nodes("deduplicator", "gateway", "catalog", "writer", "compactor", "query-worker", *([] if IS_CONTROL else ["queue"])):
            node.delete_data()
        cluster.restore_metastore()
        flags = [] if IS_CONTROL else ["--accept-data-loss"]
        for node in cluster.list_nodes("queue"):
            node.start_process(*flags)
        cluster.require_command("metastore-admin", "finish-restore", *flags)
        cluster.kill_nodes("queue")
        cluster.start_stopped_nodes()
        cluster.ingest_events(api_key, range(20))
        retried_count, uncommitted_count = (cluster.count_stored_rows(api_key, condition) for condition in ("id < 20", "id >= 20"))
        return (retried_count, uncommitted_count) != (20, 20), (
            f"{uncommitted_count} of 20 uncommitted events exist, and 20 retried events have {retried_count} rows")


run_case(check_recovery)
