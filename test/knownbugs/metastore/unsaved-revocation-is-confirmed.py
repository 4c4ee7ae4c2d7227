"""Gateways and queue nodes cannot write while a key is revoked, and then restart without the other nodes. The key must be refused.

CONTROL=1 leaves their writes enabled.
"""
import resource
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


def check_revoked_key() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        cluster.create_tenant("acme")
        key = cluster.call_admin("POST", "/tenants/acme/keys", {"scopes": ["ingest"]})
        cluster.ingest_events(key["key"], range(1))
        time.sleep(3)  # Every node saves the key.
        nodes = cluster.list_nodes("gateway", "queue")
        for node in [] if IS_CONTROL else nodes:
            assert node.process
            resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, 0))
        reply = cluster.call_admin("DELETE", f"/tenants/acme/keys/{key['id']}")
        require_condition(cluster.ingest_body(key["key"], "{}")[0] == 401, "the revocation is not in force")
        time.sleep(1)
        cluster.kill_nodes(*{node.role for node in cluster.nodes})
        for node in nodes:
            node.start_process()
        is_accepted = wait_until(25, lambda: cluster.ingest_body(key["key"], "{}")[0] == 200)
        return is_accepted and not reply["unconfirmed"], f"the revocation returned {reply}; the key is accepted after the restart: {is_accepted}"


run_case(check_revoked_key)
