# An export with a dated or large `metadata` was one event

An independent model tester of earlier fixes found it. 50 events beside `metadata.generated_at` were stored as one row.

- **Cause.** Events [get `metadata`](envelope-drops-members.md), so its time or size disqualified the envelope.
- **Fix.** If the first event has a time, such a `metadata` is left out, with a notice.
- **Cost.** That `metadata` is not stored. If the first element has no time, the object can be an event, and is still stored whole.
- **Test.** `TestExportWithTimedOrLargeMetadataIsSplit`.
