"""A gateway and all queue nodes are cut off while a key is revoked.

CONTROL=1 leaves the network intact.
"""
import time

from cluster import IS_CONTROL, Cluster, log_values, require_condition, run_case, run_shell, wait_until


def check_revocation() -> tuple[bool, str]:
    with Cluster({"gateway": 2}) as cluster:
        cluster.start_nodes()
        api_key, gateway = cluster.create_tenant("acme"), cluster.list_nodes("gateway")[1]
        key_id = cluster.call_admin("GET", "/tenants/acme/keys")["keys"][0]["id"]
        require_condition(wait_until(10, lambda: gateway.send_request("GET", "/v1/identity", api_key)[0] == 200), "the new key was refused for 10 s")
        if not IS_CONTROL:
            addresses = ", ".join(node.address for node in [gateway, *cluster.list_nodes("queue")])
            run_shell("nft add table ip faults; nft add chain ip faults forward '{ type filter hook forward priority 0; }'; "
                      f"nft add rule ip faults forward 'ip saddr {{ {addresses} }} ip daddr != {{ {addresses} }} drop'; "
                      f"nft add rule ip faults forward 'ip saddr != {{ {addresses} }} ip daddr {{ {addresses} }} drop'")
        log_values("revocation:", cluster.call_admin("DELETE", f"/tenants/acme/keys/{key_id}"))
        time.sleep(20)
        status = gateway.send_request("POST", "/v1/ingest/logs", api_key, '{"index":1}')[0]
        return status == 200, f"ingest with a key that was revoked 20 s earlier got {status}"


run_case(check_revocation)
