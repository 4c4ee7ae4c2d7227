"""One bit of a tenant's quota flips in the database of one of three running members. A new gateway reads from that member.

CONTROL=1 flips no bit.
"""
import re
import signal
import time
from pathlib import Path

from cluster import IS_CONTROL, Cluster, contains_marker, flip_bit, require_condition, run_case, wait_until

QUOTA = 7654321


def check_flipped_bit() -> tuple[bool, str]:
    with Cluster({"metastore": 3}) as cluster:
        cluster.start_nodes()
        cluster.create_tenant("acme", ingest_events_per_second=QUOTA)
        member = cluster.list_nodes("metastore")[0]
        path = Path(member.data_directory, "etcd/member/snap/db")
        require_condition(wait_until(10, lambda: contains_marker([path], str(QUOTA))), f"the database does not contain {QUOTA}")
        time.sleep(2)  # The member completes its transaction, and then reads the value from the file.
        if not IS_CONTROL:
            member.send_signal(signal.SIGSTOP)
            for match in re.finditer(str(QUOTA).encode(), path.read_bytes()):
                flip_bit(path, match.start())
            member.send_signal(signal.SIGCONT)
        cluster.gateway.kill_process()
        cluster.gateway.delete_data()
        cluster.gateway.start_process("--metastore", f"https://{member.address}:2379")
        served_quota = cluster.call_admin("GET", "/tenants/acme")["limits"]["ingest_events_per_second"]
        return served_quota != QUOTA, f"a quota of {QUOTA} is served as {served_quota}"


run_case(check_flipped_bit)
