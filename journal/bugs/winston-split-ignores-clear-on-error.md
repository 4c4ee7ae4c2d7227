# `splitPushes` ignored `clearOnError`

- **Found by:** An independent model tester.
- **Symptom:** With `clearOnError: true`, 31 lines remained after a failed push, instead of the one that was logged during it. So the option no longer bounded the backlog.
- **Cause:** The helper removed only acknowledged lines.
- **Fix:** With that option, a failure removes the lines that were waiting when the send began, as in the library. The default keeps them.
- **Cost:** None beyond the loss that the option asks for.
- **Test:** `TestSplitPushesFollowsClearOnError`.
