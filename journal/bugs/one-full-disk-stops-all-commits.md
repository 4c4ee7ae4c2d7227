# One full queue disk stopped all commits

- **Found by:** An independent model tester of the queue.
- **Symptom:** Ingest answered 200, and 1 of 200 events was visible after 60 s.
- **Cause:** A full leader refused claims but kept its partitions, and a claims shard has no alternative.
- **Fix:** The only full member of a partition transfers it after 1 s, does not get it back while full, and is unready. `ZorvaneQueueFull` follows a gauge, since such a node no longer refuses anything.
- **Cost:** The other two members lead more partitions meanwhile.
- **Test:** `TestOnlyFullMemberGivesUpItsLeadership`.
