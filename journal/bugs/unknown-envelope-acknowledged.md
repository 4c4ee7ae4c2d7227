# Records in an unknown envelope were acknowledged and discarded

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** OTLP records under protobuf field 1000, or under any unknown field, got a success and were not stored. A Loki stream with
  `labels` lost them, and `"body":{"msg":"hi"}` became an empty event.
- **Cause:** Unknown fields were skipped at every level, even if that left nothing. Only the top level of JSON and JSON streams were
  checked.
- **Fix:** `message.Envelope` refuses a request, group or stream that has unknown fields and no elements. Field 1000 and `labels` are read.
  A JSON record or value with only unknown members is stored as its text.
- **Left alone:** Protobuf of another signal has the same field numbers, so it is not always recognized.
- **Test:** `TestRecordsInAnUnknownEnvelopeAreRefused`, `TestObjectWithOnlyUnknownMembersIsKeptAsText`,
  `TestProtobufEntriesInAnUnknownFieldAreRefused`.
