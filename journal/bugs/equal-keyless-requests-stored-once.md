# Equal requests of two senders were stored once

- **Found by:** A review of the documented limits, and then a script on real processes.
- **Symptom:** Two senders each sent one line at the same three whole seconds, without a key. Both got 200, and 3 of 6 events existed.
- **Cause:** Three different times identified a request. Scheduled jobs on several hosts log the same whole seconds.
- **Fix:** The rule is removed, so whole-second times identify nothing, as in `cda77a7`.
- **Rejected:** A higher count, since a periodic job reaches any count. The sender's address, since hosts share one behind NAT or a proxy.
- **Cost:** A keyless retry with only whole-second times is stored twice again, and its reply has `"idempotent": false`. Both cannot hold:
  that retry and a second sender are the same bytes, and the gateway cannot know that a reply was lost.
- **The other identities:** A request needs a fractional time or a span's ID, and a content key a `log.record.uid` or three fractional times.
  Times that can recur, such as `created_at`, do not count. Two senders of an equal body with an equal fractional time still count as one, as in
  `cda77a7`, because removing that rule would duplicate the retries of every agent that cannot send a key.
- **No fix exists** for the duplicated retry: see the [proof](../event-ids.md#retries-that-cannot-be-recognized). The reply and the usage report it.
- **Tests:** `TestEqualKeylessRequestsWithWholeSecondTimesAreAllStored`, `TestReplyAndUsageSayWhichRetriesAreStoredOnce`.
