"""Runs an isolation scenario of `zorvane bench`. Other load on the machine affects the result."""
import json
import os
import re
import subprocess

from cluster import Cluster, log_values, require_condition


def run_scenario(cpu_indexes: range, check_pattern: str, *flags: str) -> tuple[bool, str]:
    """Runs the cluster and the driver on the available CPUs at cpu_indexes, which differ between scripts.

    Returns whether a gate whose name matches check_pattern failed, and a summary.
    """
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {cpus[index % len(cpus)] for index in cpu_indexes})
    with Cluster(max_data_bytes=256 << 20) as cluster:
        cluster.start_nodes()
        result = subprocess.run([cluster.binary, "bench", "--json", "--url", cluster.environment["ZORVANE_URL"], "--seed", "1", "--tenants", "100",
                                 "--peak-duration", "5s", "--pairs", "2", "--duration", "4s", "--warmup", "2s", "--recovery", "4s",
                                 "--no-compact", "--check-digests", *flags], env=cluster.environment, capture_output=True, text=True, check=False)
        log_values(result.stderr)
        require_condition(result.stdout, f"zorvane bench printed no report: {result.stderr[-200:]}")
        checks = [check for check in json.loads(result.stdout)["checks"] if check["is_gate"] and re.search(check_pattern, check["name"])]
        require_condition(checks, f"no check matches {check_pattern!r}")
        failed_names = [check["name"] for check in checks if not check["passed"]]
        return bool(failed_names), f"{len(failed_names)} of {len(checks)} checks failed: {failed_names}"
