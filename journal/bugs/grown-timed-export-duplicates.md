# A grown export with a new `totalCount` was stored again

An independent model tester of the clients found it. 120 items with timestamps gave 220 rows.

- **Cause.** Each event got the changed member, so all digests differed.
- **Fix.** A member with such a name is left out, with a notice, if it equals the number of events, so that no information is lost. The value alone does not suffice: it would drop `"account":1` beside one event.
- **Open.** Any other member that changes, [as before](grown-export-with-metadata-duplicates.md). Equal timed records under another `host` are other events.
- **Test.** `TestGrownExportWithANewTotalCountRepeatsNothing`.
