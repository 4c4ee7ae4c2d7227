# One line with circular or BigInt metadata stopped winston-loki

- **Found by:** An independent model tester.
- **Symptom:** After a line whose metadata was a Node request, 0 of 100 valid lines were stored, with no error.
- **Cause:** With the documented `format`, values are first serialized in a push. That threw in every pass, and the library hid the error.
- **Fix:** `splitPushes` converts a line's values to text when it is logged, with `util.inspect` for those that have no JSON form. A retry thus also has the same fields.
- **Cost:** The caller of the logger pays for the serialization. Such a value is cut at a depth of 2.
- **Test:** `TestSplitPushesSendsValuesThatHaveNoJSONForm`.
