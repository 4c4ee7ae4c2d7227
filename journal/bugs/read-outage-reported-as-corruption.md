# A read outage was reported as corruption for 10 minutes

- **Found by** a review of the scrub, and reproduced in the controller's test.
- **Symptom:** if a store listed an object but failed its reads during a scrub round, the status had `files_corrupt` until the next round.
- **Cause:** reported objects were read again only once per round.
- **Fix:** those that only failed to be read are tried again every `--sweep-interval`. The error stays during the outage, because a damaged disk looks the same.
- **Cost:** one object is read per sweep while one is unreadable.
- **Test:** `TestReportOfAnUnreadableObjectEndsBeforeTheNextScrubRound`.
