"""A catalog misses the upgrade from cda77a7, and returns with the old binary while no upgraded catalog runs. A retention is then lowered and raised.

Requires go, and cda77a7 in the Git history. CONTROL=1 starts that catalog with the new binary.
"""
import subprocess
import time
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until


class PreviousCluster(Cluster):
    def list_errors(self) -> list[str]:
        return super().list_errors() if "problems" in self.get_status() else []  # The status of cda77a7 lacks the field.


def build_release(source_directory: Path) -> str:
    source_directory.mkdir()
    archive = subprocess.check_output(["git", "archive", "cda77a7"], cwd=Path(__file__).resolve().parents[3])
    subprocess.run(["tar", "-x"], input=archive, cwd=source_directory, check=True)
    subprocess.run(["go", "build", "-trimpath", "-o", "zorvane", "./cmd/zorvane"], cwd=source_directory, check=True)
    return str(source_directory / "zorvane")


def check_case() -> tuple[bool, str]:
    with PreviousCluster({"catalog": 2}) as cluster:
        new_binary, old_binary = cluster.binary, build_release(Path(cluster.directory, "release"))
        cluster.binary = old_binary
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(10))
        upgraded_catalog, late_catalog = cluster.list_nodes("catalog")
        for node in cluster.nodes:
            node.kill_process()
        cluster.binary = new_binary
        for node in cluster.nodes:
            if node is not late_catalog:
                node.start_process()
        require_condition(wait_until(60, lambda: all(late_catalog.name in error for error in cluster.list_errors())), "the upgraded cluster has errors")
        require_condition(cluster.count_stored_rows(api_key) == 10, "the upgrade lost events")
        upgraded_catalog.kill_process()
        cluster.binary = new_binary if IS_CONTROL else old_binary
        late_catalog.start_process()
        cluster.binary = new_binary
        cluster.run_command("tenant", "update", "acme", "retention=10s", "--yes", timeout_seconds=20)
        time.sleep(30)
        late_catalog.kill_process()
        cluster.start_stopped_nodes()
        cluster.require_command("tenant", "update", "acme", "retention=720h")
        wait_until(30, lambda: cluster.count_rows(api_key) == 10)
        row_count = cluster.count_rows(api_key)
        return row_count != 10, f"{row_count} of 10 events returned after the retention was raised"


run_case(check_case)
