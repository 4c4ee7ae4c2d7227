"""With backups disabled, finish-restore needs queue nodes that were drained and removed after the restored revision.

CONTROL=1 takes another backup after their removal.
"""
from __future__ import annotations

import time

from cluster import IS_CONTROL, Cluster, Node, run_case


def check_case() -> tuple[bool, str]:
    with Cluster(backup_interval="0s") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(30))
        cluster.count_stored_rows(api_key)
        cluster.require_command("metastore-admin", "backup")
        old_nodes = cluster.list_nodes("queue")
        for index in range(3, 6):
            cluster.nodes.append(Node(cluster, "queue", index, ""))
        cluster.start_stopped_nodes()
        for node in old_nodes:
            cluster.require_command("node", "drain", node.name)
        for node in old_nodes:
            cluster.require_command("node", "drain", node.name, "--wait")
            assert node.process
            node.process.terminate()
            node.process.wait()
            cluster.require_command("node", "remove", node.name)
        if IS_CONTROL:
            cluster.require_command("metastore-admin", "backup")
        cluster.kill_nodes("metastore", "catalog", "writer")
        cluster.restore_metastore()
        time.sleep(4)
        exit_status, output = cluster.run_command("metastore-admin", "finish-restore", "--accept-data-loss")
        return exit_status != 0, f"finish-restore exited with {exit_status}: {output}"


run_case(check_case)
