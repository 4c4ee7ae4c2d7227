# A rolled-back store was served until a controller was elected

- **Found by** a review of the code, and seen by an independent model tester of the operator's tools.
- **Symptom:** counts fell for about 5 s after every node had restarted.
- **Cause:** only running nodes and the elected controller checked for a rollback.
- **Fix:** a node compares the store with its saved view before it loads another, and a catalog compares it with the bucket before it serves entries. A gateway without a newer saved view still accepts the old keys until one of them has run. A catalog serves if the bucket does not answer in 3 s, because repair needs its entries.
- **Test:** `TestSavedViewHaltsARolledBackStoreBeforeItIsServed`, `TestEntriesOfARolledBackStoreAreNotServed`.
