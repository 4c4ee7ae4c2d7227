# An export with a dated or large `metadata` was one event

An independent model tester of earlier fixes found it. 50 events beside `metadata.generated_at` were stored as one row.

- **Cause.** Events [get `metadata`](envelope-drops-members.md), so its time or size disqualified the envelope.
- **Fix.** If the first event has a time, such a `metadata` is left out, with a notice.
- **Cost.** That `metadata` is not stored. An event with its only time there, and timed items, has the same shape and is split too, which is a known issue.
- **Open.** An export of untimed records is still one row. Splitting it [split single events too](timed-event-split-as-envelope.md), and was undone.
- **No fix possible.** `{"metadata":{"timestamp":T},"items":[...]}` is an order in one file and an export in another, with timed items and with untimed ones. One must stay whole and the other be split, and only the
  meaning of the names differs. The notice of a split names `--format mixed`, which keeps each line whole. `event-with-timed-items-is-split.py` and `untimed-export-with-metadata-is-one-event.py` show the two sides.
- **Test.** `TestExportWithTimedOrLargeMetadataIsSplit`.
