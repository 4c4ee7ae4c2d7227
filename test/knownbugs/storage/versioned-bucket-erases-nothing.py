"""A tenant is deleted from a cluster whose MinIO bucket has versioning and no lifecycle rule. Requires minio and curl.

CONTROL=1 leaves versioning off.
"""
import json
import os
import secrets
import subprocess
from pathlib import Path

from cluster import FAST_COLLECTION_SETTINGS, IS_CONTROL, Cluster, contains_marker, require_condition, run_case, wait_until

ENDPOINT = "http://10.77.1.1:9000"
ACCESS_KEY = "zorvane-test"
SECRET_KEY = secrets.token_hex(16)


def put_resource(path: str, body: str = "") -> bool:
    return subprocess.run(["curl", "-sf", "--noproxy", "*", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
                           "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-d", body, ENDPOINT + path], check=False).returncode == 0


def check_erasure() -> tuple[bool, str]:
    with Cluster({"object-store": 0}, object_endpoints=f"s3={ENDPOINT}", object_access_key=ACCESS_KEY, object_secret_key=SECRET_KEY,
                 **FAST_COLLECTION_SETTINGS) as cluster:
        store_directory = Path(cluster.directory, "minio")
        cluster.start_program("minio", "server", "--quiet", "--address", ":9000", str(store_directory), HOME=cluster.directory,
                              MINIO_ROOT_USER=ACCESS_KEY, MINIO_ROOT_PASSWORD=SECRET_KEY, MINIO_UPDATE="off", MINIO_BROWSER="off")
        require_condition(wait_until(30, lambda: put_resource("/zorvane")), "the bucket was not created within 30 s")
        if not IS_CONTROL:
            configuration = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
            require_condition(put_resource("/zorvane?versioning=", configuration), "PutBucketVersioning failed")
        cluster.start_nodes()
        api_key, marker = cluster.create_tenant("deleted", query_timeout="3s"), secrets.token_urlsafe(15)
        cluster.ingest_body(api_key, json.dumps({"message": marker}))
        cluster.call_admin("POST", "/compact", {})

        def is_stored() -> bool:
            return contains_marker((Path(parent, name) for parent, _, names in os.walk(store_directory / "zorvane/packs") for name in names), marker)

        require_condition(is_stored(), "no pack contains the event")
        cluster.call_admin("DELETE", "/tenants/deleted")
        is_erased = wait_until(75, lambda: not is_stored())
        return not is_erased, f"the deleted tenant's event is erased within 75 s: {is_erased}; problems: {cluster.get_status()['problems']}"


run_case(check_erasure)
