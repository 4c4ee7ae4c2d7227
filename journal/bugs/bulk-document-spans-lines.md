# The Elasticsearch decoder joined two invalid documents

- **Found by:** a review of the docs and the journal.
- **Symptom:** a truncated document that the next one completed, beside a line with two documents, got status 201.
- **Cause:** the documents were decoded as one stream, and only their number was checked.
- **Fix:** each must end with `}`. The `{` of the next is then valid only at the top level.
- **Cost:** one comparison per document.
- **Test:** `TestTruncatedDocumentIsNotCompletedByTheNext`.
