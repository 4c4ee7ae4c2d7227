"""The versioning of an external bucket is suspended, and a tenant is then deleted. Its packs remain as versions, with no warning.

CONTROL=1 leaves versioning enabled. Requires minio and curl.
"""
from __future__ import annotations

import os
import re
import subprocess
import time

from cluster import FAST_COLLECTION_SETTINGS, IS_CONTROL, Cluster, require_condition, run_case, wait_until

MINIO_ADDRESS = "10.77.1.1:9000"
ACCESS_KEY, SECRET_KEY = "operator", "operator-secret"


def call_bucket(query: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["curl", "-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
                           "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *arguments, f"http://{MINIO_ADDRESS}/zorvane?{query}"],
                          capture_output=True, text=True, check=False)


def set_versioning(status: str) -> None:
    body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
    require_condition(wait_until(30, lambda: call_bucket("versioning=", "-X", "PUT", "--data-binary", body).returncode == 0), f"versioning is not {status}")


def count_pack_versions(is_latest: bool) -> int:
    result = call_bucket("versions=")
    result.check_returncode()
    return sum("<Key>packs/" in version and ("<IsLatest>true" in version) == is_latest for version in re.findall("<Version>(.*?)</Version>", result.stdout))


def check_erasure() -> tuple[bool, str]:
    with Cluster({"object-store": 0}, object_endpoints=f"s3=http://{MINIO_ADDRESS}", object_access_key=ACCESS_KEY, object_secret_key=SECRET_KEY,
                 **FAST_COLLECTION_SETTINGS) as cluster:
        minio_directory = os.path.join(cluster.directory, "minio")
        os.makedirs(os.path.join(minio_directory, "zorvane"))
        cluster.start_program("minio", "server", "--address", MINIO_ADDRESS, minio_directory, HOME=cluster.directory,
                              MINIO_ROOT_USER=ACCESS_KEY, MINIO_ROOT_PASSWORD=SECRET_KEY, MINIO_UPDATE="off", MINIO_BROWSER="off")
        set_versioning("Enabled")
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", query_timeout="2s")
        cluster.ingest_events(api_key, range(10))
        require_condition(wait_until(30, lambda: cluster.count_rows(api_key) == 10), "the events were not stored")
        if not IS_CONTROL:
            set_versioning("Suspended")
        cluster.call_admin("DELETE", "/tenants/acme")
        require_condition(wait_until(90, lambda: count_pack_versions(is_latest=True) == 0), "the packs were not deleted within 90 s")
        time.sleep(10)
        version_count, has_warning = count_pack_versions(is_latest=False), "bucket_versioned" in str(cluster.get_status())
        return version_count > 0 and not has_warning, f"{version_count} versions of the deleted tenant's packs remain, and has_warning is {has_warning}"


run_case(check_erasure)
