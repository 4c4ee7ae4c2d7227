"""A tenant is deleted and created again while no controller runs. After a restore, a gateway with the old --metastore accepts its first events.

CONTROL=1 sends the first event before finish-restore, which then recreates the tenant.
"""
import time

from cluster import IS_CONTROL, Cluster, Node, log_values, run_case

EVENT_COUNT = 20


def check_case() -> tuple[bool, str]:
    with Cluster(sweep_interval="1s") as cluster:
        cluster.start_nodes()
        cluster.create_tenant("acme")
        cluster.require_command("metastore-admin", "backup")
        cluster.kill_nodes("catalog")
        log_values("deletion:", cluster.gateway.send_request("DELETE", "/admin/v1/tenants/acme", cluster.admin_token))
        api_key = cluster.create_tenant("acme")
        time.sleep(1)
        cluster.kill_nodes("metastore", "writer")
        member = Node(cluster, "metastore", 0, "")  # The replacement machine has another address.
        cluster.list_nodes("metastore")[0].role = "lost"
        cluster.nodes.append(member)
        cluster.environment.update(ZORVANE_METASTORE=f"https://{member.address}:2379", ZORVANE_MEMBERS=f"{member.name}=https://{member.address}:8430")
        cluster.restore_metastore()
        if IS_CONTROL:
            cluster.ingest_events(api_key, range(1))
        log_values(cluster.require_command("metastore-admin", "finish-restore"))
        cluster.ingest_events(api_key, range(EVENT_COUNT))
        for node in cluster.list_nodes("writer", "catalog", "queue", "deduplicator", "compactor", "query-worker", "gateway"):
            node.kill_process()
            node.start_process()
        cluster.wait_until_healthy()
        row_count = cluster.count_stored_rows(cluster.create_tenant("acme"))
        return row_count != EVENT_COUNT, f"{row_count} of {EVENT_COUNT} acknowledged events are stored"


run_case(check_case)
