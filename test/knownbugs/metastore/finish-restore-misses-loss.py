"""Emptied queue nodes start with --accept-data-loss, and restart without it before finish-restore, which must report the loss.

CONTROL=1 leaves out that restart.
"""
import time

from cluster import IS_CONTROL, Cluster, run_case


def check_loss_report() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.kill_nodes("writer")
        cluster.ingest_events(api_key, range(20))
        cluster.require_command("metastore-admin", "backup")
        cluster.kill_nodes("metastore", "queue", "catalog", "deduplicator", "gateway")
        cluster.restore_metastore()
        for node in cluster.list_nodes("queue"):
            node.delete_data()
            node.start_process("--accept-data-loss")
        time.sleep(15)  # The emptied partitions elect their leaders.
        if not IS_CONTROL:
            for node in cluster.list_nodes("queue"):
                node.kill_process()
                node.start_process()
            time.sleep(10)
        output = cluster.require_command("metastore-admin", "finish-restore", "--accept-data-loss")
        cluster.start_stopped_nodes()
        row_count = cluster.count_stored_rows(api_key)
        return row_count < 20 and "no acknowledged event was lost" in output, f"{row_count} of 20 events exist after {output.splitlines()[-1]!r}"


run_case(check_loss_report)
