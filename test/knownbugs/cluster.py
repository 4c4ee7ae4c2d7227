"""Starts a Zorvane cluster with one network namespace per node. Requires root, unshare, nsenter and ip."""
from __future__ import annotations

import contextlib
import http.client
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn

IS_CONTROL = os.environ.get("CONTROL") == "1"
API_PORT = 8420
DEFAULT_NODE_COUNTS = {"metastore": 1, "object-store": 1, "queue": 3, "deduplicator": 1, "writer": 1, "compactor": 1,
                       "query-worker": 1, "gateway": 1, "catalog": 1}
# These settings shorten a day of compaction, backups and garbage collection to about 10 s.
FAST_COLLECTION_SETTINGS: dict[str, Any] = {
    "compaction_interval": "1s", "minute_tier_interval": "4s", "hour_tier_interval": "10s", "garbage_grace_period": "1s",
    "sweep_interval": "1s", "backup_interval": "4s", "backup_count": 1}


class IncompleteRun(Exception):
    """The setup failed, so the run has no result."""


def log_values(*values: object) -> None:
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(timeout_seconds: float, condition: Callable[[], object], interval_seconds: float = 0.5) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def require_condition(is_met: object, message: str) -> None:
    if not is_met:
        raise IncompleteRun(message)


def run_shell(command: str) -> None:
    subprocess.run(["sh", "-ec", command], check=True)


