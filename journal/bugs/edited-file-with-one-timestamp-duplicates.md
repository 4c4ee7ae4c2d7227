# An edited file with one timestamp was stored again

An independent model tester of earlier fixes found it. After one of 5,000 lines was edited, the table had 10,000 rows.

- **Cause.** The only line with a timestamp was not among the samples, so the remaining ones were taken for a banner.
- **Fix.** The first event with a timestamp is always a sample.
- **Cost.** A checkpoint of version 1 lacks that sample. Such a file, and one whose only timestamped line was edited, counts as new, with a notice.
- **Test.** `TestEditedFileWithOneTimestampIsRefused`.
