# An envelope's member turned an event's field into an array

An independent model tester of earlier fixes found it. With `total` in both a page and its items, `sum(total)` was NULL.

- **Cause.** Each event got the member, and the decoder joins equal names.
- **Fix.** `count`, `total` and a member that has a flattened name in common with the event get the prefix `envelope.`.
- **Cost.** The command parses each event of an envelope with shared members once more.
- **Test.** `TestEnvelopeDoesNotChangeEventFields`.
