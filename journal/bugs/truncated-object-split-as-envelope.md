# A truncated object was split as an envelope

An independent model tester of the clients found it. A half-written line that began with `items` was stored as its elements, and the complete file was then refused as edited.
After a line that a crash had cut, all later lines got its members and were not split.

- **Cause.** The splitter decided before it had seen the object's end, and left the envelope only at a `]`.
- **Fix.** It splits only a closed object, at offsets that it has found beforehand, so no state outlasts the object. A truncated one is an invalid line.
  While a writer has the file open, it holds back every unclosed object, and a last `[`. An envelope above 32 MiB is still streamed; if none of its known records starts a line, it ends at an object that does.
- **Wrong at first.** A rerun compares a stored fragment with the prefixes of the envelope. With the whole envelope among them, a checkpoint of version 1, which has it as one event, matched too, and the records were stored again. `TestCheckpointsOfVersionOneAreContinued` showed that.
- **Cost.** A truncated export under 8 MiB is one message until it is complete. [An attempt to split it](damaged-export-is-one-message.md) was undone.
- **Open.** Without a visible writer, a `{` that starts a line in an unclosed object may be the next event after a crash, and is read as that [unless its context shows otherwise](unclosed-value-stored-without-writer.md). The end of a streamed array is unknown when its events are sent, and a pipe cannot be read twice.
- **Test.** The seeded `TestEveryPrefixOfAnOpenFileStoresEachEventOnce`, `TestPrefixAndWholeFileStoreEachEventOnce` and `TestTruncatedObjectChangesNoOtherLine`; `TestTruncatedEnvelopeAboveTheEventLimitEndsWithItsLine`.
