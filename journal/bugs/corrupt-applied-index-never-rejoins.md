# A metastore member with a flipped applied index never rejoined

- **Found by** an independent model tester of storage.
- **Symptom:** the member skipped every entry and stayed unready, and a second member that restarted could not rejoin. With a flipped compaction revision, it waited for a confirmation for ever.
- **Cause:** nothing checked either number, and hashes with different compaction revisions give no verdict.
- **Fix:** after a barrier, a database that is ahead of its log is discarded. Without a leader, it is damaged if it is ahead of every log. Compaction revisions are [compared](corrupt-lease-halts-cluster.md) before the hashes.
- **Rejected:** treating every database that is ahead of its own log as damaged. etcd applies committed entries while it writes them, so a power loss could then cost a majority of the disks.
- **Test:** `TestCorruptionOutsideTheKeysIsDiscarded`.
