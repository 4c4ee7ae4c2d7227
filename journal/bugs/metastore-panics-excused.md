# The fault tests excused every panic of a metastore member

- **Found by** a model's review of the journal and the tests.
- **Symptom and cause:** the harness skipped metastore logs, because etcd panics when its disk fails or is damaged. It no longer does.

| panic | fix | test |
|---|---|---|
| The disk is full, or a sync fails. The panic also made the next start discard an intact disk | The member logs the cause and exits with status 1 | `TestFullDiskExitsWithoutAPanic`, `TestCorrelatedFaults` |
| A branch page is corrupt. The gate read only leaves | The gate traverses the pages. bbolt's `Check` cannot replace that: without a stored free list, it scans in a goroutine whose panic ends the process | `TestCorruptBranchKeyIsCorruption` |
| The member with the newest log panics at every start, and the others wait for it | After three panics without a verification between them, its disk counts as damaged, and so toward the limit on lost disks | `TestOthersStartWithoutAMemberThatKeepsCrashing` |
| A barrier reads the database while etcd closes it (by reading) | It takes the lock that the hash takes | None; `TestHashIsRefusedOnceEtcdHasStoppedByItself` covers the lock |

- **Cost:** a start reads the database file once more.
- **Measured:** of 1,146 random single-bit flips in a small database, the gate refused 108, and etcd started and stopped on the rest without a panic.
