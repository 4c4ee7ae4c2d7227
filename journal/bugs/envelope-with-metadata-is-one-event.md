# An export with a dated or large `metadata` was one event

An independent model tester of earlier fixes found it. 50 events beside `metadata.generated_at` were stored as one row.

- **Cause.** Events [get `metadata`](envelope-drops-members.md), so its time or size disqualified the envelope.
- **Fix.** If the first event has a time, such a `metadata` is left out, with a notice.
- **Cost.** That `metadata` is not stored.
- **Second fix.** An export of untimed records was still one row. A time in `metadata` no longer decides whether an object is an envelope: untimed records get it, and so its time. With over 4 KiB of `metadata` they stay one event, since a split would drop it.
- **Test.** `TestExportWithTimedOrLargeMetadataIsSplit`, `TestUntimedExportWithDatedMetadataIsSplit`.
