"""The reply to `zorvane key create` is lost, and the key is revoked before the retry. The retry stores the key again.

CONTROL=1 delivers the reply after the revocation, so there is no retry.
"""
import http.server
import json
import threading

from cluster import IS_CONTROL, Cluster, require_condition, run_case

KEYS_PATH = "/tenants/acme/keys"


def check_case() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        cluster.call_admin("PUT", "/tenants/acme", {"limits": {}})
        revocations: list[object] = []
        revoked_ids: list[str] = []

        class Proxy(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                status, text = cluster.gateway.send_request("POST", self.path, cluster.admin_token, body)
                if status == 201 and not revocations:
                    key_id = cluster.call_admin("GET", KEYS_PATH)["keys"][0]["id"]
                    revoked_ids.append(key_id)
                    revocations.append(cluster.call_admin("DELETE", f"{KEYS_PATH}/{key_id}"))
                    if not IS_CONTROL:
                        return
                self.send_response(status)
                self.end_headers()
                self.wfile.write(text.encode())

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.environment["ZORVANE_URL"] = f"http://127.0.0.1:{server.server_port}"
        output = cluster.require_command("key", "create", "acme", "--json")
        require_condition(revocations, "no key was revoked")
        key = json.loads(output[output.index("{"):])
        is_revoked_id = key["id"] in revoked_ids
        status = cluster.gateway.send_request("GET", "/v1/identity", key["key"])[0]
        return is_revoked_id and status == 200, f"revocation {revocations[0]}; the printed key has the revoked ID: {is_revoked_id}, and gets {status}"


run_case(check_case)
