# winston-loki stored a logged `Error` with the message `null`

- **Found by:** An independent model tester.
- **Symptom:** With the documented settings, `logger.error(new Error("boom"))` was stored with the message `null`.
- **Cause:** winston copies the enumerable properties of a line before a transport's `format`, and an `Error`'s `message` and `stack` are not enumerable.
- **Fix:** `splitPushes` copies both first, also for an `Error` that is logged with metadata.
- **Wrong at first:** The message replaced an `Error` that winston had put in `info.message`, so its properties, such as `code`, were lost. Another independent model tester found that. They are now copied too, and metadata of the same name takes precedence.
- **Cost:** Such a line has the field `stack`.
- **Test:** `TestSplitPushesSendsValuesThatHaveNoJSONForm`.
- **A further regression:** An independent model tester of that fix saw the copied `labels` replace the transport's, and a BigInt `timestamp` block later lines. Those names and `label` now get the prefix `error.`, and the test has the case. An `Error` that is logged alone is the line itself, so its own still apply.
