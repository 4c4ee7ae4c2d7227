"""A deletion gets 503 not_backed_up, so the operator repeats it with zorvane tenant delete, which retries through a restore.

CONTROL=1 starts the command after the restore.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Cluster, log_values, require_condition, run_case


def check_case() -> tuple[bool, str]:
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(20))
        cluster.count_stored_rows(api_key)
        cluster.call_admin("PATCH", "/tenants/acme", {"limits": {"retention": "900h"}})  # This waits for the change log.
        cluster.kill_nodes("catalog")
        log_values(cluster.gateway.send_request("DELETE", "/admin/v1/tenants/acme", cluster.admin_token))

        def delete_tenant() -> tuple[int, str]:
            return cluster.run_command("tenant", "delete", "acme", "--yes", timeout_seconds=90)

        pending_deletion = None if IS_CONTROL else executor.submit(delete_tenant)
        time.sleep(2)
        cluster.kill_nodes("metastore", "writer")
        cluster.restore_metastore()
        log_values(cluster.require_command("metastore-admin", "finish-restore"))
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
        exit_status, output = pending_deletion.result() if pending_deletion else delete_tenant()
        log_values(exit_status, output)
        last_line = output.split("\n")[-1]
        require_condition(exit_status == 0 or "tenant_not_found" in last_line, f"the deletion has no final reply: {last_line}")
        status, text = cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": "SELECT count(*) FROM logs"})
        tenant_status, _ = cluster.gateway.send_request("GET", "/admin/v1/tenants/acme", cluster.admin_token)
        return tenant_status == 200, f"the command printed {last_line!r}; GET of the tenant got {tenant_status}, and its key got {status} {text[:70]}"


run_case(check_case)
