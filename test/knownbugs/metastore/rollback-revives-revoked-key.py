"""The metastore is rolled back to before a revocation. A new gateway starts before any other node, and must refuse the key.

CONTROL=1 keeps the metastore's current disk.
"""
from cluster import IS_CONTROL, Cluster, run_case, wait_until


def check_revocation() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, member = cluster.create_tenant("acme"), cluster.list_nodes("metastore")[0]
        member.take_snapshot()
        cluster.call_admin("DELETE", "/tenants/acme/keys/" + cluster.call_admin("GET", "/tenants/acme/keys")["keys"][0]["id"])
        cluster.require_command("metastore-admin", "backup")
        for node in cluster.nodes:
            node.kill_process()
        if not IS_CONTROL:
            member.restore_snapshot()
        cluster.gateway.delete_data()
        for node in (member, cluster.gateway, *cluster.list_nodes("object-store")):
            node.start_process()
        is_accepted = wait_until(20, lambda: cluster.gateway.send_request("GET", "/v1/identity", api_key)[0] == 200)
        return is_accepted, f"the revoked key authenticates within 20 s: {is_accepted}"


run_case(check_revocation)
