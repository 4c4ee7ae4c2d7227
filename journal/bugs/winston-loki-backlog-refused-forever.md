# After one failed push, a busy winston-loki delivered nothing again

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** 0 rows for 36,000 lines of 1 KB, and for all later ones.
- **Cause:** The library sends its whole backlog as one push, keeps it after a 413, and has no limit on its size.
- **Fix:** The documented settings include `deploy/winston-loki.js`, which sends the backlog in pushes of about 1 MiB. A higher limit on bodies would only delay the failure.
- **Cost:** It uses the library's batcher, which is no public interface. A single line above 32 MiB [is truncated](winston-single-line-blocks-later-lines.md).
- **Test:** `TestEachRecordIsStoredOnce/loki-backlog-above-body-limit`.