def contains_marker(paths: Iterable[Path], marker: str) -> bool:
    """Returns whether a file of paths contains marker. Files that were deleted meanwhile are skipped."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if marker.encode() in path.read_bytes():
                return True
    return False


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class Node:
    def __init__(self, cluster: Cluster, role: str, index: int, zone: str) -> None:
        self.cluster, self.role, self.name, self.zone = cluster, role, f"{role}-{index}", zone
        number = len(cluster.nodes) + 1
        self.address = f"10.77.{number}.2"
        self.data_directory = os.path.join(cluster.directory, self.name)
        self.log_path = os.path.join(cluster.log_directory, self.name + ".log")
        self.process: subprocess.Popen[bytes] | None = None
        self.namespace_process = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        pid = self.namespace_process.pid
        wait_until(5, lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 0.005)
        run_shell(f"ip link add v{number} type veth peer name eth0 netns {pid}; ip addr add 10.77.{number}.1/24 dev v{number}; ip link set v{number} up; "
                  f"nsenter -t {pid} -n sh -ec 'ip link set lo up; ip addr add {self.address}/24 dev eth0; ip link set eth0 up; "
                  f"ip route add 10.77.0.0/16 via 10.77.{number}.1'")

    def start_process(self, *arguments: str) -> None:
        command = ["nsenter", "-t", str(self.namespace_process.pid), "-n", self.cluster.binary, self.role, "--name", self.name,
                   "--advertise", self.address, "--data-dir", self.data_directory, *(["--zone", self.zone] if self.zone else []), *arguments]
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(command, env=self.cluster.environment, stdout=log_file, stderr=log_file)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def send_request(self, method: str, path: str, token: str, body: dict[str, Any] | str | bytes | None = None,
                     headers: dict[str, str] | None = None, timeout_seconds: float = 30) -> tuple[int, str]:
        """Calls a gateway's API. The status is 0 after a transport error."""
        connection = http.client.HTTPConnection(self.address, API_PORT, timeout=timeout_seconds)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body,
                               {"Content-Type": "application/json", "Authorization": "Bearer " + token, **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def delete_data(self) -> None:
        shutil.rmtree(self.data_directory)

    def take_snapshot(self) -> None:
        self.send_signal(signal.SIGSTOP)
        run_shell(f"cp -a --sparse=always {self.data_directory} {self.data_directory}.snapshot")
        self.send_signal(signal.SIGCONT)

    def restore_snapshot(self) -> None:
        self.delete_data()
        os.rename(self.data_directory + ".snapshot", self.data_directory)

    def list_objects(self, pattern: str) -> list[Path]:
        """Returns the files of an object store whose keys match the glob pattern."""
        return [path for path in Path(self.data_directory, "objects", "zorvane").glob(pattern) if path.is_file()]


class Cluster:
    def __init__(self, node_counts: dict[str, int] | None = None, zones: str = "", **settings: object) -> None:
        """Each character of zones names a zone. Each item of settings becomes a ZORVANE_ variable of every node."""
        self.binary = os.path.abspath(shutil.which(os.environ["ZORVANE_BIN"]) or os.environ["ZORVANE_BIN"])
        self.directory = tempfile.mkdtemp(prefix="zorvane-")
        self.log_directory = os.environ.get("LOG_DIRECTORY") or os.path.join(self.directory, "logs")
        os.makedirs(self.log_directory, exist_ok=True)
        self.admin_token = secrets.token_hex(16)
        self.nodes: list[Node] = []
        self.programs: list[subprocess.Popen[bytes]] = []
        for role, count in {**DEFAULT_NODE_COUNTS, **(node_counts or {})}.items():
            for index in range(count):
                self.nodes.append(Node(self, role, index, zones[index % len(zones)] if zones else ""))
        self.gateway = self.list_nodes("gateway")[0]
        members = self.list_nodes("metastore")
        variables = {
            "secret": secrets.token_hex(16), "admin_token": self.admin_token, "listen": "0.0.0.0:8430", "api_listen": f"0.0.0.0:{API_PORT}",
            "client_listen": "0.0.0.0:2379", "peer_listen": "0.0.0.0:2380", "s3_listen": "0.0.0.0:8421",
            "max_data_bytes": 64 << 20, "max_claims_bytes": 32 << 20,  # Small budgets reduce the preallocated disk space.
            "url": ",".join(f"http://{node.address}:{API_PORT}" for node in self.list_nodes("gateway")),
            "metastore": ",".join(f"https://{node.address}:2379" for node in members),
            "members": ",".join(f"{node.name}=https://{node.address}:8430" for node in members),
            "object_endpoints": ",".join(f"{node.name}=https://{node.address}:8421" for node in self.list_nodes("object-store")), **settings}
        self.environment = {"PATH": os.environ["PATH"], "GOMAXPROCS": "2", "AWS_EC2_METADATA_DISABLED": "true",
                            **{"ZORVANE_" + name.upper(): str(value) for name, value in variables.items()}}

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def kill_nodes(self, *roles: str) -> None:
        for node in self.list_nodes(*roles):
            node.kill_process()

    def start_stopped_nodes(self) -> None:
        for node in self.nodes:
            if not node.is_running():
                node.start_process()

    def start_nodes(self) -> None:
        """Starts the catalogs last, so that the first partitions are placed on all queue nodes."""
        for node in self.nodes:
            if node.role != "catalog":
                node.start_process(*(["--bootstrap"] if node.role == "metastore" else []))
        queue_count = len(self.list_nodes("queue"))
        wait_until(30, lambda: sum(node["role"] == "queue" and node["live"] for node in self.get_status().get("nodes", [])) == queue_count)
        self.start_stopped_nodes()
        self.wait_until_healthy()

    def wait_until_healthy(self) -> None:
        require_condition(wait_until(90, lambda: not self.list_errors()), f"the cluster has errors after 90 s: {self.list_errors()}")

    def get_status(self) -> dict[str, Any]:
        status, text = self.gateway.send_request("GET", "/admin/v1/status", self.admin_token, timeout_seconds=15)
        return dict(json.loads(text)) if status == 200 else {"problems": [{"severity": "error", "code": f"http_{status}", "message": text}]}

    def list_errors(self) -> list[str]:
        return [f"{problem['code']}: {problem['message']}" for problem in self.get_status()["problems"] or [] if problem["severity"] == "error"]

    def build_program(self, package: str, *flags: str) -> str:
        """Builds a Go package with the dependencies of this module, and returns the path of the binary."""
        path = os.path.join(self.directory, "program")
        subprocess.run(["go", "build", *flags, "-o", path, package], cwd=Path(__file__).parents[2], check=True)
        return path

    def enable_failpoints(self) -> None:
        """Selects a binary with failpoints. It must be called before the nodes start."""
        self.binary = self.build_program("./cmd/zorvane", "-tags", "failpoints")
        self.environment["ZORVANE_FAILPOINT_DIRECTORY"] = os.path.join(self.directory, "failpoints")
        os.mkdir(self.environment["ZORVANE_FAILPOINT_DIRECTORY"])

    def set_clock_skew(self, skew: str) -> None:
        """Offsets the wall clocks of the metastore and the catalogs by skew, a Go duration. It requires enable_failpoints."""
        for node in self.list_nodes("metastore", "catalog"):
            Path(self.environment["ZORVANE_FAILPOINT_DIRECTORY"], node.name).write_text("clock/skew=" + skew)

    def build_revision(self, revision: str) -> str:
        """Builds zorvane at a revision of the Git history, and returns the path of the binary."""
        source_directory = Path(self.directory, revision)
        source_directory.mkdir()
        archive = subprocess.check_output(["git", "archive", revision], cwd=Path(__file__).resolve().parents[2])
        subprocess.run(["tar", "-x"], input=archive, cwd=source_directory, check=True)
        subprocess.run(["go", "build", "-trimpath", "-o", "zorvane", "./cmd/zorvane"], cwd=source_directory, check=True)
        return str(source_directory / "zorvane")

    def start_program(self, *command: str, **variables: str) -> subprocess.Popen[bytes]:
        """Starts a program that runs until the cluster ends, with variables added to its environment."""
        self.programs.append(subprocess.Popen(command, env={**self.environment, **variables}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        return self.programs[-1]

    def run_command(self, *arguments: str, timeout_seconds: float = 60) -> tuple[int, str]:
        try:
            result = subprocess.run([self.binary, *arguments], env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                    text=True, timeout=timeout_seconds, check=False)
        except subprocess.TimeoutExpired:
            return 124, f"no exit within {timeout_seconds} s"
        return result.returncode, result.stdout.strip()

    def require_command(self, *arguments: str) -> str:
        """Repeats a zorvane command until it exits with 0, for up to 60 s, and returns its output."""
        deadline = time.monotonic() + 60
        while (result := self.run_command(*arguments))[0] != 0:
            require_condition(time.monotonic() < deadline, f"zorvane {' '.join(arguments)}: {result}")
            time.sleep(1)
        return result[1]

    def restore_metastore(self) -> None:
        """Runs steps 2 and 3 of the restore in docs/metastore.md."""
        path = os.path.join(self.directory, "restore.db")
        self.require_command("metastore-admin", "download-backup", self.require_command("metastore-admin", "list-backups").split()[-1], path)
        for node in self.list_nodes("metastore"):
            node.delete_data()
            node.start_process("--restore", path)

    def call_admin(self, method: str, path: str, body: dict[str, Any] | None = None) -> Any:
        for _ in range(10):
            status, text = self.gateway.send_request(method, "/admin/v1" + path, self.admin_token, body)
            if status not in (0, 503):
                break
            time.sleep(1)
        require_condition(200 <= status < 300, f"{method} {path}: {status} {text}")
        return json.loads(text) if text else None

    def create_tenant(self, tenant_id: str, **limits: object) -> str:
        """Returns an API key."""
        self.call_admin("PUT", "/tenants/" + tenant_id, {"limits": limits})
        return str(self.call_admin("POST", f"/tenants/{tenant_id}/keys", {"scopes": ["ingest", "query"]})["key"])

    def ingest_body(self, api_key: str, body: str, idempotency_key: str = "") -> tuple[int, str]:
        return self.gateway.send_request("POST", "/v1/ingest/logs", api_key, body, {"Idempotency-Key": idempotency_key} if idempotency_key else {})

    def ingest_events(self, api_key: str, event_ids: range) -> None:
        """Sends one event for each ID, with the ID as its idempotency key, until it is acknowledged."""
        for event_id in event_ids:
            is_accepted = wait_until(40, lambda: self.ingest_body(api_key, json.dumps({"id": event_id}), str(event_id))[0] == 200)
            require_condition(is_accepted, f"event {event_id} was not acknowledged within 40 s")

    def build_ingest_arguments(self, api_key: str, checkpoint_directory: str = "checkpoints") -> list[str]:
        return ["ingest", "--key", api_key, "--checkpoint-dir", os.path.join(self.directory, checkpoint_directory)]

    def run_query(self, api_key: str, sql: str, **options: object) -> dict[str, Any]:
        for _ in range(10):
            status, text = self.gateway.send_request("POST", "/v1/query", api_key, {"sql": sql, **options})
            if status == 200:
                return dict(json.loads(text))
            time.sleep(1)
        raise IncompleteRun(f"query {sql!r}: {status} {text}")

    def count_rows(self, api_key: str, condition: str = "true", **options: object) -> int:
        return int(self.run_query(api_key, "SELECT count(*) FROM logs WHERE " + condition, **options)["rows"][0][0])

    def count_stored_rows(self, api_key: str, condition: str = "true") -> int:
        """Counts once every acknowledged event is visible."""
        return self.count_rows(api_key, condition, wait_for_ingest=True)

    def __enter__(self) -> Cluster:
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.kill_process()
            node.namespace_process.kill()
        for program in self.programs:
            program.kill()
        shutil.rmtree(self.directory, ignore_errors=True)


def run_case(case: Callable[[], tuple[bool, str]]) -> NoReturn:
    """Runs case, which returns (has_bug, summary), in new namespaces. Exits with 1, 0, or 2 for an incomplete run."""
    if os.environ.get("CASE_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        run_shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        has_bug, summary = case()
    except Exception as error:
        traceback.print_exc()
        print("INCOMPLETE:", error)
        sys.exit(2)
    print("FAIL:" if has_bug else "PASS:", summary)
    sys.exit(1 if has_bug else 0)
