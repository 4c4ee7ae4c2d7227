# A queue node with two corrupt lines in `storage-id` never started

- **Found by** a model's report that had no script. The process test below then showed it.
- **Symptom:** the node exited at every start, and named its own cluster as another.
- **Cause:** the metastore's ID had to equal one line exactly.
- **Fix:** 13 equal characters of 26 in either line suffice, which two random IDs have with a probability below 10^-12. A file without 13 consecutive
  characters of an ID counts as missing. The WAL has its own checksums, so the node keeps its records.
- **Cost:** a node whose file is zeroed joins whichever cluster `--metastore` names, as one without the file does. A file that is overwritten with what looks like another ID is still refused.
- **Tests:** `TestQueueNodeReplacesAStorageIDFileWithTwoCorruptLines`, `TestCorruptStorageIDFileAcceptsOnlyItsCluster`.
