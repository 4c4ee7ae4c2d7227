# `zorvane ingest` dropped an event's `kind`, `metadata` and `count`

It was found by reading. `{"kind":"Order","metadata":{"customer":7},"items":[{"sku":1}]}` was stored as `{"sku":1}`, with no notice.

- **Cause.** Those names, `total`, `etag`, `apiVersion` and every name that starts with `next` counted as paging tokens.
- **Fix.** Events get those members. `count`, `total`, `etag` and `next` are left out of an evident export, with a notice: they change as it grows, so a rerun would store every event again.
- **Cost.** A member that both the envelope and an event have [gets a prefix](envelope-total-corrupts-event-field.md). An export whose `metadata` has changed [is refused](grown-export-with-metadata-duplicates.md).
- **Test.** `TestEnvelopeKeepsTheMembersOfAnEvent`, `TestGrownExportWithANewCountRepeatsNothing`.
