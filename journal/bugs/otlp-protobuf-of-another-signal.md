# Gauges and untimed log records were stored as spans

- **Found by:** A reading of the code, and then a test that decodes each type of record as each signal.
- **Symptom:** The decoder of `/v1/traces` accepted a protobuf gauge, and a log record with no time. Each became a span with a binary name.
- **Cause:** Protobuf names no type, so only a differing wire type refused another signal. A span's name, a log's body and a gauge are all
  the length-delimited field 5.
- **Fix:** A protobuf span without times is refused if its name is a well-formed `AnyValue` or `Gauge`.
- **Second fix:** An independent model tester of inputs found that a valid untimed span named `!critical` got 400. A span with an 8-byte
  `span_id` is now exempt. So is a gauge with an 8-byte description, which is the same field.
- **Rejected:** Requiring times or IDs of the right length, which would refuse incomplete spans that are stored today.
- **Limit:** A record with no time, body or data points can still be a valid message of two signals.
- **Cost:** None for a span with a time.
- **Test:** `TestProtobufRecordOfAnotherSignalIsRefused`.
