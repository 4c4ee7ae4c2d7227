"""One member of an external etcd returns with an old disk while the only other current member is down. All three then run again.

The script builds etcd from this module's dependencies. CONTROL=1 keeps the member's current disk.
"""
import os
import shutil
import signal
import subprocess
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, run_shell, wait_until


def check_external_etcd() -> tuple[bool, str]:
    with Cluster({"metastore": 0}, metastore=",".join(f"http://10.77.1.1:{2370 + index}" for index in range(3))) as cluster:
        binary = cluster.build_program("go.etcd.io/etcd/server/v3")
        peer_urls = [f"http://127.0.0.1:{2380 + index}" for index in range(3)]

        def start_member(index: int) -> subprocess.Popen[bytes]:
            client_url = cluster.environment["ZORVANE_METASTORE"].split(",")[index]
            return cluster.start_program(
                binary, f"--name=etcd-{index}", f"--data-dir={cluster.directory}/etcd-{index}", f"--listen-client-urls={client_url}",
                f"--advertise-client-urls={client_url}", f"--listen-peer-urls={peer_urls[index]}", f"--initial-advertise-peer-urls={peer_urls[index]}",
                "--initial-cluster=" + ",".join(f"etcd-{peer_index}={url}" for peer_index, url in enumerate(peer_urls)),
                "--max-txn-ops=4096", "--max-request-bytes=8388608", "--auto-compaction-retention=5m")

        members = [start_member(index) for index in range(3)]
        cluster.start_nodes()
        api_key, disk_path = cluster.create_tenant("acme"), f"{cluster.directory}/etcd-1"
        members[2].kill()
        members[1].send_signal(signal.SIGSTOP)
        run_shell(f"cp -a --sparse=always {disk_path} {disk_path}.snapshot")
        members[1].send_signal(signal.SIGCONT)
        cluster.ingest_events(api_key, range(20))
        require_condition(cluster.count_stored_rows(api_key) == 20, "20 events are not visible")
        for member in members:
            member.kill()
            member.wait()
        if not IS_CONTROL:
            shutil.rmtree(disk_path)
            os.rename(disk_path + ".snapshot", disk_path)
        start_member(1)
        start_member(2)
        time.sleep(10)  # These two elect a leader.
        start_member(0)

        def query_count() -> tuple[int, str]:
            return cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": "SELECT count(*) FROM logs"})

        is_complete = wait_until(30, lambda: '"rows":[[20]]' in query_count()[1])
        return not is_complete, f"a count of the 20 committed events gets {query_count()}"


run_case(check_external_etcd)
