"""suspend-gc runs right after the only catalog is killed. CONTROL=1 waits until its lease has expired."""
import time

from cluster import IS_CONTROL, Cluster, run_case


def check_case() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        cluster.create_tenant("acme")
        cluster.call_admin("PATCH", "/tenants/acme", {"limits": {"retention": "900h"}})  # This waits for the change log.
        cluster.kill_nodes("catalog")
        time.sleep(10 if IS_CONTROL else 0)
        start = time.monotonic()
        exit_status, output = cluster.run_command("metastore-admin", "suspend-gc", timeout_seconds=80)
        return exit_status != 0, f"exit status {exit_status} after {time.monotonic() - start:.0f} s: {output}"


run_case(check_case)
