# A grown export without timestamps was stored again

An independent model tester of earlier fixes found it. 120 items gave 220 rows.

- **Cause.** Each event got the changed `etag`, so all digests differed.
- **Fix.** `etag` and `next` are always left out, with a notice.
- **Cost.** They are not stored. A changed `metadata`, `count` or `total` that events get still makes a new file: it can be data, which omitting it would lose.
- **Test.** `TestGrownExportWithANewETagRepeatsNothing`.
