"""A tenant is created while no controller and no queue node runs. During finish-restore, the only node that knows it is a paused gateway.

CONTROL=1 leaves the queue nodes running.
"""
import signal
import time

from cluster import IS_CONTROL, Cluster, Node, log_values, run_case


def check_case() -> tuple[bool, str]:
    with Cluster(sweep_interval="1s") as cluster:
        cluster.start_nodes()
        cluster.kill_nodes("catalog")
        if not IS_CONTROL:
            cluster.kill_nodes("queue")
        api_key = cluster.create_tenant("acme")
        time.sleep(1)
        cluster.gateway.send_signal(signal.SIGSTOP)
        cluster.kill_nodes("metastore", "writer", "catalog", "queue", "deduplicator", "compactor", "query-worker")
        member = Node(cluster, "metastore", 0, "")  # The replacement machine has another address.
        cluster.list_nodes("metastore")[0].role = "lost"
        cluster.nodes.append(member)
        cluster.environment.update(ZORVANE_METASTORE=f"https://{member.address}:2379", ZORVANE_MEMBERS=f"{member.name}=https://{member.address}:8430")
        cluster.restore_metastore()
        for node in cluster.list_nodes("queue"):
            node.start_process()
        time.sleep(5)
        log_values(cluster.require_command("metastore-admin", "finish-restore"))
        cluster.gateway.send_signal(signal.SIGCONT)
        status, _ = cluster.ingest_body(api_key, '{"id": 1}')
        for node in cluster.list_nodes("writer", "catalog", "queue", "deduplicator", "compactor", "query-worker", "gateway"):
            node.kill_process()
            node.start_process()
        cluster.wait_until_healthy()
        row_count = cluster.count_stored_rows(cluster.create_tenant("acme"))
        return status == 200 and row_count == 0, f"the request got {status}, and {row_count} events are stored"


run_case(check_case)
