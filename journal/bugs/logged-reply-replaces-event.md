# A log line that held a reply of another store lost its own fields

An independent model tester of the clients found it. A winston line with `took` and `hits` was stored as its hits, and a line with `tables` as `{"id":1200}`, with no notice.

- **Cause.** A reply was recognized by a few members, and all others were discarded.
- **Fix.** A reply may have only the members of its format, and each row must have the right shape. Any other object is one event. Omitted aggregations cause a notice.
  An object with two arrays of events is one event too; the second had been copied into each event of the first.
- **Cost.** A reply with a member that the lists lack is one event.
- **Test.** `TestObjectWithMembersThatSplittingWouldLoseIsOneEvent`, and the seeded `TestTruncatedObjectChangesNoOtherLine`.
