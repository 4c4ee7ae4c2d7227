# 241 KB of accepted requests exhausted a writer at every restart

- **Found by** an independent model tester of limits.
- **Symptom:** 40 OTLP requests, each with 320,000 empty records under 100 resource attributes, took a writer past 4 GiB, again after each restart.
- **Cause:** a decoded record kept the largest buffers of each column index, and released them only after a large body. A value that all rows
  share takes no body bytes, so neither that rule nor the budget of a cycle counted it.
- **Fix:** a record's header has its expanded size, which bounds a cycle. A writer measures records of version 1 by decoding them. A decoded record
  releases its buffers above 64 MiB in total. Overflow partitions decode one record above 64 MiB at a time, and keep no buffers after it.
  The same requests now take a writer to 749 MiB. A backlog of requests with 33 million floats each took one to 2,322 MiB.
- **Cost:** a few bytes per record. Records of version 1 are decoded twice.
- **Not done:** a writer keeps no count of crashes, so it would retry a record that kills it for another reason.
- **Tests:** `TestRecordKeepsBoundedBuffers`, `TestSharedValuesBoundACycle`, `TestVersion1RecordIsChargedByItsExpandedSize`.
