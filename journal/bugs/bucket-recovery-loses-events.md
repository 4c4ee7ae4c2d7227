# A recovery from the bucket alone loses uncommitted events, and stores retries twice

Found by a model's review of the docs, and **open**. `test/knownbugs/metastore/bucket-recovery-loses-events.py` shows it.

- **Lost events** cannot be avoided. Ingest must continue without the object store, so an acknowledged event can exist only on the queue's disks. `finish-restore` and `zorvane status` report the loss.
- **Duplicates** could be, by a second claim log in the bucket, since packs do not store request IDs. That is a new stored format on the commit path, and was not attempted.
