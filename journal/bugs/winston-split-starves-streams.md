# `splitPushes` stopped delivering lines when labels varied

- **Found by:** An independent model tester of the gateway, as a regression of [the split of winston-loki's backlog](winston-loki-backlog-refused-forever.md).
- **Symptom:** With 400 new label sets a second and a round trip of 10 ms, 13 of 50 error lines were stored after 25 s. With `batching: false`, none were.
- **Cause:** Each stream had its own request, and the loop also visited streams added meanwhile, so it never returned to the first. It also ignored the entry that an unbatched transport passes.
- **Fix:** A pass sends a copy of the backlog, and packs several streams into each push. Passes do not overlap. An unbatched transport is left unchanged.
- **Cost:** It relies on more of the library's batcher, which is no public interface.
- **Test:** `TestEachRecordIsStoredOnce/loki-streams-batched` and `loki-streams-unbatched`.
