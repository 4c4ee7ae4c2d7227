# One accepted request took gigabytes in one writer after another

- **Found by** an independent model tester of storage.
- **Symptom:** a request in which 800 records shared an attribute of 31.9 MiB got 200, and was not committed. Two writers passed 3 GiB.
- **Cause and fix:** those of [the unreadable merge](repeated-large-value-corrupts-merge.md). A row group of 32 MiB is full, so the writer
  chose the same encoding. The request now commits after 2 s, with the writer at 443 MiB.
- **Test:** `TestSharedLargeValueIsStoredOnce`.
