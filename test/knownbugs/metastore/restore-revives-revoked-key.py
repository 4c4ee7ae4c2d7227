"""A key is revoked while no controller writes the change log. The metastore is then lost and restored.

CONTROL=1 keeps the controller running until after the revocation.
"""
import time

from cluster import IS_CONTROL, Cluster, log_values, require_condition, run_case


def check_revocation() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        valid_key = cluster.create_tenant("acme")
        revoked_key = cluster.call_admin("POST", "/tenants/acme/keys", {"scopes": ["ingest"]})
        cluster.require_command("metastore-admin", "backup")
        if not IS_CONTROL:
            cluster.kill_nodes("catalog")
        log_values("revocation:", cluster.call_admin("DELETE", f"/tenants/acme/keys/{revoked_key['id']}"))
        require_condition(cluster.ingest_body(revoked_key["key"], '{"id":1}')[0] == 401, "the revoked key did not get 401")
        time.sleep(2)
        cluster.kill_nodes("metastore", "writer", "catalog")
        cluster.restore_metastore()
        cluster.require_command("metastore-admin", "finish-restore")
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
        cluster.ingest_events(valid_key, range(1))
        status = cluster.ingest_body(revoked_key["key"], '{"id":1}')[0]
        return status == 200, f"after the restore, the revoked key gets {status}"


run_case(check_revocation)
