# One line could still stop all later lines of winston-loki

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** After a line with a BigInt `timestamp`, a label without a prototype, or over 32 MiB, 0 of 100 later lines were stored.
- **Cause:** The library omits the stream's callback if it throws, and repeats a refused push forever. Earlier fixes covered single kinds of value.
- **Fix:** `splitPushes` always calls the callback, and after any exception writes the line again with its values as text. It halves a push that gets 400 or 413, and truncates a line that is refused alone or exceeds 32 MiB. If the truncated line is refused too, the line is not the cause, and the backlog stays whole.
- **Cost:** Each line is serialized once more. A truncated line loses data, and has `log.truncated`. If the transport's `format` throws on the text form too, the line is dropped with a message on stderr.
- **Left:** With `batching: false`, a refused line is not truncated and sent again. Another model tester lost one just under 32 MiB after a 413. The documented settings now exclude that option.
- **Test:** `TestEachRecordIsStoredOnce/loki-invalid-lines`, `TestSplitPushesTruncatesALineThatAProxyRefuses`, `TestSplitPushesKeepsLinesIfEveryPushIsRefused`.
