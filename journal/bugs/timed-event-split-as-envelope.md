# An event with its time in `metadata` was split into its items

An independent model tester of inputs found it. 10 orders became 20 rows without `total`.

- **Cause.** [A fix for dated exports](envelope-with-metadata-is-one-event.md) split every object of that shape.
- **Fix.** It was undone.
- **Rejected.** Splitting only the sole object of an input: the first line of a log would change its events when the second arrives.
- **Cost.** Such an export is one row again. A file that was already split is a new input, and is stored again.
- **Test.** `TestEventWithItsTimeInMetadataIsNotSplit`.
