"""From the fifth execution of a statement with a java.sql.Timestamp, JDBC gets a column type that it does not know, and getObject fails.

This sends JDBC's messages: it describes the statement, since the parameter has no type.
CONTROL=1 declares the type and describes the portal, as for an OffsetDateTime.
"""
import socket
import struct
from collections.abc import Iterator

from cluster import IS_CONTROL, Cluster, require_condition, run_case

BIGINT_OID, TIMESTAMPTZ_OID, PROTOCOL_VERSION = 20, 1184, 3 << 16
SQL, START = b"SELECT count(*) FROM logs WHERE _time > $1", b"2020-01-01 00:00:00+00"


def encode_message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!I", len(body) + 4) + body


def read_messages(connection: socket.socket) -> Iterator[tuple[bytes, bytes]]:
    with connection.makefile("rb") as reader:
        while header := reader.read(5):
            yield header[:1], reader.read(int.from_bytes(header[1:], "big") - 4)


def check_column_type() -> tuple[bool, str]:
    with Cluster(postgres_listen="0.0.0.0:5432") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        require_condition(cluster.ingest_body(api_key, '{"id": 1}')[0] == 200, "the event was refused")
        require_condition(cluster.count_stored_rows(api_key) == 1, "the event is not visible")
        bind = (b"B", b"\0S_1\0" + struct.pack("!HHI", 0, 1, len(START)) + START + struct.pack("!H", 0))
        messages = [(b"", struct.pack("!I", PROTOCOL_VERSION) + b"user\0any\0\0"), (b"p", api_key.encode() + b"\0"),
                    (b"P", b"S_1\0" + SQL + b"\0" + struct.pack("!HI", 1, TIMESTAMPTZ_OID if IS_CONTROL else 0)),
                    *([bind, (b"D", b"P\0")] if IS_CONTROL else [(b"D", b"SS_1\0"), bind]),
                    (b"E", b"\0" + struct.pack("!I", 0)), (b"S", b""), (b"X", b"")]
        with socket.create_connection((cluster.gateway.address, 5432), timeout=30) as connection:
            connection.sendall(b"".join(encode_message(*message) for message in messages))
            bodies_by_kind = dict(read_messages(connection))
        require_condition(b"T" in bodies_by_kind and b"E" not in bodies_by_kind, f"the statement failed: {bodies_by_kind.get(b'E')!r}")
        # The column's name is followed by the OID of its table, its index there, and the OID of its type.
        _, _, type_oid = struct.unpack_from("!IHI", bodies_by_kind[b"T"][2:].partition(b"\0")[2])
        return type_oid != BIGINT_OID, f"count(*) is described with the type OID {type_oid}, expected {BIGINT_OID}"


run_case(check_column_type)
