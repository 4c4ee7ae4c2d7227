"""suspend-gc succeeds without a warning during an unfinished restore, whose steps 2 and 3 are repeated. CONTROL=1 does not repeat them."""
import os

from cluster import IS_CONTROL, Cluster, run_case


def check_case() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(5))
        cluster.count_stored_rows(api_key)
        cluster.kill_nodes("metastore", "writer", "catalog")
        cluster.restore_metastore()
        cluster.require_command("metastore-admin", "members")
        exit_status, output = cluster.run_command("metastore-admin", "suspend-gc")
        if not IS_CONTROL:
            cluster.kill_nodes("metastore")
            os.remove(os.path.join(cluster.directory, "restore.db"))
            cluster.restore_metastore()
        cluster.require_command("metastore-admin", "finish-restore")
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
        is_suspended = any(problem["code"] == "gc_suspended" for problem in cluster.get_status()["problems"] or [])
        return (exit_status, output, is_suspended) == (0, "", False), f"suspend-gc exited with {exit_status} and printed {output!r}; is_suspended={is_suspended}"


run_case(check_case)
