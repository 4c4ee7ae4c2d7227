# Rotating the cluster secret

## Problem

Certificates, the RPC token, the `object-store` role's keys, query cursors and tenants' UIDs all derive from one secret. Changing it took a stop of every node.

## Decision

A node presents one secret and accepts a second, so three rolling restarts replace it. Storing secrets in the metastore would save the restarts, but a leaked secret would then
reveal its successor, and the metastore itself needs the secret to start.

Most derived values only needed a second candidate. Two did not:

- **S3 keys.** A signature names its key by the access key, which was the constant `zorvane`. Naming the secret in it always would break the upgrade from 0.2.0. A client does so only while it has two
  secrets. With one secret it meets only stores whose own secret is the same, in steps 1 and 3 alike.
- **The tenant's UID** names the checkpoints of `zorvane ingest`, so a rotation stopped every scheduled upload. A UID without the secret was rejected: a restored copy of a cluster would then
  share checkpoints with the original, and the command would silently skip events. Gateways report both UIDs during a rotation, and the command records the alias. If it misses that period it refuses, as before.

`TestSecretAndAdminTokenRotateUnderLoad` runs the three steps under ingest and queries, with TLS on every listener.

## Plaintext

A gateway beyond loopback without a certificate used to start silently. It now needs `--api-allow-plaintext`. Generating a certificate was rejected, because clients would have to turn verification off.
