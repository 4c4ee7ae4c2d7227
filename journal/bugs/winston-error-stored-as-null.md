# winston-loki stored a logged `Error` with the message `null`

- **Found by:** An independent model tester.
- **Symptom:** With the documented settings, `logger.error(new Error("boom"))` was stored with the message `null`.
- **Cause:** winston copies the enumerable properties of a line before a transport's `format`, and an `Error`'s `message` and `stack` are not enumerable.
- **Fix:** `splitPushes` copies both first, also for an `Error` that is logged with metadata.
- **Cost:** Such a line has the field `stack`.
- **Test:** `TestSplitPushesSendsValuesThatHaveNoJSONForm`.
