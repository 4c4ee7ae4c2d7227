# Checksums in the metastore

etcd's database has no checksums. A bit that flipped in a running member was served until the members next compared hashes: a quota of
7654321 came back as 6654321. It could also reach a backup or the change log.

## Options

Only the last was built.

| option | what it misses |
|---|---|
| A checksum of the key and the value, in each value | Create and modification revisions, which are incarnations and the ages of files. Values from before the format. A watch silently omits a record whose key has left its prefix. A comparison in a transaction reads no checksum, so one member skips the write, and numbers all later revisions differently |
| Checking each reply against checksums from a watch inside the member | The omission and the comparison |
| Reading from two members | It doubles every read, and still misses the comparison |
| **A checksum of each record, between etcd's store and its database** | A flip while the member is down, which the comparison at its start finds |

Every read of a key passes that one point: ranges, comparisons, watches that catch up, and compactions. No stored format changes, so it needs no
cluster version, and covers the clients of the previous release.

## Details

- The checksums are in memory. They are computed before the member compares its hash with another's, so that comparison confirms them.
  A snapshot from the leader repeats both steps, during which the member votes but answers no client.
- A read cannot return an error, so it sets a flag, and each reply checks the flag before it is sent.
- etcd has no option for wrapping its database. `KV.Restore` accepts one, but takes two locks in the opposite order of a write, so it is safe only in
  the apply loop. The member therefore sets the unexported field by reflection. A renamed field fails every test of the package.
- A flip in the database's own key of a record hides it and the records after it from a range. The first version checked only for the successors of
  what was read, and the test of the change log failed: the range began at a revision without a record, and was empty.
- A backup copies the file, and reads no record. So the member reads every record afterwards, before it ends the stream.

## Cost

`go test ./internal/metadata/metastore/server -bench Store`: etcd's store alone, with 100,000 values of 1 KiB. Three runs on four cores of a busy machine.

| | without | with |
|---|---|---|
| Read of one key, µs | 6.0, 5.1, 6.0 | 6.6, 7.1, 5.7 |
| Write of one key, µs | 10.2, 9.8, 8.7 | 10.5, 10.6, 10.6 |
| Scan of all keys, ms | 177, 171, 191 | 252, 238, 204 |
| Computing the checksums at the start, ms | | 50, 44, 44 |

The table of checksums has 24 bytes for each record, plus the overhead of a map.
