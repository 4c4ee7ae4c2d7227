# One machine's wrong clock resolved a running incident

- **Found by:** An independent model tester who checked recorded histories.
- **Symptom:** With a gateway and a metastore member on a machine that was 10 minutes ahead, the rule evaluated empty future windows.
- **Cause:** The gateway's clock was a fourth vote and broke the tie, so that machine had the majority.
- **Fix:** Only the members vote. Between two medians, the previous estimate stays.
- **Cost:** None.
- **Test:** `TestSelectMedianIgnoresOneWrongClock`.
